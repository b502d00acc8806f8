package testbed_test

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/portal"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
	"example.com/hopscotch/internal/uplink"
)

// A watchedRelay is a new volunteer's, which has nothing but the link.
type watchedRelay struct {
	*testbed.Server
	w       *testbed.World
	reached sync.Map     // the addresses that have taken a connection from it
	ingress atomic.Value // the last of those that is one
	state   atomic.Value
}

func startWatchedRelay(w *testbed.World, adjust func(*relay.Config)) *watchedRelay {
	r := &watchedRelay{w: w}
	link := uplink.Link{Network: w.Network().ID(), Operator: w.Network().Roster().Portals[0].Operator}
	for _, portal := range w.Portals {
		link.Enrollers = append(link.Enrollers, portal.Addr.String())
	}
	r.Server = w.NewServers("volunteer", 1, func(ctx context.Context, p testbed.Process) error {
		h := *p.Host
		h.DialFunc = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := p.Host.DialFunc(ctx, addr)
			if to := netip.MustParseAddrPort(addr); err == nil {
				if r.reached.Store(to.Addr(), true); to.Port() != 443 {
					r.ingress.Store(to.Addr())
				}
			}
			return conn, err
		}
		cfg := relay.Config{Dir: p.Dir, Seed: p.Server.Seed, Host: &h, Log: p.Log, Metrics: p.Metrics, Link: link, Carrier: kinds.TCP}
		cfg.Hooks.Status = func(s relay.Status) { r.state.Store(s.State) }
		if adjust != nil {
			adjust(&cfg)
		}
		return relay.Run(ctx, cfg)
	})[0]
	r.Start()
	return r
}

func (r *watchedRelay) isEnrolled() bool {
	state := r.state.Load()
	return state == relay.Probation || state == relay.Reserve || state == relay.Serving
}

func (r *watchedRelay) isAt(portal *testbed.Server) bool {
	return r.ingress.Load() == portal.Addr.Addr()
}

func (r *watchedRelay) seenBy() testbed.Servers {
	return slices.DeleteFunc(slices.Clone(r.w.Portals), func(portal *testbed.Server) bool {
		_, seen := r.reached.Load(portal.Addr.Addr())
		return !seen
	})
}

var eightPortals = testbed.Plan{Portals: 8, Nodes: 1, Relays: 3}

func TestARelayWithNoOpenPortAppliesAtOnePortal(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	plan := eightPortals
	plan.Carrier = kinds.Punched
	testbed.Run(t, plan, func(w *testbed.World) {
		var carrier atomic.Value
		r := startWatchedRelay(w, func(cfg *relay.Config) {
			cfg.Carrier, cfg.OnCarrier = 0, func(k kinds.Kind) { carrier.Store(k) }
		})
		w.Net.Impair(func(from, to netip.AddrPort) memnet.Fault {
			answer := from.Port() == 443 || from.Port() == 8443
			return memnet.Fault{Reset: to.Addr() == r.Addr.Addr() && !answer && carrier.Load() != kinds.Punched}
		})
		w.Await("it is enrolled", 2*time.Minute, r.isEnrolled)
		if time.Sleep(5 * time.Second); len(r.seenBy()) > 4 || carrier.Load() != kinds.Punched {
			w.T.Errorf("it is on %v, and was seen by %v", carrier.Load(), r.seenBy())
		}
	})
}

func TestALineThatDropsShowsItsRelayToNoMorePortals(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, eightPortals, func(w *testbed.World) {
		r := startWatchedRelay(w, nil)
		w.Await("it is enrolled", time.Minute, r.isEnrolled)
		time.Sleep(5 * time.Second)
		before := r.seenBy()
		for i := range time.Duration(10) {
			heal := w.CutOff(r.Server)
			w.Await("it notices", time.Minute, func() bool { return !r.isEnrolled() })
			time.Sleep(i * 700 * time.Millisecond)
			heal()
			w.Await("it is back", time.Minute, r.isEnrolled)
		}
		if more := r.seenBy().But(before...); len(more) > 0 {
			w.T.Errorf("besides %v it was seen by %v", before, more)
		}
	})
}

