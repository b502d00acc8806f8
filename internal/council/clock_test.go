package council

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host"
)

// keepInStep runs four members' clocks for a while. Each hears what the others
// read one delay earlier, and knows only that this was within the round trip.
func keepInStep(clocks []*clock, delay, period time.Duration) {
	var past [][]reading
	for range period / clockInterval {
		time.Sleep(clockInterval)
		var now []reading
		for _, c := range clocks {
			now = append(now, c.read())
		}
		past = append(past, now)
		heard := len(past) - 1 - int(delay/clockInterval)
		if heard < 0 {
			continue
		}
		for i, c := range clocks {
			var others []report
			for j, r := range past[heard] {
				if j != i {
					others = append(others, report{r, 0, 2 * delay})
				}
			}
			c.adjust(others, len(clocks), time.Time{})
		}
	}
}

func TestSlowLinksDoNotPutTheTimeBack(t *testing.T) {
	for name, wrong := range map[string]time.Duration{"all are right": 0, "one is ahead": time.Minute, "one is behind": -time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			var clocks []*clock
			for range 4 {
				c := &clock{Clock: new(host.Host).NewClock()}
				c.Set(time.Now())
				clocks = append(clocks, c)
			}
			clocks[0].Set(time.Now().Add(wrong))
			keepInStep(clocks, 800*time.Millisecond, 5*time.Minute)
			for i, c := range clocks {
				if off := time.Until(c.Now()); off.Abs() > 10*time.Millisecond {
					t.Errorf("%s: member %d is %v out", name, i, off)
				}
			}
		})
	}
}
