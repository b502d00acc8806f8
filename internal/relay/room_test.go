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
			in.watchPace(ctx, func(ctx context.Context, d time.Duration) bool { return host.Sleep(ctx, d+wait) })
			if reported := len(in.refused) > 0; reported != want {
				t.Errorf("waits of %v: reported is %v", wait, reported)
			}
		})
	}
}