func TestARelayWhoseOwnPortalsAreDownGoesToOneMore(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct {
		end    func(testbed.Servers)
		within time.Duration
	}{"killed": {testbed.Servers.Kill, 15 * time.Second}, "without power": {testbed.Servers.PowerOff, time.Minute}} {
		run(t, name, eightPortals, func(w *testbed.World) {
			r := startWatchedRelay(w, nil)
			w.Await("it is enrolled", time.Minute, r.isEnrolled)
			time.Sleep(5 * time.Second)
			own := r.seenBy()
			c.end(own)
			w.T.Log("it took", w.Await("it has moved", c.within, func() bool { return r.isEnrolled() && slices.ContainsFunc(w.Portals.But(own...), r.isAt) }))
			if more := r.seenBy().But(own...); len(more) != 1 {
				w.T.Errorf("besides %v it was seen by %v", own, more)
			}
		})
	}
}

// A stallingConn delivers nothing after so many reads.
type stallingConn struct {
	net.Conn
	reads int
}

func (c *stallingConn) Read(p []byte) (int, error) {
	for ; ; c.reads = 0 {
		n, err := c.Conn.Read(p)
		if c.reads--; err != nil || c.reads >= 0 {
			return n, err
		}
	}
}

func TestARelayLeavesAPortalThatShakesHandsAndStalls(t *testing.T) {
	t.Parallel()
	for name, reads := range map[string]int{"before its decision": 0, "after it": 2} {
		run(t, name, testbed.Plan{Nodes: 1, Relays: 3}, func(w *testbed.World) {
			bad := w.Portals[0].Addr
			r := startWatchedRelay(w, func(cfg *relay.Config) {
				cfg.Enroller = bad.String()
				cfg.Hooks.Portal = func(conn net.Conn) net.Conn {
					if to := netip.MustParseAddrPort(conn.RemoteAddr().String()); to.Addr() == bad.Addr() && to != bad {
						return &stallingConn{conn, reads}
					}
					return conn
				}
			})
			w.Await("it is enrolled", 45*time.Second, r.isEnrolled)
		})
	}
}

func TestARelayDoesNotStayAtAPortalOfTheOtherAddressFamily(t *testing.T) {
	t.Parallel()
	var onIPv6 *memnet.Machine
	plan := testbed.Plan{Nodes: 1, Relays: 3, Portal: func(i int, cfg *portal.Config) {
		if i != 1 || onIPv6 == nil {
			return
		}
		both, v4, v6 := *cfg.Host, cfg.Host, onIPv6.Host()
		cfg.Host, cfg.Ingress = &both, netip.AddrPortFrom(onIPv6.IP, 8443).String()
		both.ListenFunc = func(addr string) (net.Listener, error) {
			if addr == cfg.Ingress {
				return v6.Listen(addr)
			}
			return v4.Listen(addr)
		}
	}}
	testbed.Run(t, plan, func(w *testbed.World) {
		onIPv6 = w.Net.Machine(netip.MustParseAddr("fd00::1"))
		w.Portals[1].Restart()
		var last atomic.Value
		r := startWatchedRelay(w, func(cfg *relay.Config) {
			cfg.Enroller = w.Portals[0].Addr.String()
			cfg.Hooks.Portal = func(conn net.Conn) net.Conn {
				return heardConn{conn, func() { last.Store(netip.MustParseAddrPort(conn.RemoteAddr().String()).Addr()) }}
			}
		})
		w.Await("it is enrolled", time.Minute, r.isEnrolled)
		w.Portals[0].Kill()
		time.Sleep(3 * time.Second)
		w.Portals[0].Start()
		if time.Sleep(15 * time.Second); !r.isEnrolled() || last.Load() != w.Portals[0].Addr.Addr() {
			w.T.Errorf("it is %v, at %v", r.state.Load(), last.Load())
		}
	})
}
