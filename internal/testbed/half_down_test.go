package testbed_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
)

// loseTwoWitnesses ends a gateway, a portal, and then a relay of the other portal.
func loseTwoWitnesses(w *testbed.World) {
	p := w.People[0]
	append(w.Portals.But(w.FirstPortal(p.Relay())), w.Gateways[0]).Kill()
	time.Sleep(timing.Failover)
	p.Relay().Kill()
	time.Sleep(90 * time.Second)
	if cost := w.Cost(); cost.Payments > 0 {
		w.T.Errorf("it cost %+v", cost)
	} else if cost.Successors == 0 {
		w.T.Error("the home has no successor")
	}
}

func TestFiveWitnessesGiveASuccessorThoughTwoAreDown(t *testing.T) {
	t.Parallel()
	run(t, "three gateways", testbed.Plan{Gateways: 3}, loseTwoWitnesses)
}

func TestOnePortalAndOneGatewayAreEnoughForASuccessor(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, 1321, "has no successor")
	testbed.Run(t, testbed.Plan{}, loseTwoWitnesses)
}

// The sibling could be given no grant for the relay, which would drop out of lookups.
func TestNoDrainEndsBeforeTheWitnessesHaveSavedIt(t *testing.T) {
	t.Parallel()
	run(t, "no gateway saves", testbed.Plan{Relays: 6}, func(w *testbed.World) {
		heal := w.Between(w.Members, w.Gateways, memnet.Fault{Drop: true})
		left := beginDrain(w, w.FirstPortal(w.People[0].Relay()))
		for began := time.Now(); time.Since(began) < time.Minute; {
			if left().Relays == 0 {
				w.T.Fatal("the portal says that it is drained")
			}
		}
		heal()
		w.Await("no relay is left", 15*time.Minute, func() bool { return left().Relays == 0 })
		w.Expect(testbed.Cost{})
	})
}
