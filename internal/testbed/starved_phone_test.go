package testbed_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

// Bug 2963. A block is still left once the dials get their turn.
func TestDialsThatWaitForAProcessorCostNoVoucher(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const starved = 15 * time.Second
	testbed.Run(t, testbed.Plan{Carrier: kinds.UDP, Nodes: 1}, func(w *testbed.World) {
		p := w.People[0]
		p.StarveDials(starved)
		p.Open()
		p.AwaitRelay(starved + 5*time.Second)
		time.Sleep(time.Minute)
		w.Expect(testbed.Cost{})

		w.Block(p.Relay())
		p.StarveDials(starved)
		p.AwaitRelay(time.Minute)
		w.Expect(testbed.Cost{Payments: 1, Revealed: 1})
	})
}
