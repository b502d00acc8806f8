package testbed_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestAStepOfTheNetworksTimeCostsNoRelay(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Nodes: 1, Relays: 4, Carrier: kinds.TCP}, func(w *testbed.World) {
		r := startEnrolledRelay(w, nil)
		for _, m := range w.Members {
			m.SetClock(8 * time.Second)
		}
		for range 120 {
			if time.Sleep(time.Second); !r.isEnrolled() {
				w.T.Fatal("the relay is", r.state.Load())
			}
		}
	})
}
