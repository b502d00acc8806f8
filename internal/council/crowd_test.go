package council

import (
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/ticket"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/fakeclock"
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
