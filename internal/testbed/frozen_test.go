package testbed_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestOnALineThatFreezesANewcomerJoinsAndMovesWithSevenMembers(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Members: 7, Gateways: 4, Lifelines: 1}, func(w *testbed.World) {
		p := w.Newcomer()
		p.FreezeLine()
		p.Open()
		p.AwaitRelay(time.Minute)
		time.Sleep(10 * time.Second)
		w.Block(p.Relay())
		if p.AwaitRelay(time.Minute); p.Paid() != 2 {
			w.T.Errorf("it paid %d times", p.Paid())
		}
	})
}

func TestTheLifelineCarriesALineThatIsKnownToFreeze(t *testing.T) {
	t.Parallel()
	testbed.Run(t, testbed.Plan{Lifelines: 1}, func(w *testbed.World) {
		p := w.People[0]
		p.FreezeLine()
		p.Open()
		p.AwaitRelay(time.Minute)
		fallsBackOnTheLifeline(w, p)
	})
}

func TestTheLifelineCarriesALineThatBeginsToFreezeAsTheRelayIsBlocked(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Lifelines: 1}, func(w *testbed.World) {
		w.People[0].FreezeLine()
		fallsBackOnTheLifeline(w, w.People[0])
	})
}

func TestAPersonMovesOnALineThatBeginsToFreezeAsTheRelayIsBlocked(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Lifelines: 1}, func(w *testbed.World) {
		p := w.People[0]
		p.FreezeLine()
		w.Block(p.Relay())
		p.AwaitRelay(time.Minute)
		w.Expect(testbed.Cost{Payments: 1, Revealed: 1})
	})
}

func TestALineThatFreezesEarlyCostsNothing(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Carrier: kinds.TCP, Nodes: 1}, func(w *testbed.World) {
		p := w.People[0]
		p.FreezeLineAfter(12_000)
		p.Open()
		time.Sleep(2 * time.Minute)
		w.Expect(testbed.Cost{})
	})
}

func fallsBackOnTheLifeline(w *testbed.World, p *testbed.Person) {
	w.Members.Kill()
	w.Block(p.Relay())
	for _, limit := range []time.Duration{15 * time.Second, 5 * time.Second} {
		time.Sleep(limit + 5*time.Second)
		wait := p.LongestWait()
		if w.T.Log("the longest wait was", wait); wait > limit || p.Broken() > 0 {
			w.T.Errorf("a page took %v, and the connection broke %d times", wait, p.Broken())
		}
	}
}
