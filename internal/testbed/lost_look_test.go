package testbed_test

import (
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
)

// Bug 4650. The last relay that worked is dead, and its successor has a look that the line does not pass.
func TestAMoveAvoidsTheLookOfTheRelayThatItLeaves(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Nodes: 1, Carrier: kinds.UDP, OpenPorts: 6}, func(w *testbed.World) {
		p := w.People[0]
		first := p.Relay()
		alike := slices.DeleteFunc(slices.Clone(w.Relays), func(r *testbed.Server) bool { return r == first || r.Carrier() != first.Carrier() })
		others := slices.DeleteFunc(slices.Clone(w.Relays), func(r *testbed.Server) bool { return r.Carrier() == first.Carrier() })
		p.Close()
		w.Between(p, others, memnet.Fault{Drop: true})
		for _, r := range append(slices.Clone(alike), first) {
			r.Stop()
		}
		time.Sleep(10 * time.Second)
		alike.Start()
		time.Sleep(30 * time.Second)
		p.Open()
		if p.AwaitRelay(2 * time.Minute); p.Paid() != 1 {
			w.T.Errorf("it paid %d times", p.Paid())
		}
	})
}
