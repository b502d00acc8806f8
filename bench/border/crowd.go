//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/carriertest"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/tunnel"
)

// crowd sends $USERS movers, each with a download, to one relay within two seconds. The relay
// has its default cap, and $PERCENT of a core. One who has no answer for some seconds would pay to leave.
func crowd() {
	for _, name := range os.Args[2:] {
		n := layOut(setup{name: name, kind: must(kinds.Parse(name)), capped: true}, path{roundTrip: borderRoundTrip})
		n.startRelays(1)
		await("a relay carries", func() bool { c, err := n.open(n.relays[0]); return err == nil && c.Close() == nil })
		ctx, stop := context.WithTimeout(context.Background(), time.Duration(setting("SECONDS_EACH", 20))*time.Second)
		pid, target, users := n.pid("relay0"), serveLocally(webSite), setting("USERS", 350)
		go starve(ctx, pid, float64(setting("PERCENT", 10))/100)
		answered, connected, stalled := make([]float64, users), make([]float64, users), make([]float64, users)
		var bytes, in atomic.Int64
		inParallel(users, users, func(i int) {
			time.Sleep(2 * time.Second * time.Duration(i) / time.Duration(users))
			began := time.Now()
			answer := sync.OnceFunc(func() { answered[i] = since(began) })
			c := n.insist(ctx, answer)
			answer()
			if connected[i] = since(began); c != nil {
				in.Add(1)
				stalled[i] = longestStall(ctx, tunnel.Over(c), target, &bytes)
			}
		})
		stop()
		seconds := func(all []float64) string {
			slices.Sort(all)
			return fmt.Sprintf("p50 %.1f p99 %.1f", all[users/2]/1e3, all[users*99/100]/1e3)
		}
		fmt.Printf("%-4s %d of %d connected; seconds to an answer %s; to connect %s; longest stall %s; %d MB; the relay's peak %.0f MiB\n",
			name, in.Load(), users, seconds(answered), seconds(connected), seconds(stalled), bytes.Load()/1e6, procField(pid, "status", "VmHWM")/1024)
		n.close()
	}
}

// insist dials the first relay as a client does, each second while that is silent, until it has a connection or ctx ends.
// It calls answer when it is told that there is no room, and then rests.
func (n *network) insist(ctx context.Context, answer func()) *tunnel.Conn {
	route := tunnel.RouteTo(n.relays[0].contact, n.operator)
	route.Seen = time.Now()
	var won atomic.Pointer[tunnel.Conn]
	for rest := tunnel.ErrRelayFull.RetryAfter; ctx.Err() == nil; rest = min(2*rest, 4*time.Second) {
		round, end := context.WithTimeout(ctx, 6*time.Second)
		var dials sync.WaitGroup
		var reached atomic.Bool
		for more := true; more; more = host.Sleep(round, time.Second) && !reached.Load() {
			dials.Go(func() {
				c, err := tunnel.Dial(round, carrier.Dialer{Sockets: carriertest.SystemSockets(), Now: time.Now}, route, func(tunnel.Stage) { reached.Store(true) })
				if err == nil && !won.CompareAndSwap(nil, c) {
					c.Close()
				} else if err == nil || errors.Is(err, tunnel.ErrRelayFull) {
					answer()
					end()
				}
			})
		}
		dials.Wait()
		if end(); won.Load() != nil {
			break
		}
		host.Sleep(ctx, rest+rand.N(rest))
	}
	return won.Load()
}

// longestStall downloads until ctx ends, and returns the longest wait for a byte, in milliseconds.
func longestStall(ctx context.Context, session *tunnel.Client, target string, bytes *atomic.Int64) (longest float64) {
	context.AfterFunc(ctx, func() { session.Close() })
	conn, err := session.Open(ctx, target)
	if err == nil {
		ask(conn, endless, 0)
	}
	for buf := make([]byte, 16<<10); err == nil; {
		began, n := time.Now(), 0
		n, err = conn.Read(buf)
		bytes.Add(int64(n))
		longest = max(longest, since(began))
	}
	return longest
}

// starve holds a process to a share of one core, until ctx ends.
func starve(ctx context.Context, pid int, share float64) {
	defer syscall.Kill(pid, syscall.SIGCONT)
	for credit, used, at := 0.0, cpuOf(pid), time.Now(); host.Sleep(ctx, 2*ms); {
		now := cpuOf(pid)
		credit, used, at = min(credit+share*time.Since(at).Seconds()-(now-used), 0.002), now, time.Now()
		if credit < 0 {
			syscall.Kill(pid, syscall.SIGSTOP)
		} else {
			syscall.Kill(pid, syscall.SIGCONT)
		}
	}
}
