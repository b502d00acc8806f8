package portal_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/tunnel"
)

// Two hostile relays go to a portal that has no others, as one has after a restart. They fill it, and ignore its
// request to try the sibling, which has room. Each is the other's witness, so their users are never let go.
func TestBugTwoRelaysAtAnEmptyPortalKeepTheirUsers(t *testing.T) {
	knownbug.Open(t, 121)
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
func TestBugAFullPortalWithFewBusyRelaysTellsNobody(t *testing.T) {
	knownbug.Open(t, 44)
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
