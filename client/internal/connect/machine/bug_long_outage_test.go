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
