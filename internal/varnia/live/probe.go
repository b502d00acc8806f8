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
	FreeMiB      int64
}

// Worth is the power to count on. A host that takes a little from processors that spin takes far more
// from those that sleep and wake (journal 3340).
func (p Probe) Worth() float64 {
	const least = 0.01
	kept := min(p.Power/(p.Speed*float64(p.Cores)), 1)
	return max(p.Power*kept*kept*kept, least)
}

// ProbeMachine keeps every processor busy for so long.
func ProbeMachine(lasts time.Duration) Probe {
	key, _ := ecdh.X25519().GenerateKey(rand.Reader) // It cannot fail.
	var (
		workers sync.WaitGroup
		done    atomic.Int64
	)
	began, before := time.Now(), ownCPU()
	for range runtime.NumCPU() {
		workers.Go(func() {
			for more := true; more; more = time.Since(began) < lasts {
				_, _ = key.ECDH(key.PublicKey())
				done.Add(1)
			}
		})
	}
	workers.Wait()
	work := float64(done.Load()) * float64(usualExchange)
	return Probe{runtime.NumCPU(), work / float64(max(ownCPU()-before, 1)), work / float64(time.Since(began)), freeMiB()}
}
