package council

import (
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/message/ticket"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/tier"
)

// The old disk is from before anyone was armed. Everyone asks every member, the one that returns too, until it answers.
func TestAMemberThatReturnsAmidShortMovesGivesEveryoneTheSameHomeAsTheRest(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				const people, apart = 40, 50 * time.Millisecond
				w := newWorld(t, 4, testParams())
				g, members, victim := w.found(7, 200, residents(people)), w.members[:4], w.members[3]
				w.keepReporting(seedOf("portal", 0))
				w.home(victim, w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil))
				victim.stop()
				old := w.backUp(victim)
				w.start(victim)

				var tickets [people][4]ticket.Held
				var homes [people][4]record.Home
				var wg sync.WaitGroup
				for i := range people {
					for j, m := range members {
						wg.Go(func() { tickets[i][j] = w.ticketFrom(m, i) })
					}
				}
				wg.Wait()
				for i := range people {
					q := w.shortMove(i, message.Move{Relay: g.Relays[g.Homes[i]]})
					for j, m := range members {
						wg.Go(func() {
							time.Sleep(time.Duration(i) * apart)
							homes[i][j] = w.homeUnder(m, tickets[i][j], q)
						})
					}
				}
				time.Sleep(people / 2 * apart)
				victim.wipe()
				if disk == "old" {
					victim.putBack(old)
				}
				w.start(victim)
				wg.Wait()
				for i, given := range homes {
					if given != [4]record.Home{given[0], given[0], given[0], given[0]} || given[0].ID == g.Homes[i] || given[0].ID == 0 {
						t.Errorf("person %d left home %d for %v", i, g.Homes[i], given)
					}
				}
			})
		})
	}
}

func TestACrowdsHomesAreGrantedBeforeAnyoneHasMoved(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		const people = 70 // One home takes 64 of a crowd.
		w, portal := newWorldOf(t, 4, 1, testParams()), seedOf("portal", 0)
		g := w.found(7, 200, residents(people))
		w.keepReporting(portal)
		time.Sleep(15 * time.Second) // Homes are opened for newcomers meanwhile.
		before := len(w.grants(w.members[0], portal))
		for i := range people {
			relay := g.Relays[g.Homes[i]]
			serving := fact.Claim{Relay: relay, State: fact.Serving, Said: time.Now(), Heard: time.Now()}.Sign(w.network.ID(), portal.Signer())
			for _, m := range w.members[:4] {
				w.get(m, w.signed(portal, &control.Report{Facts: []fact.Signed{serving}}), nil)
				w.get(m, w.question(i, relay), new(message.Standing))
			}
		}
		time.Sleep(2 * time.Second)
		if now := len(w.grants(w.members[0], portal)); now != before+1 {
			t.Errorf("%d relays had grants, and %d have now", before, now)
		}
		time.Sleep(90 * time.Second)
		if now := len(w.grants(w.members[0], portal)); now != before {
			t.Errorf("nobody moved, but %d relays had grants, and %d have now", before, now)
		}
	})
}
