package testbed_test

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
)

func TestANewRelayWithoutBBRTakesUDPIfThatIsOpenAndKeepsItsChoice(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ open, keepsTLS bool }{"open": {true, false}, "only TCP's ports are open": {}, "kept for strict lines": {true, true}} {
		var volunteer *testbed.Server
		var carrier, state atomic.Value
		hasBBR := false
		plan := testbed.Plan{Nodes: 1, Relay: func(_ int, cfg *relay.Config) {
			if volunteer != nil { // Only that one starts again.
				cfg.Carrier, cfg.Advertise, cfg.Listen = 0, netip.AddrPort{}, netip.AddrPortFrom(volunteer.Addr.Addr(), 0).String()
				cfg.Host.NoBBR = !hasBBR
				cfg.OnCarrier = func(kind kinds.Kind) { carrier.Store(kind) }
				cfg.Hooks.Status = func(s relay.Status) { state.Store(s.State) }
			}
		}}
		run(t, name, plan, func(w *testbed.World) {
			others := w.Relays.But(w.People[0].Relay())
			volunteer = others[slices.IndexFunc(others, func(s *testbed.Server) bool { return relay.KeepsTLS(s.Seed) == c.keepsTLS })]
			w.Net.Impair(func(_, to netip.AddrPort) memnet.Fault {
				listens := to.Addr() == volunteer.Addr.Addr() && to.Port() < 1<<15
				return memnet.Fault{Drop: !c.open && listens && to.Port() != reach.WebPort && to.Port() != kinds.Port(volunteer.Seed)}
			})
			volunteer.Kill()
			volunteer.LoseDisk()
			for _, hasBBR = range []bool{false, false, true} {
				volunteer.Start()
				time.Sleep(time.Minute)
				if s := state.Load(); carrier.Load() == kinds.UDP != (c.open && !c.keepsTLS) || s == relay.Connecting || s == relay.Unreachable {
					w.T.Errorf("it is on %v, and %v; it has BBR: %v", carrier.Load(), s, hasBBR)
				}
				volunteer.Kill()
			}
		})
	}
}
