package testbed_test

import (
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestTheLossOfAllButTwoSTUNServersCostsNothing(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	plan := behindNAT
	plan.Lifelines = 1
	testbed.Run(t, plan, func(w *testbed.World) {
		p := w.People[0]
		heal := w.CutOff(w.STUN[2:])
		p.Relay().RestartRouter() // It must dial again, from an address that it knows.
		time.Sleep(30 * time.Second)
		p.AwaitRelay(time.Second)

		p.Open() // Now it knows none.
		p.AwaitPage(time.Minute)
		time.Sleep(timing.DoubtBound + 2*time.Minute)
		if health := w.Members[0].Health(); !strings.Contains(health, "STUN") {
			w.T.Errorf("a member says %v", health)
		}
		heal()
		p.AwaitRelay(time.Minute)
		w.Expect(testbed.Cost{})
	})
}

func TestABorderThatPassesOnlyTwoSTUNServersCostsOneMove(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	plan := behindNAT
	plan.Lifelines, plan.OpenPorts = 1, 4
	testbed.Run(t, plan, func(w *testbed.World) {
		p := w.People[0]
		if p.Relay().Carrier() != kinds.Punched {
			w.T.Fatal("its first relay has an open port")
		}
		w.Block(w.STUN[2:]...)
		p.Open()
		p.AwaitRelay(timing.DoubtBound + time.Minute)
		p.Open()
		p.AwaitRelay(10 * time.Second)
		w.Expect(testbed.Cost{Payments: 1, Revealed: 1})
	})
}
