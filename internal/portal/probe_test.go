package portal_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/relay"
)

// neverSays fails if r is in some state at any time in a period.
func (w *world) neverSays(r *testRelay, state relay.State, period time.Duration) {
	w.Helper()
	for began := time.Now(); time.Since(began) < period; time.Sleep(20 * time.Millisecond) {
		if r.is(state)() {
			w.Fatalf("after %v the relay says %q", time.Since(began), state)
		}
	}
}

// A portal has no processor for the handshake of its own probe, as when many relays enrol at once.
func TestABusyPortalCallsNoOpenPortClosed(t *testing.T) {
	for name, enrolled := range map[string]bool{"a new relay": false, "one in reserve": true} {
		t.Run(name, func(t *testing.T) {
			inWorldOf(t, 1, func(w *world) {
				var busy atomic.Bool
				portal, r := w.portals[0], w.newRelay(1)
				portal.crash()
				portal.RefuseHandshakesWhile(&busy)
				portal.start()
				if time.Sleep(11 * time.Second); enrolled {
					w.enrol(r)
				} else {
					r.start()
				}
				busy.Store(true)
				w.neverSays(r, relay.Unreachable, 100*time.Second)
				if len(w.council.reported(control.PortClosed)) > 0 || r.is(relay.Reserve)() != enrolled {
					w.Error("a probe that the portal refused has changed the relay's state")
				}
				busy.Store(false)
				w.await("the reserve", 8*time.Second, r.is(relay.Reserve))
			})
		})
	}
}

// A relay attaches again while a probe of it hangs. That probe fails after the next has passed.
func TestAnOldProbeCallsNoOpenPortClosed(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		r := w.newRelay(1)
		var uplink atomic.Pointer[net.Conn]
		var probes atomic.Int32
		r.Hooks.Portal = func(c net.Conn) net.Conn { uplink.Store(&c); return c }
		r.Hooks.Client = func(c net.Conn) net.Conn {
			if probes.Add(1) == 1 {
				(*uplink.Load()).Close()
				time.Sleep(5 * time.Second)
			}
			return c
		}
		w.stopCouncil() // So it is not enrolled in between.
		r.start()
		w.await("a second probe", 5*time.Second, func() bool { return probes.Load() > 1 })
		w.neverSays(r, relay.Unreachable, 20*time.Second)
	})
}

// The relay still has the council's time, and so ignores the portal's flights.
func TestAPortalWithoutTheTimeCallsNoPortClosed(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		p, r := w.portals[0], w.serve(w.newRelay(1), 7)
		time.Sleep(3 * time.Second)
		w.stopCouncil()
		p.crash()
		p.Host.NowFunc = func() time.Time { return time.Now().Add(10 * time.Second) }
		p.Dir = w.TempDir() // That is how it forgets the time.
		p.start()
		w.neverSays(r, relay.Unreachable, time.Minute)
	})
}
