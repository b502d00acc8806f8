package testbed_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
)

func TestABlockedVolunteerIsToldSo(t *testing.T) {
	t.Parallel()
	testbed.Run(t, smallHomes, func(w *testbed.World) {
		blocked, people := smallHome(w)
		w.Block(blocked)
		for _, p := range people {
			p.AwaitRelay(2 * time.Minute)
		}
		isTold := func(r *testbed.Server) bool { return strings.Contains(r.Health(), "new public address") }
		w.Await("its volunteer is told", time.Minute, func() bool { return isTold(blocked) })
		blocked.Restart()
		time.Sleep(time.Minute)
		for _, r := range w.Relays {
			if isTold(r) != (r == blocked) {
				w.T.Errorf("%v is blocked, and %v says %q", blocked, r, r.Health())
			}
		}
	})
}

var smallHomes = testbed.Plan{People: 8, Relays: 6}

// smallHome returns a relay that has two to four people.
func smallHome(w *testbed.World) (*testbed.Server, []*testbed.Person) {
	for _, p := range w.People {
		people := slices.DeleteFunc(slices.Clone(w.People), func(other *testbed.Person) bool { return other.Relay() != p.Relay() })
		if len(people) >= 2 && len(people) <= 4 {
			return p.Relay(), people
		}
	}
	w.T.Fatal("no home is of that size")
	return nil, nil
}

// Bug 4371. One person is a quarter of a small home, whether they are hostile or only their own line is at fault.
func TestAVolunteerKeepsAnAddressThatOnePersonHasLeft(t *testing.T) {
	t.Parallel()
	testbed.Run(t, smallHomes, func(w *testbed.World) {
		r, people := smallHome(w)
		w.Between(people[0], r, memnet.Fault{Drop: true})
		people[0].AwaitRelay(2 * time.Minute)
		for range 18 {
			if time.Sleep(10 * time.Second); people[1].Relay() != r || r.Health() != "ok" {
				w.T.Fatalf("%v uses %v, and %v says %q", people[1], people[1].Relay(), r, r.Health())
			}
		}
		for _, p := range people[1:] {
			p.Close()
		}
		r.Restart()
		if time.Sleep(time.Minute); r.Health() != "ok" {
			w.T.Error("the others are only offline, and it says", r.Health())
		}
	})
}

// restsAgainAfter has a relay use up its cap and lose its disk. It must still rest after what happens meanwhile.
func restsAgainAfter(t *testing.T, meanwhile func(*testbed.World)) {
	var toSpend bool
	plan := testbed.Plan{Relay: func(_ int, cfg *relay.Config) {
		cfg.Caps = relay.DefaultCaps
		if toSpend {
			nearlySpent(t, cfg)
		}
	}}
	testbed.Run(t, plan, func(w *testbed.World) {
		r := w.People[0].Relay()
		rests := func() bool { return strings.Contains(r.Health(), string(relay.Resting)) }
		toSpend = true
		r.Restart()
		w.Await("it rests", 4*time.Minute, rests)
		toSpend = false
		r.LoseDisk()
		meanwhile(w)
		r.Start()
		if time.Sleep(time.Minute); !rests() {
			w.T.Errorf("it has forgotten its count, and says %q", r.Health())
		}
	})
}

func TestARelayThatLosesItsWholeDiskKeepsToItsCap(t *testing.T) {
	t.Parallel()
	restsAgainAfter(t, func(w *testbed.World) { w.Portals.Restart() })
}

func TestTheCapOutlastsThePortalsDiskToo(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, 1455, "has forgotten its count")
	restsAgainAfter(t, func(w *testbed.World) {
		for _, portal := range w.Portals {
			portal.LoseDisk()
			portal.Start()
		}
	})
}
