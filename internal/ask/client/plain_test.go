package client_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/timing"
)

// Each of these befalls all of a relay's people at once, and any one plain dial shows the border that it is a relay.
func TestNoTroubleBringsAPlainDial(t *testing.T) {
	for name, trouble := range map[string]func(*world, *relay){
		"the portals and the council are down": func(w *world, _ *relay) {
			w.council = down
			for _, p := range w.portals {
				w.setPortal(p, stalled)
			}
		},
		"the border cuts handshakes": func(w *world, _ *relay) { w.stopsTLS, w.vouchers, w.puzzle = true, 0, time.Hour },
		"the gateways are down too": func(w *world, r *relay) {
			w.gatewayWakes, r.wakes = w.now.Add(time.Hour), w.now.Add(time.Hour)
		},
		"the portal is crowded": func(w *world, r *relay) { w.set(r, crowded) },
		"the relay keeps stalling": func(w *world, r *relay) {
			stall := 500*time.Millisecond + w.upTo(2500*time.Millisecond)
			w.every(stall+200*time.Millisecond, func() {
				r.wakes = w.now.Add(stall)
				w.after(stall, func() { w.observe(r.portal, liveness.Strained{Relay: r.Key}) })
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(seeds() / 8) {
				w := newWorld(seed)
				w.rtt = 50*time.Millisecond + w.upTo(400*time.Millisecond)
				r, plain := w.know(kinds.TLS), 0
				w.onAction = func(a machine.Action) {
					if dial, ok := a.(machine.Dial); ok && dial.Plain {
						plain++
					}
				}
				w.every(timing.AskEvery, func() { w.watch(r) })
				w.launch()
				w.run(20 * time.Second)
				trouble(w, r)
				w.run(10 * time.Second)
				w.launch()
				if w.run(time.Minute); plain > 0 {
					t.Errorf("seed %d, round trip %v: it made %d", seed, w.rtt, plain)
				}
			}
		})
	}
}

// onTLS returns a world whose client has been using such a relay, and where it notes the time of its first plain dial.
func onTLS(seed uint64, prepare func(*world)) (w *world, plain *time.Time) {
	w, plain = newWorld(seed), new(time.Time)
	w.rtt = 50*time.Millisecond + w.upTo(time.Second)
	w.know(kinds.TLS)
	if seed%2 == 0 {
		w.addLifeline(works)
	}
	w.onAction = func(a machine.Action) {
		if dial, ok := a.(machine.Dial); ok && dial.Plain && plain.IsZero() {
			*plain = w.now
		}
	}
	prepare(w)
	w.launch()
	w.run(20 * time.Second)
	return w, plain
}

func TestALineThatLosesPacketsBringsNoPlainDial(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2 + seeds()/25) {
		w, plain := onTLS(seed, func(w *world) { w.earlyProxy = seed%3 == 0 })
		w.loss = 0.45 + 0.15*w.random.Float64()
		if w.run(3 * time.Minute); !plain.IsZero() {
			t.Errorf("seed %d, round trip %v, loss %.2f: it made one at %v", seed, w.rtt, w.loss, plain.Sub(epoch))
		}
	}
}

func outageBehindAProxy(t *testing.T, unknown bool) {
	for seed := range uint64(5) {
		w, plain := onTLS(seed, func(w *world) { w.earlyProxy, w.unknownProxy = true, unknown })
		w.offline = true
		w.run(time.Minute)
		w.offline = false
		if w.run(time.Minute); !plain.IsZero() {
			t.Errorf("seed %d: the outage brought a plain dial", seed)
		}
	}
}

func TestAnOutageBehindAProxyThatAnswersEarlyBringsNoPlainDial(t *testing.T) {
	outageBehindAProxy(t, false)
}

func TestAnOutageBehindAnUnknownProxyBringsNoPlainDial(t *testing.T) {
	outageBehindAProxy(t, true)
}

