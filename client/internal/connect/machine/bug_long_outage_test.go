package machine_test

import (
	"testing"
	"time"
)

// The line is down for longer than pings may excuse a relay, and then comes and goes.
func TestBugALongOutageUsesUpThePingsExcuses(t *testing.T) {
	for outage := 3 * time.Second; outage < 12*time.Second; outage += 700 * time.Millisecond {
		w := newWorld(1)
		w.patience = 700 * time.Millisecond
		w.command(t, "relay", []string{works})
		w.launch()
		w.run(20 * time.Second)
		drop := func(period time.Duration) {
			w.offline = true
			w.run(period)
			w.offline = false
			w.run(9 * time.Second)
		}
		drop(5 * time.Second)
		drop(310 * time.Second)
		for range 12 {
			drop(outage)
		}
		if w.paid > 0 || !w.online() {
			t.Errorf("with outages of %v: paid %d, online %v", outage, w.paid, w.online())
		}
	}
}

// The line drops out for seconds, for longer in all than pings may excuse a relay.
func TestBugALineThatDropsOutForLongCostsAVoucher(t *testing.T) {
	for outage := 3 * time.Second; outage < 8*time.Second; outage += 700 * time.Millisecond {
		w := newWorld(1)
		w.patience = 700 * time.Millisecond
		w.command(t, "relay", []string{works})
		w.launch()
		w.run(20 * time.Second)
		for range 40 {
			w.offline = true
			w.run(outage)
			w.offline = false
			w.run(9 * time.Second)
		}
		if w.paid > 0 {
			t.Errorf("with outages of %v it paid %d", outage, w.paid)
		}
	}
}

// The line works throughout. The relay carries pages between its drops, and the council never says that it is blocked.
func TestBugARelayThatKeepsDroppingOutCostsAVoucher(t *testing.T) {
	t.Run("30 s apart", func(t *testing.T) { relayDrops(t, 30*time.Second) })
	t.Run("11 s apart", func(t *testing.T) { relayDrops(t, 11*time.Second) })
}

func relayDrops(t *testing.T, apart time.Duration) {
	w := newWorld(1)
	w.patience = 700 * time.Millisecond
	w.command(t, "relay", []string{works})
	w.command(t, "council", []string{"alive"})
	w.launch()
	w.run(20 * time.Second)
	for range 8 {
		w.set(w.relays[0], away)
		w.run(4 * time.Second)
		w.set(w.relays[0], works)
		w.run(apart)
	}
	if w.paid > 0 {
		t.Errorf("it paid at %v", w.lastPaid.Sub(epoch))
	}
}
