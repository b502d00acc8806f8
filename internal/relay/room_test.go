package relay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host"
)

func TestARelayReportsOnlyALongWaitForAProcessor(t *testing.T) {
	for wait, want := range map[time.Duration]bool{0: false, 400 * time.Millisecond: false, time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			in := &instance{refused: make(chan struct{}, 1)}
			in.watchPace(ctx, func(ctx context.Context, d time.Duration) bool { return host.Sleep(ctx, d+wait) }, host.Drops)
			if reported := len(in.refused) > 0; reported != want {
				t.Errorf("waits of %v: reported is %v", wait, reported)
			}
		})
	}
}

func TestARelaySaysThatItDropsPacketsOnlyInAShortage(t *testing.T) {
	for name, c := range map[string]struct {
		wait        time.Duration
		each        uint64 // packets dropped between checks
		known, want bool
	}{
		"starved, and dropping":          {time.Second, 1, true, true},
		"starved, and it cannot tell":    {time.Second, 0, false, true},
		"starved, and its kernel copes":  {time.Second, 0, true, false},
		"sent bad packets, with no wait": {0, 1, true, false},
		"prompt, and it cannot tell":     {0, 0, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 4500*time.Millisecond)
			defer cancel()
			in, count := &instance{refused: make(chan struct{}, 1)}, uint64(7)
			sleep := func(ctx context.Context, d time.Duration) bool { return host.Sleep(ctx, d+c.wait) }
			in.watchPace(ctx, sleep, func() (uint64, bool) { count += c.each; return count, c.known })
			if in.dropping.Load() != c.want {
				t.Errorf("%s: dropping is %v", name, !c.want)
			}
		})
	}
}
