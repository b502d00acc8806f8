package council

import (
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/wire"
)

// All portals are cut off, and a relay dies. Another portal is heard again before the relay's own.
func TestBugAPortalThatIsHeardLateCostsAVoucher(t *testing.T) {
	t.Parallel()
	w := newWorldOf(t, 1, 3, testParams())
	g := w.found(7, 60, clients(200))
	m := w.members[0]
	var people []int // of one home, whose relay is at the second portal
	for i, home := range g.Homes {
		for r := 1; r < 60; r += 3 {
			if g.Relays[home] == keyOf("relay", r) && (people == nil || home == g.Homes[people[0]]) {
				people = append(people, i)
			}
		}
	}
	relay := g.Relays[g.Homes[people[0]]]
	var moves []*message.HomeRequest
	for _, person := range people[:2] {
		spare := seedOf("spare", person)
		moves = append(moves, w.homeRequest(spare, w.voucher(spare.Signer().Key()), new(seedOf("client", person).Signer())))
	}
	toldToMove := func() bool {
		var d message.Decision
		return w.ask(m, w.complaint(people[1], relay)).Decode(&d) == nil && d.Result == message.Unheard
	}
	all := state.Portals{keyOf("portal", 0), keyOf("portal", 1), keyOf("portal", 2)}
	w.await("the ledger has all portals as silent", func() bool { return m.holds(wire.Marshal(&all)) })

	first := time.Now()
	w.home(m, w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil)) // so that has been applied
	w.keepReporting(seedOf("portal", 0))
	var moving sync.WaitGroup
	defer moving.Wait()
	moving.Go(func() {
		if w.home(m, moves[0]); time.Since(first) < returnWait {
			t.Error("a voucher was spent before the relay's portal had time to return")
		}
	})
	if w.await("the portal counts as lost", toldToMove); time.Since(first) < returnWait {
		t.Error("a client was told to move before the relay's portal had time to return")
	}
	moving.Wait()

	// The second client is about to do as it was told.
	second := time.Now()
	w.keepReporting(seedOf("portal", 1))
	w.report(m, seedOf("portal", 1), control.Event{Change: control.Gone, Relay: relay})
	if w.home(m, moves[1]); time.Since(second) < undecidedLife {
		t.Error("a voucher was spent before the client could learn of the successor")
	}
}
