package live

import (
	"crypto/ecdh"
	"crypto/rand"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// usualExchange is how long one X25519 took on the machine where the costs of a wave were measured.
const usualExchange = 57 * time.Microsecond

// A Probe is what a machine has to offer.
type Probe struct {
	Cores int
	// Speed is that of one processor while it runs, and Power that of all together, less what others take of them.
	Speed, Power float64
	// Taken is the share of its processors that others took from work that sleeps and wakes. A host that takes little
	// from processors that spin may take most of those (journal 5140).
	Taken   float64
	FreeMiB int64
}

// Worth is the power to count on.
func (p Probe) Worth() float64 {
	const least = 0.01
	return max(p.Power*(1-p.Taken), least)
}

// ProbeMachine keeps every processor busy for one time, and then half busy for another.
func ProbeMachine(spins, naps time.Duration) Probe {
	const nap = 60 * time.Microsecond // With the kernel's slack that wakes a machine about as often as a run does.
	cores := runtime.NumCPU()
	began, before := time.Now(), ownCPU()
	work := float64(exchange(cores, spins, 0)) * float64(usualExchange)
	p := Probe{Cores: cores, Speed: work / float64(max(ownCPU()-before, 1)), Power: work / float64(time.Since(began)), FreeMiB: freeMiB()}
	if naps > 0 {
		began, before, all := time.Now(), ownCPU(), readProcessors()
		exchange(cores, naps, nap)
		own := float64(ownCPU()-before) / float64(time.Since(began)) / float64(cores)
		now := readProcessors()
		p.Taken = max(now.stolenSince(all), now.busySince(all)-own) // Some kernels charge what was stolen to the process as well.
	}
	return p
}

// exchange has workers agree keys for so long, with a nap after each, and returns how many they agreed.
func exchange(workers int, lasts, nap time.Duration) int64 {
	key, _ := ecdh.X25519().GenerateKey(rand.Reader) // It cannot fail.
	var (
		all  sync.WaitGroup
		done atomic.Int64
	)
	began := time.Now()
	for range workers {
		all.Go(func() {
			for more := true; more; more = time.Since(began) < lasts {
				_, _ = key.ECDH(key.PublicKey())
				done.Add(1)
				if nap > 0 {
					napThread(nap)
				}
			}
		})
	}
	all.Wait()
	return done.Load()
}
