package testbed_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

var allOnUDP = testbed.Plan{Carrier: kinds.UDP, Nodes: 1, STUN: true, Lifelines: 1}

// Bug 4424.
func TestALineThatLosesUDPForMinutesBuysNoMoreOfIt(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, allOnUDP, func(w *testbed.World) {
		p := w.People[0]
		heal := w.Block(append(w.STUN.But(), w.Relays...)...)
		p.AwaitPage(time.Minute)
		time.Sleep(timing.DoubtBound - time.Minute)
		heal()
		p.AwaitRelay(time.Minute)
		time.Sleep(time.Minute)
		w.Expect(testbed.Cost{})
	})
}

// Limit 4424. The border may have blocked one address, and STUN.
func TestWhoeverHearsNoSTUNIsNotTrappedOnANetworkOfUDP(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, allOnUDP, func(w *testbed.World) {
		p := w.People[0]
		w.Block(append(w.STUN.But(), p.Relay())...)
		time.Sleep(3 * time.Minute)
		p.Open() // A restart does not begin the wait again.
		p.AwaitRelay(timing.DoubtBound - 2*time.Minute)
		w.Expect(testbed.Cost{Payments: 1, Revealed: 1})
	})
}

// Bug 5092. The first voucher is limit 4424's: one stopped relay shows nothing of the others.
func TestBehindABorderThatStopsTLSTheSecondVoucherBuysARareLook(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Carrier: kinds.TLS, Nodes: 1, Relays: 27, OpenPorts: 3, Lifelines: 1}, func(w *testbed.World) {
		p := w.People[0]
		p.StopTLS()
		p.Open()
		p.AwaitRelay(3 * time.Minute)
		if p.Paid() > 2 || p.DialsWithoutTLS() == 0 {
			w.T.Errorf("it paid %d times, and made %d dials on tcp", p.Paid(), p.DialsWithoutTLS())
		}
	})
}
