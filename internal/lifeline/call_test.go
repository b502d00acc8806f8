package lifeline

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestAFloodOfCallsLeavesProcessorsForTheStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, finish := newChecks(), make(chan struct{})
		var begun, refused atomic.Int64
		var flood sync.WaitGroup
		for range 3 * maxUnchecked {
			flood.Go(func() {
				if !c.do(t.Context(), func() { begun.Add(1); <-finish }) {
					refused.Add(1)
				}
			})
		}
		if synctest.Wait(); 2*begun.Load() > int64(runtime.GOMAXPROCS(0))+1 || refused.Load() != 2*maxUnchecked {
			t.Errorf("%d checks run at once, and %d were refused", begun.Load(), refused.Load())
		}
		close(finish)
		flood.Wait()
	})
}
