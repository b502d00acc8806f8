package testbed_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestAnOutageOfPortalsCostsNothing(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]func(w *testbed.World, own *testbed.Server) (end func()){
		"one is killed":      func(_ *testbed.World, own *testbed.Server) func() { own.Kill(); return own.Start },
		"one loses its disk": func(_ *testbed.World, own *testbed.Server) func() { own.LoseDisk(); return own.Start },
		"one is cut off":     func(w *testbed.World, own *testbed.Server) func() { return w.CutOff(own) },
		"all lose power":     func(w *testbed.World, _ *testbed.Server) func() { w.Portals.PowerOff(); return w.Portals.Start },
	} {
		run(t, name, testbed.Plan{}, func(w *testbed.World) {
			p, seated := w.People[0], w.Seated()
			end := begin(w, w.FirstPortal(p.Relay()))
			time.Sleep(45 * time.Second)
			end()
			p.AwaitRelay(time.Minute)
			time.Sleep(time.Minute)
			w.Expect(testbed.Cost{})
			if more := w.Seated() - seated; more > 0 {
				w.T.Errorf("%d more relays were put in service", more)
			}
		})
	}
}

func TestWhoeverHasARelayNeedsOnlyItAndAPortal(t *testing.T) {
	t.Parallel()
	testbed.Run(t, testbed.Plan{}, func(w *testbed.World) {
		p := w.People[0]
		slices.Concat(w.Members, w.Nodes, w.Gateways).PowerOff()
		time.Sleep(2 * time.Minute)
		p.Open()
		time.Sleep(time.Minute)
		if wait := p.LongestWait(); wait > 2*time.Second {
			t.Errorf("a page took %v", wait)
		}
		w.Expect(testbed.Cost{})
	})
}

// expectToFind checks P1 and P2: within 30 s a lookup returns the person's relay, and none returns anything else.
func expectToFind(w *testbed.World, p *testbed.Person) {
	w.T.Helper()
	ctx, cancel := context.WithTimeout(w.T.Context(), 30*time.Second)
	defer cancel()
	w.Await("a lookup is answered", 30*time.Second, func() bool {
		region, err := p.Client.Lookup(ctx)
		if r := region.Relays; err == nil && (len(r) != 1 || r[0].Address != p.Relay().Addr || r[0].Expires.Before(time.Now())) {
			w.T.Errorf("at %v a lookup returned %v, want %v", time.Now(), r, p.Relay().Addr)
		}
		return err == nil
	})
}

func TestARegistrationIsFoundWithoutTheCouncilOrAMinorityOfReplicas(t *testing.T) {
	t.Parallel()
	for name, hurt := range map[string]func(*testbed.World, testbed.Servers){
		"cut off":     func(w *testbed.World, some testbed.Servers) { w.CutOff(some) },
		"empty disks": func(_ *testbed.World, some testbed.Servers) { some.LoseDisk(); some.Start() },
		"wrong clocks": func(_ *testbed.World, some testbed.Servers) {
			for _, s := range some {
				s.SetClock(24 * time.Hour)
				s.Restart()
			}
		},
	} {
		run(t, name, testbed.Plan{}, func(w *testbed.World) {
			w.Members.Kill()
			hurt(w, w.Nodes[:(len(w.Nodes)-1)/2])
			for range 3 {
				expectToFind(w, w.People[0])
				time.Sleep(20 * time.Second)
			}
		})
	}
}

func TestAMemberThatLostItsDiskCatchesUpAndVotes(t *testing.T) {
	t.Parallel()
	testbed.Run(t, testbed.Plan{Members: 4}, func(w *testbed.World) {
		m, p := w.Members[0], w.People[0]
		m.LoseDisk()
		m.Start()
		time.Sleep(time.Second)
		w.Await("it has caught up", time.Minute, func() bool { return m.Health() == "ok" })
		w.Members[1].PowerOff()
		w.Block(p.Relay())
		p.AwaitRelay(time.Minute)
		w.Expect(testbed.Cost{Payments: 1, Revealed: 1})
	})
}

func TestACalmNetworkCostsNothingAndKeepsNobodyWaiting(t *testing.T) {
	t.Parallel()
	lasts := tier.Pick(time.Minute, 25*time.Minute) // over two leases
	testbed.Run(t, testbed.Plan{People: 4}, func(w *testbed.World) {
		time.Sleep(lasts)
		for _, p := range w.People {
			expectToFind(w, p)
			if wait := p.LongestWait(); wait > time.Second || p.Broken() > 0 {
				t.Errorf("%s waited %v for a page, and lost %d connections", p, wait, p.Broken())
			}
		}
		for _, s := range slices.Concat(w.Members, w.Nodes, w.Gateways, w.Portals, w.Relays) {
			if s.Health() != "ok" {
				t.Errorf("%s says: %s", s, s.Health())
			}
		}
		w.Expect(testbed.Cost{})
	})
}

func TestARelayThatReturnsWithoutTheCouncilSaysWhatItWaitsFor(t *testing.T) {
	t.Parallel()
	testbed.Run(t, testbed.Plan{}, func(w *testbed.World) {
		r := w.Relays[0]
		r.Stop()
		time.Sleep(10 * time.Second)
		w.Members.Stop()
		r.Start()
		time.Sleep(20 * time.Second)
		if s, err := relay.ReadStatus(r.Dir()); s.State != relay.Connecting || !strings.Contains(s.Reason, "waiting for the council") {
			t.Errorf("it says %v (%v)", s, err)
		}
	})
}

// A portal that has just started may refuse a relay's first write, and gives the relay up unless it has another in time.
func TestARelayThatReturnsBeforeItsGrantsKeepsItsSeat(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Relays: 4}, func(w *testbed.World) {
		reserve := slices.DeleteFunc(slices.Clone(w.Relays), (*testbed.Server).Serving)
		for round := range 6 {
			if w.Portals.Kill(); round%2 == 1 {
				w.Portals.LoseDisk()
			}
			time.Sleep(22 * time.Second)
			w.Portals.Start()
			for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				if slices.ContainsFunc(reserve, (*testbed.Server).Serving) {
					w.T.Fatalf("round %d: a sound relay was given a successor", round)
				}
			}
		}
	})
}
