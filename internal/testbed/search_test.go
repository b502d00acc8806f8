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

func TestARelayThatDiesWithItsPortalIsReplacedWithinTheMinute(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		plan testbed.Plan
		end  func(testbed.Servers)
	}{
		"killed":      {testbed.Plan{Members: 4}, testbed.Servers.Kill},
		"powered off": {testbed.Plan{}, testbed.Servers.PowerOff},
		"on udp":      {testbed.Plan{Carrier: kinds.UDP}, testbed.Servers.PowerOff},
	} {
		run(t, name, c.plan, func(w *testbed.World) {
			p := w.People[0]
			c.end(testbed.Servers{w.FirstPortal(p.Relay()), p.Relay()})
			w.T.Log("the person was back after", p.AwaitNewConnection(timing.Minute))
			w.Expect(testbed.Cost{Revealed: 1, Successors: 1})
		})
	}
}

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
