package testbed_test

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/relay/choice"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
	"example.com/hopscotch/internal/uplink"
)

func startEnrolledRelay(w *testbed.World, adjust func(*relay.Config)) *watchedRelay {
	r := startWatchedRelay(w, adjust)
	w.Await("it is enrolled", time.Minute, r.isEnrolled)
	time.Sleep(5 * time.Second)
	return r
}

// dials has the addresses that a relay has dialled. A machine sees that even if it refuses, or its answer is lost.
type dials struct{ sync.Map }

func (d *dials) watch(cfg *relay.Config) {
	dial := cfg.Host.DialFunc
	cfg.Host.DialFunc = func(ctx context.Context, addr string) (net.Conn, error) {
		d.Store(netip.MustParseAddrPort(addr).Addr(), true)
		return dial(ctx, addr)
	}
}

func (d *dials) count() (n int) {
	for range d.Range {
		n++
	}
	return n
}

func TestARelayThatIsSetUpWronglyKeepsToItsCircle(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, fault := range map[string]func(*testbed.World, *relay.Config){
		"it advertises another address": func(w *testbed.World, cfg *relay.Config) {
			cfg.Host.DialFunc, cfg.Advertise = w.Net.Host("11.9.9.8").DialFunc, netip.MustParseAddrPort("11.9.9.9:7000")
		},
		"its firewall rejects the ingresses": func(_ *testbed.World, cfg *relay.Config) {
			dial := cfg.Host.DialFunc
			cfg.Host.DialFunc = func(ctx context.Context, addr string) (net.Conn, error) {
				if netip.MustParseAddrPort(addr).Port() != 443 {
					return nil, syscall.ECONNREFUSED
				}
				return dial(ctx, addr)
			}
		},
	} {
		run(t, name, eightPortals, func(w *testbed.World) {
			var dialled dials
			startWatchedRelay(w, func(cfg *relay.Config) { fault(w, cfg); dialled.watch(cfg) })
			want := choice.Few
			if name == "its firewall rejects the ingresses" {
				want++ // Only one more can tell that from cut paths to those three.
			}
			if time.Sleep(3 * time.Minute); dialled.count() != want {
				w.T.Errorf("it dialled %d portals", dialled.count())
			}
		})
	}
}

func oneWay(w *testbed.World, r *watchedRelay) (heal func()) {
	return w.Net.Impair(func(_, to netip.AddrPort) memnet.Fault { return memnet.Fault{Drop: to.Addr() == r.Addr.Addr()} })
}

func TestAPassingFaultOfAllPortalsShowsARelayToFewMore(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	restart := func(w *testbed.World, _ *watchedRelay) func() { w.Portals.Kill(); return w.Portals.Start }
	lossy := func(w *testbed.World, r *watchedRelay) func() { return w.Impair(memnet.Fault{Loss: 0.3}, r.Server) }
	for name, c := range map[string]struct {
		fault func(*testbed.World, *watchedRelay) (heal func())
		lasts time.Duration
		more  int
	}{
		"a restart":             {restart, 8 * time.Second, 0},
		"a slow restart":        {restart, 35 * time.Second, 2},
		"a lossy line":          {lossy, time.Minute, 0},
		"a one-way line":        {oneWay, 18 * time.Second, 0},
		"a longer one-way line": {oneWay, 55 * time.Second, 1},
	} {
		run(t, name, eightPortals, func(w *testbed.World) {
			var dialled dials
			r := startEnrolledRelay(w, dialled.watch)
			before := dialled.count()
			for range 2 {
				heal := c.fault(w, r)
				time.Sleep(c.lasts)
				if dialled.count() > before+c.more {
					w.T.Fatalf("it had dialled %d portals, and has now dialled %d", before, dialled.count())
				}
				heal()
				time.Sleep(10 * time.Second)
				w.Await("it is back", time.Minute, r.isEnrolled)
			}
		})
	}
}

func TestARelayEnrolsPastEnrollersThatCannotCallOut(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct {
		enrollers int
		anywhere  bool
	}{"two, to the relay": {2, false}, "three, to anywhere": {3, true}} {
		run(t, name, eightPortals, func(w *testbed.World) {
			r := startWatchedRelay(w, func(cfg *relay.Config) {
				cfg.Listen = ":7000"
				bad := choice.Rank(cfg.Seed, nil, cfg.Link.Enrollers, nil).All()[:c.enrollers]
				w.Net.Impair(func(from, to netip.AddrPort) memnet.Fault {
					isBad := slices.Contains(bad, netip.AddrPortFrom(from.Addr(), 443).String())
					return memnet.Fault{Drop: isBad && (to.Port() == 7000 || c.anywhere && slices.Contains(cfg.Link.Enrollers, to.String()))}
				})
			})
			w.T.Log("it took", w.Await("it is enrolled", 90*time.Second, r.isEnrolled))
		})
	}
}

// A pausedConn leads to a process that stands still, while its kernel takes connections.
type pausedConn struct {
	net.Conn
	paused func() bool
}

func (c pausedConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.paused() {
			return n, err
		}
	}
}

