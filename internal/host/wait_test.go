package host

import (
	"sync"
	"testing"
	"testing/synctest"
)

// With a timer for each sleep, this crashes the race detector of Go 1.26.
func TestManyMaySleepForNoTimeAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sleepers sync.WaitGroup
		for range 16 {
			sleepers.Go(func() {
				for range 20_000 {
					if !Sleep(t.Context(), 0) {
						t.Error("a live context counts as ended")
						return
					}
				}
			})
		}
		sleepers.Wait()
	})
}
