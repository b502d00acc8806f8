package testbed_test

import (
	"net"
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
