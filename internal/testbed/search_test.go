package testbed_test

import (
	"net/netip"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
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

// Bug 4651.
func TestARelayThatDiesWithItsPortalIsReplacedThoughTheCouncilRestarts(t *testing.T) {
	t.Parallel()
	testbed.Run(t, testbed.Plan{}, func(w *testbed.World) {
		p := w.People[0]
		testbed.Servers{w.FirstPortal(p.Relay()), p.Relay()}.Kill()
		w.Members.Restart()
		p.AwaitNewConnection(timing.Minute)
		w.Expect(testbed.Cost{Revealed: 1, Successors: 1})
	})
}

// Bug 463.
func TestARelayThatLosesPowerWithItsPortalIsReplacedWithinTheMinute(t *testing.T) {
	t.Parallel()
	losePowerWithThePortal(t, testbed.Plan{})
}

// A look in which the searcher's own relays did not answer counts for nothing, and takes nothing from the others.
func TestASearcherWhoseLineKeepsFailingStillGivesUpADeadRelay(t *testing.T) {
	t.Parallel()
	testbed.Run(t, testbed.Plan{}, func(w *testbed.World) {
		relay := w.People[0].Relay()
		own := w.FirstPortal(relay)
		testbed.Servers{own, relay}.PowerOff()
		for range 5 {
			time.Sleep(20 * time.Second)
			heal := w.Between(w.Portals.But(own), w.Relays, memnet.Fault{Drop: true})
			time.Sleep(3 * time.Second)
			heal()
		}
		w.Expect(testbed.Cost{Revealed: 1, Successors: 1})
	})
}

func TestARelayBehindNATThatLosesPowerWithItsPortalIsReplacedWithinTheMinute(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, 463, "has no successor")
	losePowerWithThePortal(t, testbed.Plan{Carrier: kinds.Punched})
}

func losePowerWithThePortal(t *testing.T, plan testbed.Plan) {
	testbed.Run(t, plan, func(w *testbed.World) {
		relay := w.People[0].Relay()
		testbed.Servers{w.FirstPortal(relay), relay}.PowerOff()
		if time.Sleep(timing.Minute); w.Cost().Successors == 0 {
			w.T.Error("the home has no successor")
		}
	})
}

// In each the relay is sound, its user is blocked and keeps asking, and just one sign of that is left.
func TestAnySignOfARelayOrOfItsPortalKeepsASearcherFromGivingItUp(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	drop := memnet.Fault{Drop: true}
	for name, fault := range map[string]func(w *testbed.World, relay, own, sibling *testbed.Server){
		"it answers the searcher, and cannot attach": func(w *testbed.World, relay, own, sibling *testbed.Server) {
			w.Net.Impair(func(from, to netip.AddrPort) memnet.Fault {
				return memnet.Fault{Drop: from.Addr() == relay.Addr.Addr() && from != relay.Addr && to.Addr() == sibling.Addr.Addr()}
			})
			own.PowerOff()
		},
		"one gateway hears its portal": func(w *testbed.World, relay, own, sibling *testbed.Server) {
			w.Between(testbed.Servers{own, relay}, append(w.Members.But(), sibling, w.Gateways[0]), drop)
		},
		"only the members do, and it has stalled": func(w *testbed.World, relay, own, sibling *testbed.Server) {
			w.Between(own, append(append(w.Relays.But(relay), sibling), w.Gateways...), drop)
			w.Between(relay, sibling, drop)
		},
		"the searcher reaches no gateway": func(w *testbed.World, relay, own, sibling *testbed.Server) {
			w.Between(testbed.Servers{own, relay}, append(w.Members.But(), sibling), drop)
			w.Between(sibling, w.Gateways, drop)
		},
	} {
		run(t, name, testbed.Plan{}, func(w *testbed.World) {
			relay := w.People[0].Relay()
			own := w.FirstPortal(relay)
			fault(w, relay, own, w.Portals.But(own)[0])
			w.Block(relay)
			time.Sleep(2 * time.Minute)
			if cost := w.Cost(); cost.Successors > 0 {
				w.T.Errorf("it cost %+v", cost)
			}
		})
	}
}

func TestARelayThatIsSilentForAWhileAsItsPortalLosesPowerKeepsItsHome(t *testing.T) {
	t.Parallel()
	testbed.Run(t, testbed.Plan{}, func(w *testbed.World) {
		p := w.People[0]
		relay := p.Relay()
		w.FirstPortal(relay).PowerOff()
		heal := w.CutOff(relay)
		time.Sleep(40 * time.Second)
		heal()
		p.AwaitNewConnection(timing.Minute)
		w.Expect(testbed.Cost{})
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
