package portal_test

import (
	"errors"
	"testing"
	"time"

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

// turnsAway reports whether the council, if it asks, is told that the relay's clients should wait.
func (w *world) turnsAway(r *testRelay) (told bool) {
	w.council.locked(func() { clear(w.council.turnedAway) })
	w.complainOf(r, 2*time.Second)
	w.council.locked(func() { told = w.council.turnedAway[r.key] })
	return told
}

func TestAFullPortalTellsTheCouncil(t *testing.T) {
	inWorld(t, func(w *world) {
		relays := w.serveMany(6, 18)
		w.portals[1].crash()
		w.fill(relays...)
		time.Sleep(time.Second)
		if !w.turnsAway(relays[0]) {
			w.Error("the council would take the refusals for a block")
		}
		if w.turnsAway(relays[1]) {
			w.Error("a relay whose clients do not arrive cannot be found blocked")
		}
		if time.Sleep(15 * time.Second); w.turnsAway(relays[0]) {
			w.Error("the word outlasts the refusals")
		}
	})
}

func TestARelayThatFillsItsPortalKeepsNobodyWaiting(t *testing.T) {
	for name, others := range map[string]int{"among others": 5, "alone": 0} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				relays := w.serveMany(1+others, 18)
				for _, r := range relays[1:] {
					conn, err := w.dialTunnel(r.Contact)
					if err != nil {
						w.Fatal(err)
					}
					defer tunnel.Over(conn).Close()
				}
				w.fill(relays[0])
				if time.Sleep(time.Second); w.turnsAway(relays[0]) {
					w.Error("its users are told to stay")
				}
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
