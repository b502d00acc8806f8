package testbed_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

// rebootWithoutCouncil stops the council, and restarts some machines with wrong clocks.
func rebootWithoutCouncil(w *testbed.World, servers testbed.Servers, clockFile string, ahead time.Duration) {
	time.Sleep(time.Minute)
	w.Members.Kill()
	for _, s := range servers {
		s.Kill()
		if err := os.Remove(filepath.Join(s.Dir(), clockFile)); err != nil { // The machine's boot ID cannot change.
			w.T.Fatal(err)
		}
		s.SetClock(ahead)
		s.Start()
	}
	time.Sleep(40 * time.Second)
}

func mendClocks(servers testbed.Servers) {
	for _, s := range servers {
		s.SetClock(0)
	}
}

func TestLookupsResumeOnceNodesClocksAreMended(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	lookupsWorkAfterNodesReboot(t, true)
}

func TestLookupsWorkWhileNodesClocksAreWrong(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	knownbug.Open(t, 1934, "retry after")
	lookupsWorkAfterNodesReboot(t, false)
}

func lookupsWorkAfterNodesReboot(t *testing.T, mended bool) {
	testbed.Run(t, testbed.Plan{Nodes: 8, Portals: 1, Relays: 3}, func(w *testbed.World) {
		if rebootWithoutCouncil(w, w.Nodes[:4], "data/clock", 5*24*time.Hour); mended {
			mendClocks(w.Nodes)
		}
		time.Sleep(2 * time.Minute)
		if _, err := w.People[0].Client.Lookup(w.T.Context()); err != nil {
			w.T.Error(err)
		}
	})
}

func relaysAreWellAfterAPortalReboots(t *testing.T, mended bool) {
	testbed.Run(t, testbed.Plan{Nodes: 1, Portals: 1, Relays: 3}, func(w *testbed.World) {
		own := w.People[0].Relay()
		if rebootWithoutCouncil(w, w.Portals, "data/mirror/clock", 2*time.Hour); mended {
			mendClocks(w.Portals)
		}
		if time.Sleep(2 * time.Minute); !own.Serving() {
			w.T.Errorf("the relay is not serving: %s", own.Health())
		}
	})
}

func TestRelaysServeOnceTheirPortalsClockIsMended(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	relaysAreWellAfterAPortalReboots(t, true)
}

func TestRelaysServeWhileTheirPortalsClockIsWrong(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	relaysAreWellAfterAPortalReboots(t, false)
}
