package portal_test

import (
	"net/netip"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/tunnel"
)

// Two hostile relays go to a portal that has no others, as one has after a restart. They fill it, and ignore its
// request to try the sibling, which has room. Each is the other's witness, so their users are never let go.
func TestTwoRelaysAtAnEmptyPortalTrapNobody(t *testing.T) {
	inWorld(t, func(w *world) {
		w.portals[0].Siblings = nil // So its relays stay.
		hostile := w.serveMany(2, 18)
		for i := range 4 {
			r := w.newRelay(100 + i)
			r.Link.Enrollers = []string{enrollerOf(1)}
			w.serve(r, uint32(100+i))
		}
		w.fill(hostile...)
		for range 6 {
			time.Sleep(10 * time.Second)
			w.fill(hostile...)
		}
		if time.Sleep(time.Second); w.turnsAway(hostile[0]) {
			w.Error("after a minute its users are still told to stay")
		}
	})
}

// The portal is full of honest users, but most of them are at two of its eight relays.
func TestAFullPortalWithFewBusyRelaysSaysSo(t *testing.T) {
	inWorld(t, func(w *world) {
		relays := w.serveMany(8, 24)
		for _, r := range relays[2:] {
			conn, err := w.dialTunnel(r.Contact)
			if err != nil {
				w.Fatal(err)
			}
			defer tunnel.Over(conn).Close()
		}
		w.fill(relays[:2]...)
		time.Sleep(3 * time.Second)
		moved := w.council.state(relays[0].key).portal == w.portals[1].key
		if !moved && !w.turnsAway(relays[0]) {
			w.Error("the relay stays, and the council takes the refusals for a block")
		}
	})
}

// What is left of bug 44. No sibling has room either. If the two were hostile, and had made up their users, it would look the same.
func TestFewBusyRelaysHaveSomewhereToGo(t *testing.T) {
	knownbug.Open(t, 44, "takes the refusals for a block")
	inWorld(t, func(w *world) {
		relays := w.serveMany(8, 24)
		w.portals[1].crash()
		w.fill(relays[:2]...)
		if time.Sleep(3 * time.Second); !w.turnsAway(relays[0]) {
			w.Error("the council takes the refusals for a block")
		}
	})
}

// The portal speaks for its relays for as long as they cannot move, and for a while after a sibling has come.
func TestRelaysWithNowhereToGoKeepTheirUsers(t *testing.T) {
	inWorld(t, func(w *world) {
		w.portals[0].Siblings = nil
		relays := w.serveMany(2, 18)
		w.portals[1].crash()
		for i := range 10 {
			if i == 7 {
				w.portals[1].start()
			}
			w.fill(relays...)
			if time.Sleep(8 * time.Second); !w.turnsAway(relays[0]) {
				w.Fatalf("after %d s the council takes the refusals for a block", 10*i)
			}
		}
	})
}

// A hostile relay gets no more time by staying away until the portal would have forgotten it.
func TestARelayThatWouldNotMoveIsRemembered(t *testing.T) {
	inWorld(t, func(w *world) {
		hostile := w.serveMany(2, 18)
		w.fill(hostile...)
		time.Sleep(2 * time.Minute)
		at := func(i int) bool { return w.council.state(hostile[0].key).portal == w.portals[i].key }
		if !at(1) {
			w.Fatal("it has not moved")
		}
		w.setCut(func(from, to netip.Addr) bool {
			return (from == hostile[0].ip || from == hostile[1].ip) && to == w.portals[1].ip
		})
		w.await("its return", time.Minute, func() bool { return at(0) })
		time.Sleep(3 * time.Second)
		w.fill(hostile[1])
		w.fill(hostile[0])
		if time.Sleep(time.Second); w.turnsAway(hostile[0]) {
			w.Error("its users are told to stay")
		}
		if !w.turnsAway(hostile[1]) {
			w.Error("the portal is not overloaded, so this shows nothing")
		}
	})
}
