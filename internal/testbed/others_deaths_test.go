package testbed_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

// Bug 5442.
func TestOtherHomesDeathsCostNoVoucher(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	loseRelaysInEveryHome(t, testbed.Servers.Kill)
}

func TestOtherHomesSilentDeathsCostNoVoucher(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	knownbug.Open(t, 5442, "people paid")
	loseRelaysInEveryHome(t, testbed.Servers.PowerOff)
}

// loseRelaysInEveryHome keeps each within its own budget.
func loseRelaysInEveryHome(t *testing.T, end func(testbed.Servers)) {
	testbed.Run(t, testbed.Plan{Nodes: 1, Relays: 60, People: 6}, func(w *testbed.World) {
		for range 4 {
			var serving testbed.Servers
			for _, p := range w.People {
				serving = append(serving.But(p.Relay()), p.Relay())
			}
			end(serving)
			for _, p := range w.People {
				p.AwaitNewConnection(timing.Minute)
			}
			time.Sleep(timing.Settle)
		}
		if cost := w.Cost(); cost.Payments > 0 {
			w.T.Errorf("people paid: %+v", cost)
		}
	})
}
