package testbed_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

func onTLS(t *testing.T, name string, test func(*testbed.World, *testbed.Person)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		testbed.Run(t, testbed.Plan{Carrier: kinds.TLS, Nodes: 1}, func(w *testbed.World) { test(w, w.People[0]) })
	})
}

// agreeing is onTLS for someone who has agreed to dials without it.
func agreeing(t *testing.T, name string, test func(*testbed.World, *testbed.Person)) {
	onTLS(t, name, func(w *testbed.World, p *testbed.Person) {
		p.WithoutTLS = true
		test(w, p)
	})
}

// Bug 4252. The second payment is for a block of the new relay.
func TestABorderThatStopsTLSToRelaysCostsOneMove(t *testing.T) {
	tier.Slow(t)
	testbed.Run(t, testbed.Plan{Carrier: kinds.TLS, Nodes: 1, Relays: 20, OpenPorts: 5}, func(w *testbed.World) {
		p := w.People[0]
		if p.Relay().Carrier() != kinds.TLS {
			w.T.Fatal("the founding relay is on tcp")
		}
		p.StopTLS()
		p.Open()
		if p.AwaitRelay(12 * time.Second); p.Paid() != 1 {
			w.T.Fatalf("it paid %d times", p.Paid())
		}
		time.Sleep(time.Minute)
		w.Block(p.Relay())
		if p.AwaitRelay(12 * time.Second); p.Paid() != 2 {
			w.T.Errorf("the next block brought it to %d payments", p.Paid())
		}
	})
}

// No gateway can be reached on such a line either, so no move can help.
func TestALineThatFreezesWithinTheHandshakesBringsAnOffer(t *testing.T) {
	tier.Slow(t)
	for _, size := range []int64{6000, 7000} {
		onTLS(t, fmt.Sprint(size), func(w *testbed.World, p *testbed.Person) {
			p.FreezeLineAfter(size)
			p.Open()
			w.Await("the offer", 2*time.Minute, func() bool { return p.Client.Status().OfferWithoutTLS })
			for range 60 {
				if time.Sleep(time.Second); !p.Client.Status().OfferWithoutTLS || p.DialsWithoutTLS() > 0 {
					w.T.Fatalf("after %d dials without TLS: %+v", p.DialsWithoutTLS(), p.Client.Status())
				}
			}
		})
	}
}

func TestABorderThatStopsTLSToRelaysCostsThoseWhoAgreeNoVoucher(t *testing.T) {
	tier.Slow(t)
	agreeing(t, "with a home", func(w *testbed.World, p *testbed.Person) {
		p.StopTLS()
		for range 2 {
			p.Open()
			p.AwaitRelay(10 * time.Second)
			time.Sleep(time.Minute)
		}
		w.Expect(testbed.Cost{})
	})
	agreeing(t, "with no gateway", func(w *testbed.World, p *testbed.Person) {
		p.StopTLS()
		w.Block(w.Gateways...)
		p.Open()
		p.AwaitRelay(20 * time.Second)
		w.Expect(testbed.Cost{})
	})
	agreeing(t, "and then the line becomes strict", func(w *testbed.World, p *testbed.Person) {
		heal := p.StopTLS()
		p.Open()
		p.AwaitRelay(10 * time.Second)
		time.Sleep(time.Minute)
		heal()
		p.StopAllButTLS()
		p.Relay().Restart()
		time.Sleep(time.Minute)
		before := p.DialsWithoutTLS()
		p.Relay().Restart()
		time.Sleep(time.Minute)
		if p.AwaitRelay(5 * time.Second); p.DialsWithoutTLS() > before {
			w.T.Error("it went on without TLS, after that had served")
		}
		w.Expect(testbed.Cost{})
	})
}

func TestARelayThatIsStoppedBothWaysIsLeftAsSoon(t *testing.T) {
	tier.Slow(t)
	agreeing(t, "once both are tried", func(w *testbed.World, p *testbed.Person) {
		p.StopTLS()
		p.StopAllButTLS()
		p.Open()
		w.Await("a payment", 8*time.Second, func() bool { return p.Paid() > 0 })
		if p.DialsWithoutTLS() == 0 {
			w.T.Error("it paid before it had tried the plain way")
		}
	})
}

// Such a dial would let the border tell the relay from a web site.
func TestOrdinaryFaultsBringNoDialWithoutTLS(t *testing.T) {
	tier.Slow(t)
	lasting := func(d time.Duration, heal func()) { time.Sleep(d); heal() }
	for name, fault := range map[string]func(*testbed.World, *testbed.Person){
		"a blocked address":   func(w *testbed.World, p *testbed.Person) { w.Block(p.Relay()) },
		"a passing block":     func(w *testbed.World, p *testbed.Person) { lasting(4500*time.Millisecond, w.Block(p.Relay())) },
		"resets":              func(w *testbed.World, p *testbed.Person) { w.BlockWithResets(p.Relay()) },
		"a dead relay":        func(w *testbed.World, p *testbed.Person) { p.Relay().PowerOff() },
		"a portal's restart":  func(w *testbed.World, p *testbed.Person) { w.Portals[0].Restart() },
		"portals are cut off": func(w *testbed.World, p *testbed.Person) { lasting(40*time.Second, w.CutOff(w.Portals)) },
		"portals are slow":    func(w *testbed.World, p *testbed.Person) { lasting(40*time.Second, w.Delay(3*time.Second, w.Portals)) },
		"the servers restart": func(w *testbed.World, p *testbed.Person) {
			lasting(40*time.Second, w.CutOff(w.Portals, testbed.Servers(w.Gateways)))
		},
		"the line is down":      func(w *testbed.World, p *testbed.Person) { lasting(40*time.Second, w.CutOff(p)) },
		"the line freezes late": func(w *testbed.World, p *testbed.Person) { p.FreezeLine(); p.Open() },
	} {
		onTLS(t, name, func(w *testbed.World, p *testbed.Person) {
			p.Open()
			p.AwaitRelay(10 * time.Second)
			time.Sleep(20 * time.Second)
			fault(w, p)
			time.Sleep(time.Minute)
			if p.AwaitRelay(time.Minute); p.DialsWithoutTLS() > 0 {
				w.T.Errorf("it made %d", p.DialsWithoutTLS())
			}
		})
	}
}
