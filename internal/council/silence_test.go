package council

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/varnia/genesis"
)

// All portals are cut off, and a relay dies. Another portal is heard again before the relay's own.
func TestAPortalThatIsHeardLateCostsNoVoucher(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorldOf(t, 1, 3, testParams())
		g := w.found(7, 60, clients(200))
		m := w.members[0]
		people, relay := peopleAtSecondPortal(g)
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
	})
}

// A portal is short of processors, and a relay of its dies. Another portal is well.
func TestASlowPortalIsNotTakenForLost(t *testing.T) {
	t.Parallel()
	for name, stallsFor := range map[string]time.Duration{"its reports are late": 0, "it says that it has stalled": 2 * returnWait} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				w := newWorldOf(t, 1, 3, testParams())
				g := w.found(7, 60, clients(200))
				m, slow := w.members[0], seedOf("portal", 1)
				people, relay := peopleAtSecondPortal(g)
				w.keepReporting(seedOf("portal", 0))
				move := w.homeRequest(seedOf("spare", 0), w.voucher(keyOf("spare", 0)), new(seedOf("client", people[0]).Signer()))
				var said time.Time
				say := func(report *control.Report) {
					said = time.Now()
					w.get(m, w.signed(slow, report), nil)
				}
				for began := time.Now(); time.Since(began) < firstReport; time.Sleep(reportGap / 10) {
					say(&control.Report{})
				}
				stallEnds := time.Now().Add(stallsFor)
				until := func(what string, q func() *message.HomeRequest, want message.CheckResult) {
					w.await(what, func() bool {
						if time.Now().Before(stallEnds) {
							say(&control.Report{Stalled: true})
						}
						var d message.Decision
						reply, err := w.askOnce(m, q())
						return err == nil && reply.Decode(&d) == nil && d.Result == want
					})
				}
				until("the client is told to move", func() *message.HomeRequest { return w.complaint(people[0], relay) }, message.Unheard)
				until("it has moved", func() *message.HomeRequest { return move }, message.HasHome)
				if time.Since(said) < returnWait {
					t.Errorf("a voucher was spent %v after the portal was in touch", time.Since(said))
				}
			})
		})
	}
}

// peopleAtSecondPortal returns the clients of one home, and its relay, in a world of three portals and 60 relays.
func peopleAtSecondPortal(g *genesis.Genesis) (people []int, relay record.Key) {
	for i, home := range g.Homes {
		for r := 1; r < 60; r += 3 {
			if g.Relays[home] == keyOf("relay", r) && (people == nil || home == g.Homes[people[0]]) {
				people = append(people, i)
			}
		}
	}
	return people, g.Relays[g.Homes[people[0]]]
}

// A relay is reported gone, and then every portal stalls. No successor can be drawn until one is heard again.
func TestNoHomeIsVacantBecauseEveryPortalHasStalled(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorldOf(t, 1, 3, testParams())
		g := w.found(7, 60, clients(200))
		m, portal := w.members[0], seedOf("portal", 1)
		people, relay := peopleAtSecondPortal(g)
		all := state.Portals{keyOf("portal", 0), keyOf("portal", 1), keyOf("portal", 2)}
		w.await("the ledger has all portals as silent", func() bool { return m.holds(wire.Marshal(&all)) })
		w.await("the relay is gone", func() bool {
			gone := control.Sign(w.network.EraID(), portal.Signer(), time.Now(), &control.Events{{Change: control.Gone, Relay: relay}})
			w.get(m, w.signed(portal, &control.Report{Stalled: true, Events: gone}), nil)
			var changes control.Changes
			w.get(m, w.signed(portal, &control.Poll{}), &changes)
			return !slices.ContainsFunc(changes.Relays, func(r control.RelayStatus) bool { return r.Relay == relay && r.Live() })
		})
		var d message.Decision
		if w.get(m, w.offerAt(people[0], relay, time.Now()), &d); d.Result != message.Stalled {
			t.Errorf("got result %d, though the reserve is full", d.Result)
		}
	})
}

// firstClientsMove returns the request by which the first client pays to leave its home.
func (w *world) firstClientsMove() *message.HomeRequest {
	spare := seedOf("spare", 0)
	return w.homeRequest(spare, w.voucher(spare.Signer().Key()), new(seedOf("client", 0).Signer()))
}

// The client reached its deadline while the council was down, and is still asking when it returns.
func TestNoMoveIsPaidForAsTheCouncilReturns(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		w.found(7, 40, clients(200))
		m := w.members[0]
		w.keepReporting(seedOf("portal", 0))
		w.home(m, w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil))
		// The ledger has no time until the member's first report, which may come after that voucher. Without one this would be a founding.
		for m.stop(); must(recovery.ReadBackup(w.backUp(m), w.network)).Now().UnixMilli() <= 0; m.stop() {
			w.start(m)
			time.Sleep(reportTimeout)
		}
		time.Sleep(standstill + time.Second)
		returned := time.Now()
		w.start(m)
		if w.home(m, w.firstClientsMove()); time.Since(returned) < resumeWait-reportTimeout {
			t.Error("a voucher was spent before the client could reach its relay again, or learn of a successor")
		}
	})
}

// A minute after its first try, whether in the same outage or in another, a move was let through.
func TestAnOutageOfAllPortalsDoesNotUseUpTheMinute(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, testParams())
		w.found(7, 40, clients(200))
		m, move := w.members[0], w.firstClientsMove()
		all := state.Portals{keyOf("portal", 0), keyOf("portal", 1)}
		w.await("the ledger has all portals as silent", func() bool { return m.holds(wire.Marshal(&all)) })
		w.home(m, w.homeRequest(seedOf("newcomer", 0), w.voucher(keyOf("newcomer", 0)), nil)) // so that has been applied
		putOff := func() bool {
			reply, err := w.askOnce(m, move)
			if err == nil && reply.Status == message.OK {
				t.Fatal("a voucher was spent while every portal was silent")
			}
			return err == nil && strings.Contains(reply.Reason, "in trouble")
		}
		w.await("the move is put off", putOff)
		time.Sleep(maxPutOff)
		w.await("the move is put off again", putOff)

		w.keepReporting(seedOf("portal", 0))
		w.home(m, move) // It is not kept once the outage is over.
	})
}
