package testbed_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

// Bug 4731: the ingress ignored its first flight, and 2 s later it had been replaced.
func TestARelayWithAFastClockRestartsAsQuicklyAsAny(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, fast := range []time.Duration{time.Second, 90 * time.Second} {
		testbed.Run(t, testbed.Plan{}, func(w *testbed.World) {
			r := w.People[0].Relay()
			time.Sleep(time.Minute)
			r.Kill()
			r.SetClock(fast)
			r.Start()
			if took := w.Await("it serves again", time.Minute, r.Serving); took > 1500*time.Millisecond {
				w.T.Errorf("with a clock %v fast, it took %v", fast, took)
			}
			time.Sleep(10 * time.Second)
			w.Expect(testbed.Cost{})
		})
	}
}
