package scribe

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/client/clienttest"
)

// A client that waits after it has judged a lease is at fault, and must not seem to have been stalled.
func TestAWaitIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		c := Client{Stalls: new(Stalls)}
		go c.Stalls.Watch(ctx)
		l := clienttest.Lookup{Judged: time.Now()}
		time.Sleep(3 * time.Second)
		if got := c.stalled(l, time.Now()); got != 0 {
			t.Errorf("stalled for %v", got)
		}
	})
}

func TestOnlyStallsSinceTheLeasesWereJudgedCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, zero := Client{Stalls: new(Stalls)}, time.Now()
		at := func(seconds time.Duration) time.Time { return zero.Add(seconds * time.Second) }
		// It is stalled from 1 s to 4 s, and from 6 s on.
		c.Stalls.expect(at(1))
		time.Sleep(4 * time.Second)
		c.Stalls.expect(at(6))
		time.Sleep(3 * time.Second)
		for judged, want := range map[time.Time]time.Duration{{}: 0, at(0): 4, at(3): 2, at(5): 1, at(7): 0} {
			if got := c.stalled(clienttest.Lookup{Judged: judged}, at(7)); got != want*time.Second {
				t.Errorf("judged at %v: stalled for %v, want %d s", judged, got, want)
			}
		}
	})
}
