package testbed_test

import (
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

// Bug 1420.
func TestANetworkThatWasOffForWeeksComesBackByItself(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	run(t, "30 days", testbed.Plan{Nodes: 2, Relays: 4}, func(w *testbed.World) {
		p := w.People[0]
		p.Close()
		everyone := slices.Concat(w.Members, w.Portals, w.Gateways, w.Nodes, w.Relays)
		everyone.Stop()
		time.Sleep(30 * 24 * time.Hour)
		for _, s := range everyone {
			forgetTime(w, s)
			s.Start()
		}
		p.Open()
		w.T.Log("the council was back after", w.Await("it is healthy", 10*time.Minute, func() bool { return w.Members[0].Health() == "ok" }))
		p.AwaitRelay(time.Minute)
		time.Sleep(time.Minute)
		w.Expect(testbed.Cost{})
		join(w)
	})
}
