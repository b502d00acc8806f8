package testbed_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
)

// Bug 2963. All that passes between a person and their relay waits in a queue, as their UDP can, while gateways answer promptly.
func TestAPathThatIsOnlyLateCostsNoVoucher(t *testing.T) {
	tier.Slow(t)
	for _, carrier := range []kinds.Kind{kinds.UDP, kinds.Punched, kinds.TCP, kinds.TLS} {
		for _, trip := range []time.Duration{1500 * time.Millisecond, 3 * time.Second, 4500 * time.Millisecond} {
			t.Run(fmt.Sprint(carrier, "/", trip), func(t *testing.T) {
				t.Parallel()
				testbed.Run(t, testbed.Plan{Carrier: carrier, Nodes: 1, Relays: 6, Lifelines: 1}, func(w *testbed.World) {
					p := w.People[0]
					heal := w.Between(p, p.Relay(), memnet.Fault{Delay: trip / 2})
					for range 2 {
						if time.Sleep(time.Minute); p.Paid() > 0 {
							w.T.Fatalf("it paid, with %s", p.Client.Status().Evidence)
						}
						p.Open()
					}
					heal()
					p.AwaitRelay(20 * time.Second)
				})
			})
		}
	}
}
