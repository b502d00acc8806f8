package testbed_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/knownbug"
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

// stopTLS has a border stop TLS to relays, of which one in nine is on tcp. It returns what that costs while doubt lasts.
func stopTLS(t *testing.T) (cost testbed.Cost) {
	testbed.Run(t, testbed.Plan{Carrier: kinds.TLS, Nodes: 1, Relays: 27, OpenPorts: 3, Lifelines: 1}, func(w *testbed.World) {
		p := w.People[0]
		p.StopTLS()
		p.Open()
		time.Sleep(timing.DoubtBound - time.Minute)
		p.AwaitPage(10 * time.Second)
		cost = w.Cost()
	})
	return cost
}

// Bugs 5092 and 5402. The lifeline carries the person.
func TestBehindABorderThatStopsTLSTheSecondVoucherIsKeptIfOtherLooksAreRare(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	if cost := stopTLS(t); cost.Payments > 1 || cost.Revealed > 1 {
		t.Errorf("it cost %+v", cost)
	}
}

// The first may buy tcp by chance.
func TestBehindABorderThatStopsTLSNoVoucherBuysIt(t *testing.T) {
	tier.Slow(t)
	knownbug.Racy(t, 5092, "paid for tls again")
	testbed.Run(t, testbed.Plan{Carrier: kinds.TLS, Nodes: 1, Relays: 27, OpenPorts: 3, Lifelines: 1}, func(w *testbed.World) {
		p := w.People[0]
		p.StopTLS()
		p.Open()
		time.Sleep(3 * time.Minute)
		if cost := w.Cost(); cost.Payments > 1 || cost.Payments == 1 && p.Client.Status().Phase != "connected" {
			w.T.Errorf("it paid for tls again: %+v", cost)
		}
	})
}

// Bug 4365 goes no further. Until its second relay, it looks like a border that has blocked one address.
func TestABorderThatPassesOnlySTUNCostsOneUselessRelayBehindNAT(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Carrier: kinds.Punched, Nodes: 1, Relays: 16, OpenPorts: 3}, func(w *testbed.World) {
		p := w.People[0]
		w.Block(w.Relays[:13]...)
		p.AwaitRelay(2 * time.Minute)
		if cost := w.Cost(); cost.Payments > 2 {
			w.T.Errorf("it cost %+v", cost)
		}
	})
}

// Bug 5400. Doubt begins again after 5 minutes away.
func TestWhoeverHearsNoSTUNIsNotTrappedThoughTheirVisitsAreShort(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, allOnUDP, func(w *testbed.World) {
		p := w.People[0]
		w.Block(append(w.STUN.But(), p.Relay())...)
		time.Sleep(20 * time.Second)
		w.Expect(testbed.Cost{})
		p.Close()
		time.Sleep(timing.DoubtBound + time.Minute)
		p.Open()
		p.AwaitRelay(30 * time.Second)
		w.Expect(testbed.Cost{Payments: 1, Revealed: 1})
	})
}
