package testbed_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/testbed"
)

func TestAPartTimeRelayCarriesPeopleBeforeItsProbationEnds(t *testing.T) {
	t.Parallel()
	const epoch = 6 * time.Minute // and so is a probation
	for name, partTime := range map[string]bool{"part-time": true, "control": false} {
		run(t, name, testbed.Plan{
			Nodes:  1,
			Params: func(p *record.Params) { p.Epoch, p.Lease = epoch, epoch/4 },
			Relay:  func(_ int, cfg *relay.Config) { cfg.PartTime = partTime },
		}, func(w *testbed.World) {
			p := w.People[0]
			laptop := w.Relays[slices.IndexFunc(w.Relays, func(s *testbed.Server) bool { return !s.Serving() })]
			laptop.Stop()
			time.Sleep(10 * time.Second)
			laptop.Start() // Its probation begins again.
			time.Sleep(epoch/12 + 15*time.Second)

			p.Relay().Kill()
			p.AwaitRelay(time.Minute)
			if used := p.Relay() == laptop; used != partTime {
				w.T.Errorf("the new relay is used: %v", used)
			}
			p.Relay().PowerOff()
			p.AwaitRelay(time.Minute)
			w.Expect(testbed.Cost{Revealed: 2, Successors: 2})
		})
	}
}

func TestAStoppingRelayCarriesOnUntilItsSuccessorHasRegistered(t *testing.T) {
	t.Parallel()
	var wrote sync.Map // by relay
	plan := testbed.Plan{Nodes: 1, Relay: func(i int, cfg *relay.Config) {
		cfg.Hooks.Write = func(relay.Write) { wrote.Store(i, true) }
	}}
	testbed.Run(t, plan, func(w *testbed.World) {
		p := w.People[0]
		old := p.Relay()
		heal := w.Delay(700*time.Millisecond, w.Relays.But(old))
		old.Stop()
		var ready []int
		for i := range wrote.Range {
			ready = append(ready, i.(int))
		}
		heal()
		if wait := p.LongestWait(); wait > time.Second {
			w.T.Errorf("while the relay stopped, a page took %v", wait)
		}
		w.T.Log("the next page took", p.AwaitRelay(time.Minute))
		if !slices.Contains(ready, p.Relay().Index) {
			w.T.Error("the relay stopped before its successor had registered")
		}
		if p.Broken() > 0 {
			w.T.Error("the connection broke")
		}
		w.Expect(testbed.Cost{Revealed: 1, Successors: 1})
	})
}

func TestARelayStopsInFiveSecondsThoughNoSuccessorServes(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*testbed.World, *testbed.Server){
		"the council is down":    func(w *testbed.World, _ *testbed.Server) { w.Members.PowerOff() },
		"the successor has died": func(w *testbed.World, old *testbed.Server) { w.Relays.But(old).PowerOff() },
	} {
		run(t, name, testbed.Plan{Nodes: 1}, func(w *testbed.World) {
			old := w.People[0].Relay()
			fault(w, old)
			began := time.Now()
			if old.Stop(); time.Since(began) > 5*time.Second {
				w.T.Errorf("it took %v", time.Since(began))
			}
		})
	}
}