func TestABorderThatStopsTLSIsPassedByAgreementOnAPoorLineAndBehindAProxy(t *testing.T) {
	for name, c := range map[string]struct {
		loss    float64
		proxy   bool
		council string
		within  time.Duration
	}{
		"a poor line":                {0.05, false, honest, time.Minute},
		"a poor line and no council": {0.05, false, down, 5 * time.Minute},
		"a poor line and a proxy":    {0.05, true, honest, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2 + seeds()/25) {
				w, _ := onTLS(seed, func(w *world) { w.earlyProxy, w.agreed = c.proxy, true })
				w.loss, w.stopsTLS, w.council = c.loss, true, c.council
				w.launch()
				if !w.within(c.within, w.online) || w.paid > 0 {
					t.Errorf("seed %d, round trip %v: it paid %d times, and is online: %v", seed, w.rtt, w.paid, w.online())
				}
			}
		})
	}
}

func TestABorderThatStopsTLSAndTheCouncilIsPassedByAgreementBehindAProxy(t *testing.T) {
	w, _ := onTLS(1, func(w *world) { w.earlyProxy, w.agreed = true, true })
	w.stopsTLS, w.council = true, down
	w.launch()
	if !w.within(5*time.Minute, w.online) {
		t.Errorf("it has no relay, and paid %d times", w.paid)
	}
}

func TestThePlainWayIsOfferedOnlyOnceNoMoveHasHelped(t *testing.T) {
	for _, private := range []bool{false, true} {
		w, plain := onTLS(1, func(w *world) { w.private = private })
		w.stopsTLS, w.council = true, down
		w.launch()
		if w.within(timing.Frozen-time.Second, func() bool { return w.view.OfferPlain }) || !w.within(timing.Frozen, func() bool { return w.view.OfferPlain }) || !plain.IsZero() {
			t.Errorf("private %v: at %v it offers it: %v, and took it at %v", private, w.now.Sub(epoch), w.view.OfferPlain, plain)
		}
		w.agreed = true
		w.launch()
		if !w.within(10*time.Second, w.online) || !w.view.Plain || w.view.OfferPlain {
			t.Errorf("private %v: once agreed, it is online: %v, with %+v", private, w.online(), w.view)
		}
	}
}

// Bug 5092. The council has no other look to give, or too few to let anyone ask for them.
func TestWhoeverIsSoldTLSAgainIsOfferedThePlainWayAndWaitsToPay(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4 + seeds()/50) {
		w, plain := onTLS(seed, func(w *world) {
			w.vouchers = 5
			for _, r := range w.all {
				r.Contact.Carrier = uint8(kinds.TLS)
			}
		})
		w.stopsTLS = true
		w.launch()
		if !w.within(time.Minute, func() bool { return w.paid == 1 }) {
			t.Fatalf("seed %d: it did not ask for another look", seed)
		}
		first := w.lastPaid
		if !w.within(timing.Frozen, func() bool { return w.view.OfferPlain }) || w.paid != 1 {
			t.Fatalf("seed %d: it paid %d times, and offers the plain way: %v", seed, w.paid, w.view.OfferPlain)
		}
		if seed%4 < 2 { // A restart neither forgets the wait nor begins it again.
			w.run(2 * time.Minute)
			w.launch()
		}
		if w.run(first.Add(timing.DoubtBound).Sub(w.now)); w.paid != 1 || !w.view.OfferPlain || !plain.IsZero() {
			t.Fatalf("seed %d: within the bound on doubt it paid %d times, and dialled plainly at %v: %+v", seed, w.paid, plain, w.view)
		}
		if !w.within(time.Minute, func() bool { return w.paid == 2 }) {
			t.Errorf("seed %d: it is held past the bound: %s", seed, w.lastEvidence())
		}
	}
}

// The wait is only for the same failure twice, and only while the plain way is untried.
func TestOtherFailuresOfTLSAreLeftWithinTheMinute(t *testing.T) {
	for name, c := range map[string]struct {
		first, second string
		agreed        bool
	}{
		"the first was silent":     {blocked, works, false},
		"the second is silent":     {works, blocked, false},
		"the plain way failed too": {swallows, swallows, true},
	} {
		w, _ := onTLS(1, func(w *world) {
			w.vouchers, w.agreed = 5, c.agreed
			for _, r := range w.all {
				r.Contact.Carrier = uint8(kinds.TLS)
			}
		})
		w.stopsTLS, w.fresh = true, []string{c.second}
		w.set(w.inService(), c.first)
		w.launch()
		if !w.within(2*time.Minute, func() bool { return w.paid == 2 }) {
			t.Errorf("%s: it paid %d times", name, w.paid)
		}
	}
}
