package testbed_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
)

// wantLookup follows the retry hints, and demands a relay within P1's 30 s.
func wantLookup(w *testbed.World, p *testbed.Person, when string) {
	w.T.Helper()
	began := time.Now()
	_, err := p.Client.Lookup(w.T.Context())
	for retry := new(client.RetryError); errors.As(err, &retry) && time.Since(began) < time.Minute; {
		time.Sleep(retry.After)
		_, err = p.Client.Lookup(w.T.Context())
	}
	took := time.Since(began)
	w.T.Logf("%s, the lookup took %v", when, took)
	if err != nil || took > 30*time.Second {
		w.T.Errorf("%s, the lookup took %v: %v", when, took, err)
	}
}

// Bug 4603.
func TestALookupFindsTheOneGatewayThatReachesAMajority(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, reached := range []int{0, 3} {
		t.Run(fmt.Sprint("the others reach ", reached), func(t *testing.T) {
			t.Parallel()
			testbed.Run(t, testbed.Plan{Nodes: 8, Relays: 3, Gateways: 16}, func(w *testbed.World) {
				for _, well := range w.Gateways[:4] {
					heal := w.Between(w.Gateways.But(well), w.Nodes[reached:], memnet.Fault{Drop: true})
					wantLookup(w, w.People[0], fmt.Sprint("with only ", well))
					heal()
					time.Sleep(10 * time.Second)
				}
			})
		})
	}
}

// Bug 4601.
func TestANodeThatCaughtUpWithoutTheCouncilKeepsThatOverARestart(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Nodes: 8, Relays: 3}, func(w *testbed.World) {
		time.Sleep(time.Minute)
		w.Members.Kill()
		w.Nodes[0].LoseDisk()
		w.Nodes[0].Start()
		time.Sleep(time.Minute)
		w.Nodes[5:].Kill()
		w.Nodes[0].Restart()
		time.Sleep(30 * time.Second)
		wantLookup(w, w.People[0], "after the restart")
	})
}

// Bug 4604.
func TestNodesThatHaveLongLackedADirectoryFetchItWhenTheyAreAsked(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Nodes: 8, Relays: 3}, func(w *testbed.World) {
		w.People[0].Close()
		heal := w.CutOff(w.Nodes)
		w.Nodes.LoseDisk()
		w.Nodes.Start()
		time.Sleep(50 * time.Minute)
		heal()
		w.People[0].Open()
		wantLookup(w, w.People[0], "once the nodes are back")
	})
}

// Bug 4401.
func TestALookupIsNotPutOffAsADeadRelaysLeaseEnds(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Nodes: 8, Relays: 4, Params: func(p *record.Params) { p.Lease = 30 * time.Second }}, func(w *testbed.World) {
		p := w.People[0]
		p.Relay().Kill()
		for end := time.Now().Add(35 * time.Second); time.Now().Before(end); {
			if _, err := p.Client.Lookup(w.T.Context()); err != nil {
				w.T.Fatal(err)
			}
		}
	})
}
