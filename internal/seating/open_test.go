package seating

import (
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/timing"
)

func TestAHomeOnAShiftOutlastsTheCouncilsOutage(t *testing.T) {
	knownbug.Open(t, 1430, "runs out of grants")
	n := found(t, 400, 20_000)
	laptop := n.laptop()
	if n.pass(time.Hour); n.next(n.oldestHomes(1)[0]) != laptop.Key {
		t.Fatal("it was not seated")
	}
	if len(n.Seats(laptop.Key, n.epoch+n.set.Ahead)) == 0 {
		t.Error("the home runs out of grants sooner than others")
	}
}

func TestNobodyPaysForARelayThatDiedWithItsPortal(t *testing.T) {
	knownbug.Open(t, 1433, "are left to pay")
	n := found(t, 200, 6000)
	n.tick(timing.DoubtBound, portals[0])
	left := count(slices.Clone(n.homes.values), func(h *home) bool {
		n.Refill(h.id)
		return h.users > 0 && h.last().Portal == portals[0]
	})
	if spare := n.drawAny(1, nil, anyCarrier, Exposed); left > 0 && spare != nil {
		t.Errorf("%d homes are left to pay, though there is a reserve", left)
	}
}

func TestNobodyPaysForARunOfDeadRelays(t *testing.T) {
	knownbug.Open(t, 1434, "gets no successor")
	n := found(t, 40, 1000)
	home := n.homeOf(key('i', 0))
	for i := range K {
		n.pass(2 * testEpoch)
		if n.kill(home); !n.Refill(home) {
			t.Fatalf("after %d deaths the home gets no successor", i+1)
		}
	}
}

func TestNoHomeWaitsForAReserveThatIsTooSmallForIt(t *testing.T) {
	knownbug.Open(t, 1445, "after a minute")
	n := found(t, 1, 10)
	home, small := n.homeOf(key('i', 0)), testRelay(1)
	small.MaxUsers = 2
	n.must(n.Enrol(small))
	n.tick(time.Second, small.Portal)
	n.kill(home)
	n.tick(timing.Minute, small.Portal)
	n.expect(home, NoneWillCome, "after a minute")
}

func TestNobodyPaysForARelayThatDiesSoonAfterARestore(t *testing.T) {
	knownbug.Open(t, 1407, "gets no successor")
	n := found(t, 40, 1000)
	home := n.homeOf(key('i', 0))
	n.Restored(1)
	n.pass(testEpoch)
	if n.kill(home); !n.Refill(home) {
		t.Error("the home gets no successor")
	}
}
