package host

import (
	"testing"
	"time"
)

func TestTheKernelHoldsAboutAsLongOnAnyLine(t *testing.T) {
	now := time.Now()
	u := unsentLimit{limit: leastUnsent, since: now}
	for _, rate := range []int{30e3, 600e3, 6e6, 100e6, 600e3, 30e3} {
		for range 2 * rate / 1000 {
			now = now.Add(1000 * time.Second / time.Duration(rate))
			u.wrote(1000, now)
		}
		if want := min(max(rate*3/100, leastUnsent), mostUnsent); u.limit > want || u.limit <= want/2 {
			t.Errorf("at %d bytes a second it may hold %d", rate, u.limit)
		}
	}
}
