package portal_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/relay"
)

// The portal offers the relay more than once to a council that is not back yet. It then hears that the relay had left.
func TestARestartIsNotTakenForACrowdedAddress(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		r := w.newRelay(1)
		var told atomic.Bool
		show := r.Hooks.Status
		r.Hooks.Status = func(s relay.Status) {
			if show(s); r.toldOfCrowding() {
				told.Store(true)
			}
		}
		w.enrol(r)
		r.stop(nil)
		w.await("its withdrawal", 5*time.Second, func() bool { return w.council.state(r.key).gone })
		w.stopCouncil()
		w.portals[0].crash()
		w.council.locked(func() { w.council.undeciding = true })
		w.portals[0].start()
		r.start()
		time.Sleep(15 * time.Second)
		for _, m := range w.members {
			m.start()
		}
		time.Sleep(3 * time.Second)
		w.council.locked(func() { w.council.undeciding = false })
		w.await("its place", time.Minute, r.is(relay.Reserve))
		if told.Load() {
			w.Error("it was told that its address has enough relays")
		}
	})
}

// A relay loses its seat while its lease still runs, as when it returns to find a successor. Then it is stopped.
func TestAStandbyWithdrawsAsItStops(t *testing.T) {
	for name, seatedAgain := range map[string]bool{"as a standby": false, "control, seated again": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				r := w.serve(w.newRelay(1), 7)
				w.council.locked(func() {
					w.council.relays[r.key].homes = nil
					w.council.notify(r.key)
				})
				w.await("it to give up its seat", 5*time.Second, func() bool { return !r.is(relay.Serving)() })
				w.staysListed(7, 2*time.Second)
				if seatedAgain {
					w.council.seat(r.key, 7)
					w.staysListed(7, 2*lease)
				}
				if r.stop(nil); w.listed(7) {
					w.Error("it has stopped, and is still listed")
				}
			})
		})
	}
}

// A relay's uplink breaks, and it attaches again at once. The council answers polls, but is too slow to record that.
func TestAShortLeaseLastsWhileAnAttachmentIsUnrecorded(t *testing.T) {
	inWorldOf(t, 1, func(w *world) {
		var conns sync.Map
		r := w.newRelay(1)
		dial := r.Host.DialFunc
		r.Host.DialFunc = func(ctx context.Context, addr string) (net.Conn, error) {
			c, err := dial(ctx, addr)
			if err == nil {
				conns.Store(c, nil)
			}
			return c, err
		}
		w.serve(r, 7)
		w.council.locked(func() { w.council.undeciding = true })
		for range 4 { // in different parts of a lease and an epoch
			time.Sleep(2500 * time.Millisecond)
			for c := range conns.Range {
				c.(net.Conn).Close()
			}
			w.staysListed(7, 15*time.Second)
		}
		w.nobodyGone()
	})
}

// Its place is taken while it is down. The ingress that it has saved answers first, and says that it is busy.
func TestARefusedRelayTriesASibling(t *testing.T) {
	inWorld(t, func(w *world) {
		p := w.portals[0]
		p.crash()
		p.MaxRelays = 1
		p.start()
		time.Sleep(5 * time.Second)
		r := w.newRelay(1)
		r.Dir = w.TempDir()
		w.enrol(r)
		r.crash()
		time.Sleep(time.Second)
		w.enrol(w.newRelay(2))
		r.start()
		time.Sleep(time.Second)
		w.await("it to attach to the sibling", 20*time.Second, r.is(relay.Reserve))
	})
}
