package testbed_test

import (
	"net/netip"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestARelayWhosePortStaysShutIsReplacedForNothing(t *testing.T) {
	tier.Slow(t)
	run(t, "its uplink is not touched", testbed.Plan{}, func(w *testbed.World) {
		p := w.People[0]
		port := p.Relay().Addr
		w.Net.Impair(func(from, to netip.AddrPort) memnet.Fault { return memnet.Fault{Drop: from == port || to == port} })
		p.AwaitRelay(time.Minute)
		w.Expect(testbed.Cost{Revealed: 1, Successors: 1})
	})
}

// No successor could be had meanwhile, and no other home either.
func TestAPortalThatHearsNoRelayHasNobodyPay(t *testing.T) {
	tier.Slow(t)
	run(t, "it has no sibling", testbed.Plan{Portals: 1, Relays: 4}, func(w *testbed.World) {
		p := w.People[0]
		dead := p.Relay()
		for _, r := range w.Relays {
			r.PowerOff()
		}
		time.Sleep(2 * time.Minute)
		for _, r := range w.Relays {
			if r != dead {
				r.Start()
			}
		}
		p.AwaitRelay(time.Minute)
		w.Expect(testbed.Cost{Revealed: 1, Successors: 1})
	})
}
