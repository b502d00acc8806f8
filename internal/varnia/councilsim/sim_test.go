package councilsim

import (
	"flag"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

var (
	first = flag.Uint64("first", 1, "the first seed")
	seeds = flag.Uint64("seeds", 16, "how many schedules to play")
)

func TestSchedules(t *testing.T) {
	var total Result
	var mu sync.Mutex
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *first; seed < *first+*seeds; seed++ {
		runs.Go(func() error {
			result := Run(seed, None)
			mu.Lock()
			defer mu.Unlock()
			total.Add(result)
			return nil
		})
	}
	runs.Wait()
	for _, violation := range total.Violations {
		t.Error(violation)
	}
	total.Violations = nil
	t.Logf("%+v", total)
}

func TestFlawsAreCaught(t *testing.T) {
	for _, flaw := range []Flaw{ForgetRestoring, GrantTooFar} {
		t.Run(string(flaw), func(t *testing.T) {
			t.Parallel()
			for seed := uint64(1); seed <= 200; seed++ {
				if result := Run(seed, flaw); len(result.Violations) > 0 {
					t.Log(result.Violations[0])
					return
				}
			}
			t.Error("no schedule caught it")
		})
	}
}
