package portal

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/record"
)

// The council falls silent after the verdict, so it is not given again.
func TestAVerdictOutlastsAWaitForTheDiskButNotAPause(t *testing.T) {
	for _, paused := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p, r := &portal{liveness: liveness.New(rand.New(rand.NewPCG(1, 1)))}, &relay{key: record.Key{1}}
			tick := func() []liveness.Action {
				time.Sleep(liveness.TickEvery)
				return p.liveness.Step(host.Steady(), liveness.Tick{Lone: true})
			}
			p.liveness.Step(host.Steady(), liveness.Listed{Relay: r.key, Here: true, Seated: true})
			for began := time.Now(); p.liveness.State(r.key) != liveness.Gone && time.Since(began) < time.Hour; {
				p.liveness.Step(host.Steady(), liveness.Asked{Relay: r.key})
				for _, a := range tick() {
					if q, ok := a.(liveness.Question); ok && q.Kind == liveness.PingCouncil {
						p.liveness.Step(host.Steady(), liveness.Answer{Question: q, Outcome: liveness.Passed})
					}
				}
			}
			if r.judged, r.unreported = time.Now(), true; paused {
				time.Sleep(2 * liveness.VerdictLife)
			}
			for time.Since(r.judged) < 2*liveness.VerdictLife {
				tick()
			}
			if _, reported := p.news(r, time.Now()); reported == paused {
				t.Errorf("paused: %v, reported: %v", paused, reported)
			}
		})
	}
}