func TestARelayIsSoonPastPausedPortals(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, eightPortals, func(w *testbed.World) {
		var paused sync.Map
		var noticed atomic.Pointer[time.Time]
		r := startEnrolledRelay(w, func(cfg *relay.Config) {
			dial := cfg.Host.DialFunc
			cfg.Host.DialFunc = func(ctx context.Context, addr string) (net.Conn, error) {
				isPaused := func() bool { _, is := paused.Load(netip.MustParseAddrPort(addr).Addr()); return is }
				if isPaused() {
					noticed.CompareAndSwap(nil, new(time.Now()))
				}
				conn, err := dial(ctx, addr)
				return pausedConn{conn, isPaused}, err
			}
		})
		own := r.seenBy()
		for _, portal := range own {
			paused.Store(portal.Addr.Addr(), true)
		}
		w.Await("it has moved", time.Minute, func() bool { return slices.ContainsFunc(w.Portals.But(own...), r.isAt) })
		if took := time.Since(*noticed.Load()); took > 15*time.Second {
			w.T.Errorf("it took %v", took)
		}
	})
}

// nameServer starts one beyond the relay's line, which knows no name, and has the relay ask it.
func nameServer(w *testbed.World) (use func(*relay.Config), stop func()) {
	const addr = "11.53.53.53:53"
	socket, err := w.Net.Host("11.53.53.53").ListenUDPFunc(addr)
	if err != nil {
		w.T.Fatal(err)
	}
	stop = func() { socket.Close() }
	w.T.Cleanup(stop)
	go func() {
		for buf := make([]byte, 64); ; {
			n, from, err := socket.ReadFrom(buf)
			if err != nil {
				return
			}
			socket.WriteTo(buf[:n], from)
		}
	}()
	return func(cfg *relay.Config) {
		dial := cfg.Host.DialUDPFunc
		cfg.Host.LookupFunc = func(ctx context.Context, _, name string) ([]netip.Addr, error) {
			conn, err := dial(ctx, addr)
			if err != nil {
				return nil, err
			}
			context.AfterFunc(ctx, func() { conn.Close() })
			conn.Write([]byte(name))
			_, err = conn.Read(make([]byte, 64))
			return nil, &net.DNSError{IsNotFound: err == nil}
		}
	}, stop
}

func TestALineThatOnlySendsForMinutesShowsItsRelayToNoMorePortals(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, eightPortals, func(w *testbed.World) {
		var dialled dials
		resolve, _ := nameServer(w)
		r := startEnrolledRelay(w, func(cfg *relay.Config) { resolve(cfg); dialled.watch(cfg) })
		before := dialled.count()
		heal := oneWay(w, r)
		time.Sleep(2 * time.Minute)
		r.Restart()
		time.Sleep(time.Minute)
		heal()
		if w.Await("it is back", time.Minute, r.isEnrolled); dialled.count() > before {
			w.T.Errorf("it had dialled %d portals, and has now dialled %d", before, dialled.count())
		}
	})
}

func TestARelayThatIsCutOffFromEveryIngressServesWithinItsCircle(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct {
		carrier  kinds.Kind
		bothWays bool
	}{"both ways": {kinds.TCP, true}, "one way": {kinds.TCP, false}, "on udp": {kinds.UDP, true}} {
		run(t, name, eightPortals, func(w *testbed.World) {
			var dialled dials
			var heard atomic.Value // where the last bytes from a portal came from
			r := startEnrolledRelay(w, func(cfg *relay.Config) {
				dialled.watch(cfg)
				cfg.Carrier, cfg.Hooks.Portal = c.carrier, func(conn net.Conn) net.Conn {
					return heardConn{conn, func() { heard.Store(netip.MustParseAddrPort(conn.RemoteAddr().String()).Port()) }}
				}
			})
			own := r.seenBy()
			dialled.Clear()
			heal := w.Net.Impair(func(from, to netip.AddrPort) memnet.Fault {
				if c.bothWays && to.Addr() == r.Addr.Addr() {
					from, to = to, from
				}
				return memnet.Fault{Drop: from.Addr() == r.Addr.Addr() && to.Port() == 8443}
			})
			w.T.Log("it noticed after", w.Await("it notices", time.Minute, func() bool { return dialled.count() > 0 }))
			time.Sleep(20 * time.Second)
			for range 100 {
				if time.Sleep(time.Second); !r.isEnrolled() {
					w.T.Fatal("it is", r.state.Load())
				}
			}
			if more := r.seenBy().But(own...); len(more) > 0 || heard.Load() != uint16(443) {
				w.T.Errorf("it hears port %v, and besides %v it was seen by %v", heard.Load(), own, more)
			}
			heal()
			w.Await("it is back at an ingress", 10*time.Minute, func() bool { return heard.Load() == uint16(8443) })
		})
	}
}

func TestARelaySoonFindsTheOnlyPortalThatHasPower(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, eightPortals, func(w *testbed.World) {
		resolve, _ := nameServer(w)
		r := startEnrolledRelay(w, resolve)
		var listed []uplink.Portal
		byEnroller := map[string]*testbed.Server{}
		for _, portal := range w.Portals.But(r.seenBy()...) {
			listed = append(listed, uplink.Portal{Key: portal.Seed.Signer().Key(), Enroller: portal.Addr.String()})
			byEnroller[portal.Addr.String()] = portal
		}
		last := byEnroller[choice.Rank(r.Seed, listed, nil, nil).All()[len(listed)-1]]
		w.Portals.But(last).PowerOff()
		w.T.Log("it took", w.Await("it has moved", 3*time.Minute, func() bool { return r.isAt(last) }))
	})
}
