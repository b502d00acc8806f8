package testbed_test

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/punch"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
)

// Bug 420. The member names its neighbour's address, which is the cheapest way to use up that one's holes.
func TestAMembersFloodOfCallsKeepsNoNeighbourFromTheirRelay(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		p, member := w.People[0], w.Net.Host("10.250.0.1")
		w.Await("a pass", time.Minute, func() bool { return p.Wallet().Pass != nil })
		relay, gateway := p.Wallet().Relays[0], gatewayhttp.New(w.Network().Roster().Gateways[0], member.Dial)
		defer gateway.Close()
		var refused atomic.Int64
		dialer := punch.Caller{
			Open: member.OpenUDP,
			Locate: func(context.Context, net.PacketConn, netip.Addr) (netip.AddrPort, error) {
				return netip.AddrPortFrom(p.IP(), 9), nil
			},
			Send: func(ctx context.Context, call *punch.Call) (r message.Receipt, _ error) {
				call.Operator = relay.Operator
				reply, err := gateway.Ask(ctx, &call.Call)
				if reply.Decode(&r) == nil && r == punch.Refusal(&call.Call, relay.Contact) {
					refused.Add(1)
				}
				return r, err
			},
		}.Through(carrier.Dialer{Now: func() time.Time { return time.Now().Add(59 * time.Second) }}, relay.Contact, time.Time{})
		ctx, stop := context.WithCancel(context.Background())
		var flood sync.WaitGroup
		defer flood.Wait()
		defer stop()
		time.Sleep(5 * time.Second)
		flood.Go(func() {
			for i := 0; i < 3000 && ctx.Err() == nil; i++ {
				if hole, err := dialer.Sockets.DialUDP(ctx, ""); err == nil {
					flood.Go(func() { time.Sleep(time.Second); hole.Close() })
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
		w.Await("refusals", 10*time.Second, func() bool { return refused.Load() > 100 })
		for range 3 {
			p.Open()
			w.T.Log("it had its relay after", p.AwaitRelay(3*time.Second))
		}
		w.Expect(testbed.Cost{})
	})
}

// Bug 1441.
func TestAClientCannotHaveThePortalFloodASilentAddress(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Nodes: 1}, func(w *testbed.World) {
		const seconds, streams, victim = 10, 100, "192.0.2.99:80"
		var attempts atomic.Int64
		var sources sync.Map
		w.Net.Impair(func(from, to netip.AddrPort) memnet.Fault {
			if to.String() != victim {
				return memnet.Fault{}
			}
			if _, repeated := sources.Swap(from, nil); !repeated {
				attempts.Add(1)
			}
			return memnet.Fault{Drop: true}
		})
		p := w.People[0]
		ctx, cancel := context.WithCancel(context.Background())
		var flood sync.WaitGroup
		defer flood.Wait()
		defer cancel()
		for range streams {
			flood.Go(func() {
				for ctx.Err() == nil {
					conn, err := p.Client.DialContext(ctx, "tcp", victim)
					if time.Sleep(100 * time.Millisecond); err == nil {
						conn.Close()
					}
				}
			})
		}
		// A relay saves up 4,096, and gains 100 a second while those are spent.
		took := w.Await("a flood", time.Minute, func() bool { return attempts.Load() > 4096 })
		before, saved := attempts.Load(), int64(100*took.Seconds())
		time.Sleep(seconds * time.Second)
		if sent := attempts.Load() - before; sent > saved+110*seconds {
			w.T.Errorf("it met %d attempts, and then %d in %d s", before, sent, seconds)
		}
	})
}
