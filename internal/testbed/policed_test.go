package testbed_test

import (
	"net/netip"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestALineThatDropsBurstsCostsNoVoucherOnUDP(t *testing.T) {
	tier.Slow(t)
	for name, line := range map[string]policer{
		"8 a second, upwards":           {gap: time.Second / 8, up: true},
		"8 a second, downwards":         {gap: time.Second / 8, down: true},
		"8 a second, both ways":         {gap: time.Second / 8, up: true, down: true},
		"8 a second, in bursts of two":  {gap: time.Second / 8, up: true, down: true, saves: 1},
		"8 a second, in bursts of five": {gap: time.Second / 8, up: true, down: true, saves: 4},
		"8 a second, in bursts of 30":   {gap: time.Second / 8, up: true, down: true, saves: 29, stalls: true},
		"5 a second, both ways":         {gap: time.Second / 5, up: true, down: true, stalls: true},
		"50 a second, both ways":        {gap: time.Second / 50, up: true, down: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testbed.Run(t, testbed.Plan{Carrier: kinds.UDP, Nodes: 1}, func(w *testbed.World) {
				p := w.People[0]
				line.police(w, p, p.Relay())
				p.Open()
				time.Sleep(2 * time.Minute)
				p.LongestWait()
				time.Sleep(30 * time.Second)
				if wait := p.LongestWait(); wait > 10*time.Second && !line.stalls {
					w.T.Errorf("a page took %v", wait)
				}
				w.Expect(testbed.Cost{})
			})
		})
	}
}

func TestShortVisitsOnALineThatDropsBurstsCostNoVoucher(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	shortVisits(t, time.Second/8)
}

func TestShortVisitsAtFiveDatagramsASecondCostNoVoucher(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	shortVisits(t, time.Second/5)
}

// No connection lasts long enough to serve, so the client comes to suspect its relay.
func shortVisits(t *testing.T, gap time.Duration) {
	testbed.Run(t, testbed.Plan{Carrier: kinds.UDP, Nodes: 1}, func(w *testbed.World) {
		p := w.People[0]
		policer{gap: gap, up: true, down: true}.police(w, p, p.Relay())
		for range 6 {
			p.Open()
			p.Rest()
			time.Sleep(15 * time.Second)
		}
		w.Expect(testbed.Cost{})
	})
}

// That is a quarter of the least that a sound relay gives. If the rest of the line is fast, it is a block of that relay.
func TestOneDatagramASecondCostsAVoucherOnlyIfAMoveHelps(t *testing.T) {
	tier.Slow(t)
	line := policer{gap: time.Second, up: true}
	t.Run("to one relay", func(t *testing.T) {
		t.Parallel()
		testbed.Run(t, testbed.Plan{Carrier: kinds.UDP, Nodes: 1}, func(w *testbed.World) {
			p := w.People[0]
			line.police(w, p, p.Relay())
			p.Open()
			time.Sleep(7 * time.Minute)
			p.AwaitRelay(3 * time.Second)
			w.Expect(testbed.Cost{Payments: 1, Revealed: 1})
		})
	})
	t.Run("on the whole line", func(t *testing.T) {
		t.Parallel()
		testbed.Run(t, testbed.Plan{Carrier: kinds.UDP, Nodes: 1}, func(w *testbed.World) {
			p := w.People[0]
			line.police(w, p, nil)
			p.Open()
			time.Sleep(2 * time.Minute)
			w.Expect(testbed.Cost{})
		})
	})
}

// A policer passes one packet in each gap, and saves up so many more.
type policer struct {
	gap      time.Duration
	saves    time.Duration
	up, down bool
	stalls   bool // a page may wait for a new connection
}

// police applies it between a person and a relay, or to all of their traffic if that is nil.
func (l policer) police(w *testbed.World, p *testbed.Person, relay *testbed.Server) {
	var due [2]time.Time
	w.Net.Impair(func(from, to netip.AddrPort) (f memnet.Fault) {
		for i, way := range []bool{l.up && from.Addr() == p.IP(), l.down && to.Addr() == p.IP()} {
			if !way || relay != nil && from != relay.Addr && to != relay.Addr {
				continue
			}
			wait := max(time.Until(due[i]), 0)
			f.Drop = wait > l.saves*l.gap
			if !f.Drop {
				due[i] = time.Now().Add(wait + l.gap)
			}
		}
		return f
	})
}
