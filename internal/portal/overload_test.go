package portal_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/tunnel"
)

// serveMany puts relays in service at the first portal, after giving both room for so many sessions.
func (w *world) serveMany(n, sessions int) (relays []*testRelay) {
	for _, p := range w.portals {
		p.crash()
		p.MaxSessions = sessions
		p.start()
	}
	time.Sleep(11 * time.Second)
	for i := range n {
		relays = append(relays, w.serve(w.newRelay(i), uint32(i)))
	}
	return relays
}

// fill opens sessions through some relays in turn, until the first is told that its portal is full.
func (w *world) fill(relays ...*testRelay) {
	for i := 0; ; i++ {
		conn, err := w.dialTunnel(relays[i%len(relays)].Contact)
		if errors.Is(err, tunnel.ErrPortalFull) && i%len(relays) == 0 {
			return
		} else if err != nil {
			w.Fatal(err)
		}
		session := tunnel.Over(conn)
		w.Cleanup(func() { session.Close() })
		time.Sleep(10 * oneWay)
	}
}

// excuses has one more client turned away by a relay's portal, and reports whether the facts leave it without evidence.
func (w *world) excuses(r *testRelay) bool {
	w.complainOf(r, 4*time.Second)
	began := timebound.Exactly(time.Now())
	w.fill(r)
	ended := timebound.Exactly(time.Now())
	w.complainOf(r, 2*time.Second)
	if !w.lastFact(r).Covers(began, ended) {
		w.Error("those who cannot reach the relay at all are held too")
	}
	return !w.lastFact(r).CoversService(began, ended)
}

func TestAPortalsRefusalIsNoEvidence(t *testing.T) {
	for name, busy := range map[string]int{"all its relays are busy": 6, "two are": 2, "one is": 1} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				relays := w.serveMany(6, 18)
				w.portals[1].crash()
				if w.fill(relays[:busy]...); !w.excuses(relays[0]) {
					w.Error("its client would take the refusal for a block")
				}
				failed := timebound.Exactly(time.Now())
				if w.complainOf(relays[0], 2*time.Second); !w.lastFact(relays[0]).CoversService(failed, failed) {
					w.Error("the excuse outlasts the refusals")
				}
				w.nobodyGone()
			})
		})
	}
}

func TestRelaysLeaveAFullPortalForOneWithRoom(t *testing.T) {
	inWorld(t, func(w *world) {
		relays := w.serveMany(6, 18)
		w.fill(relays...)
		w.await("the move", 3*time.Second, func() bool { return w.council.state(relays[0].key).portal == w.portals[1].key })
		w.awaitService(relays[0])
		time.Sleep(time.Minute)
		if w.council.state(relays[0].key).portal != w.portals[1].key {
			w.Error("it went back")
		}
		w.nobodyGone()
	})
}

func TestAStrainedPortalSaysSoAndHandsOverARelayForWhichItCannotVouch(t *testing.T) {
	inWorld(t, func(w *world) {
		var busy atomic.Bool
		first := w.portals[0]
		first.DelayHandshakesWhile(&busy)
		relays := w.serveMany(8, 0)
		strained := func() (is bool) {
			w.council.locked(func() { is = w.council.strained[first.key] })
			return is
		}
		busy.Store(true)
		var crowd sync.WaitGroup
		defer crowd.Wait()
		defer busy.Store(false)
		crowd.Go(func() {
			for i := 0; busy.Load(); i++ {
				crowd.Go(func() { w.echo(relays[i%6].Contact, 1) })
				time.Sleep(40 * time.Millisecond)
			}
		})
		w.await("the council to be told", 10*time.Second, strained)
		neglected, vouched := relays[6], relays[7]
		w.flooded.Store(neglected.ip, true)
		for range 6 {
			w.council.askProbe(first.key, vouched.key)
			w.complainOf(neglected, time.Second)
		}
		if w.council.state(neglected.key).portal == first.key || w.council.state(vouched.key).portal != first.key {
			w.Error("the wrong relay moved, or none")
		}
		w.flooded.Delete(neglected.ip)
		busy.Store(false)
		w.await("its recovery", 15*time.Second, func() bool { return !strained() })
		w.nobodyGone()
	})
}
