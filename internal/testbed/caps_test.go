package testbed_test

import (
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
)

// nearlySpent gives a relay the default caps, with 2 MB left of its month.
func nearlySpent(t *testing.T, cfg *relay.Config) {
	cfg.Caps = relay.DefaultCaps
	count := map[string]int64{"bytes": cfg.Caps.MonthlyBytes - 2e6}
	if err := host.WriteJSON(filepath.Join(cfg.Dir, "data", "relay.json"), count, 0o600); err != nil {
		t.Error(err)
	}
}

func TestASpentRelayStandsDownAndNobodyPays(t *testing.T) {
	t.Parallel()
	for _, kind := range []kinds.Kind{kinds.TCP, kinds.UDP, kinds.TLS} {
		var spent *testbed.Server
		plan := testbed.Plan{Carrier: kind, Relay: func(_ int, cfg *relay.Config) {
			if spent != nil { // Only that one starts again.
				nearlySpent(t, cfg)
			}
		}}
		run(t, kind.String(), plan, func(w *testbed.World) {
			p := w.People[0]
			spent = p.Relay()
			spent.Restart()
			p.AwaitRelay(30 * time.Second)
			w.Expect(testbed.Cost{})
			p.LongestWait()
			w.Await("the relay stands down", 3*time.Minute, func() bool { return !spent.Serving() })
			p.AwaitRelay(30 * time.Second)
			time.Sleep(time.Minute)
			w.Expect(testbed.Cost{Revealed: 1, Successors: 1})
			wait := p.LongestWait()
			if w.T.Log("the longest wait was", wait); wait > 10*time.Second || p.Broken() > 0 {
				w.T.Errorf("the person waited %v, and lost %d connections", wait, p.Broken())
			}
		})
	}
}

// The relay has one place, and a NAT forgets the connection that holds it.
func TestADeadConnectionDoesNotKeepItsOwnerOut(t *testing.T) {
	t.Parallel()
	for _, kind := range []kinds.Kind{kinds.TCP, kinds.UDP, kinds.TLS} {
		var latest sync.Map // by relay, the address of its last client
		plan := testbed.Plan{Carrier: kind, Relay: func(_ int, cfg *relay.Config) {
			cfg.Caps.Clients = 1
			cfg.Hooks.Client = func(c net.Conn) net.Conn {
				if addr := netip.MustParseAddrPort(c.RemoteAddr().String()); addr.Addr().As16()[15] == 2 { // not a portal's probe
					latest.Store(cfg.Advertise, addr)
				}
				return c
			}
		}}
		run(t, kind.String(), plan, func(w *testbed.World) {
			p := w.People[0]
			dead, _ := latest.Load(p.Relay().Addr)
			w.Net.Impair(func(from, to netip.AddrPort) memnet.Fault { return memnet.Fault{Drop: from == dead || to == dead} })
			w.T.Log("the person was back after", p.AwaitRelay(time.Minute))
			if now, _ := latest.Load(p.Relay().Addr); now == dead || p.Broken() > 0 {
				w.T.Errorf("the connection is from %v, was from %v, and %d streams broke", now, dead, p.Broken())
			}
			w.Expect(testbed.Cost{})
		})
	}
}

// The relay's portal has room, and would know nothing unless it were told.
func TestWhoeverAFullRelayTurnsAwayDoesNotPay(t *testing.T) {
	t.Parallel()
	plan := testbed.Plan{Relays: 4, People: 8}
	var full atomic.Bool
	plan.Relay = func(_ int, cfg *relay.Config) {
		if full.Load() {
			cfg.Caps.Clients = 1
		}
	}
	testbed.Run(t, plan, func(w *testbed.World) {
		full.Store(true)
		w.People[0].Relay().Kill()
		w.People[0].Relay().Start()
		w.Await("someone is turned away", time.Minute, func() bool {
			return slices.ContainsFunc(w.People, func(p *testbed.Person) bool { return strings.Contains(p.Client.Status().Reason, "no room") })
		})
		time.Sleep(2 * time.Minute)
		if paid := w.Cost().Payments; paid > 0 {
			w.T.Errorf("%d paid", paid)
		}
	})
}
