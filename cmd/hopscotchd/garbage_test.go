package main

import "testing"

func TestOnlyALargeServerWithRoomKeepsMoreGarbage(t *testing.T) {
	const mib, gib = 1 << 20, 1 << 30
	for _, c := range []struct {
		live, free uint64
		want       int
	}{{gib, 32 * gib, 290}, {gib, 8 * gib, 200}, {3 * gib, 8 * gib, 100}, {40 * mib, 32 * gib, 100}, {200 * mib, gib, 100}, {gib, 0, 100}} {
		if got := garbagePercent(c.live, func() uint64 { return c.free }); got != c.want {
			t.Errorf("%+v: it is %d%%", c, got)
		}
	}
}
