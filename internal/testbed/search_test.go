package testbed_test

import (
	"net/netip"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
)

// The relay cannot leave a portal that the council does not hear, and its user keeps asking about it.
func TestSilencingAPortalEarnsNoEarlySuccessor(t *testing.T) {
	t.Parallel()
	for _, kind := range []kinds.Kind{kinds.TCP, kinds.Punched} {
		run(t, kind.String(), testbed.Plan{Carrier: kind}, func(w *testbed.World) {
			relay := w.People[0].Relay()
			own := w.FirstPortal(relay)
			sibling := w.Portals.But(own)[0].Addr.Addr()
			w.Net.Impair(func(from, to netip.AddrPort) memnet.Fault {
				return memnet.Fault{Drop: from.Addr() == relay.Addr.Addr() && from != relay.Addr && to.Addr() == sibling}
			})
			w.Between(own, w.Members, memnet.Fault{Drop: true})
			w.Block(relay)
			time.Sleep(90 * time.Second)
			w.Expect(testbed.Cost{})
		})
	}
}

func TestARelayThatDiesWithItsPortalIsReplacedWithinTheMinute(t *testing.T) {
	t.Parallel()
	run(t, "killed", testbed.Plan{Members: 4}, func(w *testbed.World) {
		p := w.People[0]
		testbed.Servers{w.FirstPortal(p.Relay()), p.Relay()}.Kill()
		w.T.Log("the person was back after", p.AwaitNewConnection(timing.Minute))
		w.Expect(testbed.Cost{Revealed: 1, Successors: 1})
	})
}

func TestARelayThatLosesPowerWithItsPortalIsReplacedWithinTheMinute(t *testing.T) {
	t.Parallel()
	testbed.Run(t, testbed.Plan{}, func(w *testbed.World) {
		relay := w.People[0].Relay()
		testbed.Servers{w.FirstPortal(relay), relay}.PowerOff()
		if time.Sleep(timing.Minute); w.Cost().Successors == 0 {
			w.T.Error("the home has no successor")
		}
	})
}

func TestASearcherThatHasLostItsPathGivesUpNoRelay(t *testing.T) {
	t.Parallel()
	run(t, "one partition", testbed.Plan{}, func(w *testbed.World) {
		relay := w.People[0].Relay()
		own := w.FirstPortal(relay)
		w.Between(testbed.Servers{own, relay}, append(w.Portals.But(own), w.Members...), memnet.Fault{Drop: true})
		w.Block(relay)
		time.Sleep(90 * time.Second)
		w.Expect(testbed.Cost{})
	})
}
