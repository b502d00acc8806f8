package testbed_test

import (
	"encoding/json"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/portal"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestADrainSendsNoRelayToASiblingThatIsTooSmall(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	var restarted atomic.Bool
	plan := testbed.Plan{Nodes: 1, People: 3, Relays: 6, Portal: func(_ int, cfg *portal.Config) {
		if restarted.Load() {
			cfg.MaxSessions = 1
		}
	}}
	testbed.Run(t, plan, func(w *testbed.World) {
		own := w.FirstPortal(w.People[0].Relay())
		restarted.Store(true)
		w.Portals.But(own).Restart()
		time.Sleep(30 * time.Second)
		beginDrain(w, own)
		time.Sleep(time.Minute)
		for _, p := range w.People {
			p.Open()
			p.AwaitRelay(20 * time.Second)
		}
	})
}

func TestADrainToASiblingThatGetsNoUDPReplacesNoRelay(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	var deaf [2]atomic.Bool
	plan := behindNAT
	plan.Portal = func(i int, cfg *portal.Config) {
		inside, listen := *cfg.Host, cfg.Host.ListenUDPFunc
		inside.ListenUDPFunc = func(addr string) (net.PacketConn, error) {
			socket, err := listen(addr)
			return firewalled{socket, func() bool { return deaf[i].Load() && addr == cfg.Ingress }}, err
		}
		cfg.Host = &inside
	}
	testbed.Run(t, plan, func(w *testbed.World) {
		p := w.People[0]
		sound := p.Relay()
		deaf[1-w.FirstPortal(sound).Index].Store(true)
		beginDrain(w, w.FirstPortal(sound))
		time.Sleep(90 * time.Second)
		p.Open()
		p.LongestWait()
		time.Sleep(20 * time.Second)
		if wait := p.LongestWait(); p.Relay() != sound || wait > 15*time.Second {
			w.T.Errorf("the home had %v and has %v, and a page took %v", sound, p.Relay(), wait)
		}
		sound.Kill() // It forgets that sibling's fault, and is drained there again.
		sound.Start()
		time.Sleep(2 * time.Minute)
		p.Open()
		if time.Sleep(20 * time.Second); p.Relay() != sound {
			w.T.Errorf("the second time, the home had %v and has %v", sound, p.Relay())
		}
	})
}

func TestARelayThatNoPortalCanReachHoldsUpNoDrain(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		own := w.Portals[0]
		var lost atomic.Bool
		r := startEnrolledRelay(w, func(cfg *relay.Config) {
			listen := cfg.Host.ListenUDPFunc
			cfg.Carrier, cfg.Enroller = kinds.Punched, own.Addr.String()
			cfg.Host.ListenUDPFunc = func(addr string) (net.PacketConn, error) {
				socket, err := listen(addr)
				return mutedSocket{socket, &lost}, err
			}
		})
		lost.Store(true)
		beginDrain(w, own)
		time.Sleep(4 * time.Minute)
		for range 90 {
			if time.Sleep(time.Second); r.isAttachedTo(own) {
				w.T.Fatal("it is at the portal that drains")
			}
		}
	})
}

func TestARelayOnADetourCanBeDrained(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Nodes: 1, Relays: 3}, func(w *testbed.World) {
		r := startEnrolledRelay(w, nil)
		w.Net.Impair(func(from, to netip.AddrPort) memnet.Fault {
			return memnet.Fault{Drop: from.Addr() == r.Addr.Addr() && to.Port() == 8443 || to.Addr() == r.Addr.Addr() && from.Port() == 8443}
		})
		time.Sleep(90 * time.Second)
		own := w.Portals[slices.IndexFunc(w.Portals, r.isAttachedTo)]
		beginDrain(w, own)
		w.Await("it has left", 3*time.Minute, func() bool { return !r.isAttachedTo(own) })
	})
}

func (r *watchedRelay) isAttachedTo(portal *testbed.Server) bool {
	var saved struct{ Enroller string }
	text, _ := os.ReadFile(filepath.Join(r.Dir(), "data", "relay.json"))
	return json.Unmarshal(text, &saved) != nil || saved.Enroller == portal.Addr.String()
}

type mutedSocket struct {
	net.PacketConn
	muted *atomic.Bool
}

func (s mutedSocket) WriteTo(p []byte, to net.Addr) (int, error) {
	if s.muted.Load() {
		return len(p), nil
	}
	return s.PacketConn.WriteTo(p, to)
}
