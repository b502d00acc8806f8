package testbed_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestABraidPassesLinesThatFreezeAtAnySize(t *testing.T) {
	tier.Slow(t)
	for kind, sizes := range map[kinds.Kind][]int64{
		kinds.TCP: {8_000, 10_000, 13_500, 20_000, 28_000, 32_000, 44_000, 60_000, 70_000},
		kinds.TLS: {10_000, 12_000, 13_500, 20_000, 28_000, 32_000, 44_000, 60_000, 70_000},
	} {
		for _, size := range sizes {
			t.Run(fmt.Sprint(kind, " ", size), func(t *testing.T) {
				t.Parallel()
				passesFrozenLine(t, kind, size)
			})
		}
	}
}

// The first braid ends early, for no fault of the relay's or the line's.
func TestALateFreezeCostsNothingThoughABraidIsCut(t *testing.T) {
	tier.Slow(t)
	for _, size := range []int64{44_000, 60_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			testbed.Run(t, testbed.Plan{Carrier: kinds.TCP, Nodes: 1}, func(w *testbed.World) {
				p := w.People[0]
				p.FreezeLineAfter(size)
				p.Open()
				w.Await("a braid", time.Minute, func() bool { return p.Wallet().Frozen })
				time.Sleep(2 * time.Second)
				p.Relay().Restart()
				time.Sleep(3 * time.Minute)
				w.Expect(testbed.Cost{})
			})
		})
	}
}

func TestALineThatFreezesWithinTheHandshakesCarriesPages(t *testing.T) {
	tier.Slow(t)
	for _, size := range []int64{6_000, 7_000, 8_000, 9_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			passesFrozenLine(t, kinds.TLS, size)
		})
	}
}

func passesFrozenLine(t *testing.T, kind kinds.Kind, size int64) {
	testbed.Run(t, testbed.Plan{Carrier: kind, Nodes: 1}, func(w *testbed.World) {
		p := w.People[0]
		p.FreezeLineAfter(size)
		p.WithoutTLS = size < 10_000 // The handshakes of tls take more.
		p.Open()
		time.Sleep(time.Minute)
		p.LongestWait()
		time.Sleep(30 * time.Second)
		if wait := p.LongestWait(); wait > 3*time.Second {
			w.T.Errorf("a page took %v", wait)
		}
		w.Expect(testbed.Cost{})
	})
}
