package testbed_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

// timeLookup returns how long it takes to get a complete lookup, with retries.
func timeLookup(w *testbed.World, p *testbed.Person) time.Duration {
	began := time.Now()
	for range 5 {
		if _, err := p.Client.Lookup(w.T.Context()); err == nil {
			break
		}
		time.Sleep(time.Second)
	}
	return time.Since(began)
}

// Gateways and members are 1.5 s late each way, and every portal stalls during the lookup.
func TestALookupIsInTimeThoughItsTunnelStalls(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, after := range []time.Duration{0, 6, 9, 12, 15} {
		t.Run(fmt.Sprint(after*time.Second), func(t *testing.T) {
			t.Parallel()
			testbed.Run(t, testbed.Plan{Relays: 6, Gateways: 4}, func(w *testbed.World) {
				p := w.People[0]
				time.Sleep(time.Minute)
				w.Delay(750*time.Millisecond, w.Gateways)
				w.Delay(750*time.Millisecond, w.Members)
				defer time.AfterFunc(after*time.Second, func() { w.CutOff(w.Portals) }).Stop()
				took := timeLookup(w, p)
				if w.T.Log("TOOK", took); took > 30*time.Second {
					w.T.Errorf("the lookup took %v", took)
				}
			})
		})
	}
}
