package seating

import (
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/ladder"
)

// crowded moves a crowd, in blocks of a hundred. It returns the people in each of its homes, in order, and how many had to wait for their relay to be seated.
func crowded(n *network, movers int) (sizes []int, waited int) {
	seated, people := n.homesMade, map[HomeID]int{}
	for i := range movers {
		if i%100 == 0 {
			n.pass(time.Millisecond)
		}
		_, home := n.redeem(key('i', i))
		if people[home]++; home.Serial() > seated {
			waited++
		}
	}
	for _, size := range people {
		sizes = append(sizes, size)
	}
	slices.Sort(sizes)
	n.must(n.audit())
	return sizes, waited
}

func TestACrowdFindsItsHomesPreparedAndIsShownNoMore(t *testing.T) {
	const movers = 3000
	plain, ready := foundUnder4(t, 2000, 100_000), foundUnder4(t, 2000, 100_000)
	plain.pass(time.Minute)
	ready.pass(time.Minute)
	before, offered := ready.Counts(), ready.Offered(ladder.Movers)
	ready.Prepare(3 * ready.HomesFor(movers))
	after := ready.Counts()
	if before.Homes = after.Homes; after != before || !slices.Equal(offered, ready.Offered(ladder.Movers)) {
		t.Errorf("preparing changed the homes on offer, or %+v to %+v", before, after)
	}
	plain.pass(10 * time.Second) // They are no longer cold, by the time that they were seated.
	ready.pass(10 * time.Second)
	ready = ready.from(ready.Snapshot())
	want, waitedOnce := crowded(plain, movers)
	got, waited := crowded(ready, movers)
	if len(got) != len(want) || got[len(got)-1] != want[len(want)-1] || ready.Credit(ladder.Movers) != plain.Credit(ladder.Movers) {
		t.Errorf("the crowd's homes have %v people, and with none prepared %v; or they cost other credit", got, want)
	}
	if waited > 0 || waitedOnce < movers/4 {
		t.Errorf("%d wait for a relay to register, and with none prepared %d", waited, waitedOnce)
	}
}

func TestPreparedHomesAreBoundedAndLeaveNoTrace(t *testing.T) {
	n := foundUnder4(t, 2000, 100_000)
	n.pass(time.Minute)
	before := n.Counts()
	n.Prepare(1 << 30)
	n.Prepare(1 << 30)
	if got := n.Counts().Homes - before.Homes; got != preparedPerWidth*n.width(ladder.Movers) {
		t.Errorf("%d were prepared", got)
	}
	n.pass(preparedFor)
	if n.must(n.audit()); n.Counts() != before {
		t.Errorf("%+v has become %+v", before, n.Counts())
	}
	n.rules = MendedRules
	if n.Prepare(1); len(n.prepared) > 0 {
		t.Error("one was prepared under earlier rules")
	}
}

func TestAPreparedRelayIsStillThereToSucceedAnother(t *testing.T) {
	n := foundUnder4(t, 24, 500)
	n.pass(time.Minute)
	for range 20 {
		n.Prepare(preparedPerWidth)
	}
	reserve, prepared := n.unseated(), len(n.prepared)
	if prepared == 0 || prepared != reserve {
		t.Fatalf("%d of a reserve of %d are prepared", prepared, reserve)
	}
	for _, id := range n.oldestHomes(reserve) {
		n.kill(id)
		if r, ok := n.relayOf(id); !ok || r.State != Serving {
			t.Errorf("the successor is %+v", r)
		}
		n.must(n.audit())
	}
}

func TestNobodyJoinsAPreparedHomeAsALastResort(t *testing.T) {
	n := foundUnder4(t, 24, 500)
	n.pass(time.Minute)
	n.Prepare(preparedPerWidth)
	if h := n.lastResort(ladder.Movers, n.wishOf(nil, nil)); h == nil || h.prepared {
		t.Errorf("the last resort is %+v", h)
	}
}

// A hostile operator's relays may be the only ones prepared, if the others have been used or knocked out.
func TestPreparingGivesNoOperatorMoreHomes(t *testing.T) {
	n, hostile := foundUnder4(t, 2000, 100_000), key('o', 1)
	for i := range 500 {
		r := testRelay(10_000 + i)
		r.Operator = hostile
		n.must(n.Enrol(r))
	}
	n.pass(testEpoch + time.Minute)
	n.Prepare(1 << 30)
	for _, h := range slices.Clone(n.prepared) {
		if h.last().Operator != hostile {
			n.dissolve(h)
		}
	}
	const draws = 1000
	won := 0
	for range draws {
		if n.drawToOpen(anyCarrier, Exposed).Operator == hostile {
			won++
		}
	}
	if len(n.prepared) == 0 || won > draws*55/100 {
		t.Errorf("with %d prepared, one operator of two got %d homes of %d", len(n.prepared), won, draws)
	}
}

func TestARestoreTakesAPreparedHomeToHaveBeenOpened(t *testing.T) {
	n := foundUnder4(t, 2000, 100_000)
	n.pass(time.Minute)
	n.Prepare(2)
	used := n.prepared[0]
	n.Used(used.id, used.last().Key)
	n.Restored(1, n.epoch)
	if n.must(n.audit()); len(n.prepared) > 0 || n.state(used.last().Key) != Serving {
		t.Error("its relay may be given to another home")
	}
	n.from(n.Snapshot())
}

// foundUnder4 is found, under the only rules that prepare homes.
func foundUnder4(t *testing.T, relays, identities int) *network {
	n := found(t, relays, identities)
	n.rules = Revision4Rules
	return n
}
