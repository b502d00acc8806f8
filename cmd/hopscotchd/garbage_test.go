package main

import (
	"testing"
	"time"
)

func TestGarbageIsPutOffOnlyWhereThereIsRoom(t *testing.T) {
	const gib = 1 << 30
	for _, c := range []struct {
		live, machine uint64
		want          int
	}{{gib / 2, 32 * gib, 400}, {gib, 8 * gib, 200}, {3 * gib, 8 * gib, 100}, {gib, 0, 100}} {
		if got := garbagePercent(c.live, c.machine/garbageShare); got != c.want {
			t.Errorf("%+v: it is %d%%", c, got)
		}
	}
}

func TestGarbageIsPutOffForAWaveAndNotForEver(t *testing.T) {
	var pace allocations
	total, now := uint64(0), time.Unix(1e9, 0)
	calmAfter := func(d time.Duration, each uint64) (calm bool) {
		for end := now.Add(d); now.Before(end); {
			total, now = total+each, now.Add(lookEvery)
			calm = pace.isCalm(total, now)
		}
		return calm
	}
	for i, c := range []struct {
		lasts time.Duration
		each  uint64
		calm  bool
	}{{5 * time.Minute, 1e6, true}, {time.Second, 5e6, false}, {15 * time.Second, 5e6, false}, {time.Minute, 5e6, true}, {time.Second, 0, true}} {
		if calmAfter(c.lasts, c.each) != c.calm {
			t.Errorf("step %d, %+v: it is otherwise", i, c)
		}
	}
}
