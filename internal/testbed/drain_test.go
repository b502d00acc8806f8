package testbed_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/portal/drain"
	"example.com/hopscotch/internal/testbed"
)

// beginDrain returns a function that tells what the portal has left.
func beginDrain(w *testbed.World, portal *testbed.Server) func() drain.Left {
	if err := drain.Begin(portal.Dir()); err != nil {
		w.T.Fatal(err)
	}
	return func() drain.Left {
		for {
			time.Sleep(drain.Every)
			if left, err := drain.Read(portal.Dir()); err != nil {
				w.T.Fatal(err)
			} else if left != nil {
				return *left
			}
		}
	}
}

func TestADrainCostsNothingWhateverFails(t *testing.T) {
	plan := testbed.Plan{People: 3, Relays: 6}
	run(t, "the council is down at first", plan, func(w *testbed.World) {
		w.Members.Kill()
		time.Sleep(10 * time.Second)
		left := beginDrain(w, w.Portals[0])
		before := left()
		if time.Sleep(20 * time.Second); left().Relays != before.Relays || left().Obstacle == "" {
			w.T.Errorf("without the council, it went from %+v to %+v", before, left())
		}
		w.Members.Start()
		w.Await("no relay is left", 3*time.Minute, func() bool { return left().Relays == 0 })
		for _, p := range w.People {
			if p.AwaitRelay(time.Minute); p.Broken() > 0 {
				w.T.Error("a connection broke")
			}
		}
		w.Portals[0].Kill()
		time.Sleep(time.Minute)
		w.Expect(testbed.Cost{})
	})
	// A relay ignores a request that comes soon after its last move, so it must be asked again.
	run(t, "its relays have only just come", plan, func(w *testbed.World) {
		for _, portal := range w.Portals {
			left := beginDrain(w, portal)
			w.Await("no relay is left", 90*time.Second, func() bool { return left().Relays == 0 })
			drain.End(portal.Dir())
			time.Sleep(5 * time.Second)
		}
		w.Expect(testbed.Cost{})
	})
	run(t, "the sibling dies", plan, func(w *testbed.World) {
		left := beginDrain(w, w.Portals[0])
		w.Await("no relay is left", 3*time.Minute, func() bool { return left().Relays == 0 })
		w.Portals[1].PowerOff()
		w.Await("all have come back", 3*time.Minute, func() bool { return left().Relays == len(w.Relays) && left().Obstacle != "" })
		w.People[0].AwaitNewConnection(failoverWithin)
		w.People[0].AwaitRelay(sessionLife + 3*time.Second) // A connection that was open at the sibling waits for it.
		w.Expect(testbed.Cost{})
	})
}
