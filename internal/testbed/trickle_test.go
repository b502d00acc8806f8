package testbed_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestARelayThatCarriesATrickleIsLeft(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Nodes: 1}, func(w *testbed.World) {
		p := w.People[0]
		time.Sleep(20 * time.Second)
		w.Between(p, p.Relay(), memnet.Fault{Rate: 2200})
		time.Sleep(6 * time.Minute)
		p.LongestWait()
		time.Sleep(20 * time.Second)
		if wait := p.LongestWait(); w.Cost().Payments != 1 || wait > 3*time.Second || p.Broken() > 0 {
			w.T.Errorf("a page took %v, the connection broke %d times, and it cost %+v", wait, p.Broken(), w.Cost())
		}
	})
}

func TestALineThatCarriesATrickleCostsNoVoucher(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Nodes: 1}, func(w *testbed.World) {
		time.Sleep(20 * time.Second)
		w.Impair(memnet.Fault{Rate: 2200, Queue: new(memnet.Queue)}, w.People[0])
		time.Sleep(7 * time.Minute)
		w.Expect(testbed.Cost{})
	})
}
