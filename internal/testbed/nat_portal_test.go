package testbed_test

import (
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/portal"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestARelayBehindNATLeavesAPortalThatAloneMissesTheGateways(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		p := w.People[0]
		w.Between(w.FirstPortal(p.Relay()), w.Gateways, memnet.Fault{Drop: true})
		p.Open()
		p.AwaitRelay(2 * time.Minute)
		w.Expect(testbed.Cost{})
	})
}

// A move would end its people's connections, and they could not dial again.
func TestARelayBehindNATStaysWhileEveryPortalMissesTheGateways(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		w.CutOff(w.Gateways)
		time.Sleep(2 * time.Minute)
		w.People[0].AwaitPage(10 * time.Second)
	})
}

// A firewalled socket gets nothing while shut says so.
type firewalled struct {
	net.PacketConn
	shut func() bool
}

func (f firewalled) ReadFrom(p []byte) (int, net.Addr, error) {
	for {
		if n, from, err := f.PacketConn.ReadFrom(p); err != nil || !f.shut() {
			return n, from, err
		}
	}
}

func TestARelayBehindNATLeavesAPortalThatGetsNoUDP(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	var shut [2]atomic.Bool
	plan := behindNAT
	plan.Portal = func(i int, cfg *portal.Config) {
		inside, listen := *cfg.Host, cfg.Host.ListenUDPFunc
		inside.ListenUDPFunc = func(addr string) (net.PacketConn, error) {
			socket, err := listen(addr)
			return firewalled{socket, shut[i].Load}, err
		}
		cfg.Host = &inside
	}
	testbed.Run(t, plan, func(w *testbed.World) {
		p := w.People[0]
		relay := p.Relay()
		shut[w.FirstPortal(relay).Index].Store(true)
		relay.RestartRouter()
		p.AwaitRelay(150 * time.Second)
		w.Expect(testbed.Cost{})
	})
}

// The other relays keep their ports and so serve, and the portal has no reason to doubt itself.
func TestAPortalThatGetsNoBeaconsReplacesNoSoundRelay(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, fault := range map[string]func(w *testbed.World, relay *testbed.Server, deafen func(portal int)){
		"its own": func(w *testbed.World, relay *testbed.Server, deafen func(int)) {
			deafen(w.FirstPortal(relay).Index)
			relay.RestartRouter()
		},
		"one that it fails over to": func(w *testbed.World, relay *testbed.Server, deafen func(int)) {
			deafen(1 - w.FirstPortal(relay).Index)
			w.FirstPortal(relay).Kill()
			time.Sleep(5 * time.Second)
			w.FirstPortal(relay).Start()
		},
		"one that it alone fails over to": func(w *testbed.World, relay *testbed.Server, deafen func(int)) {
			deafen(1 - w.FirstPortal(relay).Index)
			heal := w.Between(relay, w.FirstPortal(relay), memnet.Fault{Drop: true})
			time.Sleep(8 * time.Second) // Much longer would be limit 47.
			heal()
		},
	} {
		var deaf [2]atomic.Bool
		plan := behindNAT
		plan.Portal = func(i int, cfg *portal.Config) {
			inside, listen := *cfg.Host, cfg.Host.ListenUDPFunc
			inside.ListenUDPFunc = func(addr string) (net.PacketConn, error) {
				socket, err := listen(addr)
				return firewalled{socket, func() bool { return deaf[i].Load() && !strings.HasSuffix(addr, ":0") }}, err
			}
			cfg.Host = &inside
		}
		run(t, name, plan, func(w *testbed.World) {
			p := w.People[0]
			fault(w, p.Relay(), func(i int) { deaf[i].Store(true) })
			p.AwaitRelay(time.Minute)
			time.Sleep(2 * time.Minute)
			w.T.Log("the longest wait was", p.LongestWait())
			w.Expect(testbed.Cost{})
		})
	}
}

func TestARelayBehindNATThatLosesUDPIsReplacedWithinTheMinute(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		p := w.People[0]
		p.Relay().JamRouter()
		w.T.Log("the longest wait was", p.AwaitRelay(time.Minute))
		w.Expect(testbed.Cost{Revealed: 1, Successors: 1})
	})
}
