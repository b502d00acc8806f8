package testbed_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
)

// Bug 3202. A launch dials no gateway, so it does not show how much nearer those are.
func TestAPassingFaultCostsNothingThoughGatewaysAreFarNearerThanTheRelay(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, carrier := range []kinds.Kind{kinds.TCP, kinds.UDP} {
		for _, delay := range []time.Duration{70 * time.Millisecond, 200 * time.Millisecond} {
			run(t, fmt.Sprint(carrier, "+", delay), testbed.Plan{Carrier: carrier, Nodes: 1, Relays: 6}, func(w *testbed.World) {
				p := w.People[0]
				relay := p.Relay()
				w.Between(p, relay, memnet.Fault{Delay: delay})
				for range 4 {
					p.Open()
					p.AwaitRelay(time.Minute)
				}
				p.Close()
				heal := w.Block(relay)
				p.Open()
				time.Sleep(timing.Settle - 50*time.Millisecond)
				heal()
				p.AwaitRelay(time.Minute)
				time.Sleep(timing.Settle)
				w.Expect(testbed.Cost{})
			})
		}
	}
}
