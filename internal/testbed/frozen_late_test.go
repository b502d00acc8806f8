package testbed_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
)

// Answers are as late from a relay that is short of processors.
func TestLateAnswersOnAFrozenLineCostNoVoucher(t *testing.T) {
	tier.Slow(t)
	for _, kind := range []kinds.Kind{kinds.UDP, kinds.Punched} {
		for _, late := range []time.Duration{2 * time.Second, 4 * time.Second} {
			t.Run(fmt.Sprint(kind, " ", late), func(t *testing.T) {
				t.Parallel()
				testbed.Run(t, testbed.Plan{Carrier: kind, Nodes: 1}, func(w *testbed.World) {
					p := w.People[0]
					p.FreezeLine()
					w.Between(p, w.Relays, memnet.Fault{Delay: late / 2})
					p.Open()
					p.AwaitRelay(3 * time.Minute)
					time.Sleep(3 * time.Minute)
					w.Expect(testbed.Cost{})
				})
			})
		}
	}
}

func TestADistantFrozenLineReachesARelayBehindNATWithinAMinute(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	knownbug.Open(t, 1913, "a page took")
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		p := w.People[0]
		p.FreezeLine()
		w.Delay(time.Second, p)
		p.Open()
		time.Sleep(4 * time.Minute)
		w.Expect(testbed.Cost{})
		if wait := p.LongestWait(); wait > time.Minute && !w.T.Failed() {
			w.T.Errorf("a page took %v", wait)
		}
	})
}

// Bug 5563. Each call ended just before its silence would have shown that the front's connection had frozen, so the next used it too.
func TestADistantFrozenLineDoesNotLoseItsGatewaysToCalls(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		p := w.People[0]
		p.FreezeLine()
		w.Delay(time.Second, p)
		p.Open()
		for range 1000 {
			if time.Sleep(100 * time.Millisecond); strings.Contains(p.Client.Status().Reason, "no gateway can be reached") {
				w.T.Fatal(p.Client.Status().Reason)
			}
		}
	})
}
