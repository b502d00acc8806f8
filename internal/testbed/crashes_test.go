package testbed_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

// Bug 4395. These are the audit's rounds, on machines that are never short of processors.
func TestSevenMembersAreSoonHealthyAfterCrashes(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Members: 7, Nodes: 2, Relays: 6}, func(w *testbed.World) {
		for round := range 4 {
			time.Sleep(time.Second + rand.N(3*time.Second))
			var hurt testbed.Servers
			for n, i := range rand.Perm(7)[:4+round] {
				if hurt = append(hurt, w.Members[i]); n < 4 {
					w.Members[i].LoseDisk()
				} else {
					w.Members[i].Kill()
				}
			}
			for _, i := range rand.Perm(len(hurt)) {
				time.Sleep(rand.N(time.Second))
				hurt[i].Start()
			}
			w.T.Log("all were healthy after", w.Await("all are healthy", 40*time.Second, func() bool {
				time.Sleep(time.Second / 4)
				return !slices.ContainsFunc(w.Members, func(m *testbed.Server) bool { return m.Health() != "ok" })
			}))
		}
	})
}
