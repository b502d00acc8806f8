package testbed_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
)

func expectListed(w *testbed.World, p *testbed.Person) {
	time.Sleep(time.Minute)
	if found, err := p.Client.Lookup(w.T.Context()); err != nil || len(found.Relays) == 0 {
		w.T.Errorf("the relay is not listed: %v", err)
	}
}

// councilOutages are ways in which it cannot decide.
var councilOutages = map[string]func(*testbed.World) (end func()){
	"killed": func(w *testbed.World) func() {
		w.Members.Kill()
		return w.Members.Start
	},
	"cut off": func(w *testbed.World) func() { return w.CutOff(w.Members) },
	"it answers pings": func(w *testbed.World) func() {
		heal := w.Between(w.Members[:2], w.Members[2:], memnet.Fault{Drop: true})
		time.Sleep(15 * time.Second)
		return heal
	},
}

func inEachOutage(t *testing.T, test func(w *testbed.World, p *testbed.Person, end func())) {
	tier.Slow(t)
	t.Parallel()
	for name, begin := range councilOutages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testbed.Run(t, testbed.Plan{Members: 4, Relays: 6, Params: func(p *record.Params) { p.Lease = 40 * time.Second }}, func(w *testbed.World) { test(w, w.People[0], begin(w)) })
		})
	}
}

// Bug 4600. It stops before the portal's polls have been missed.
func TestARelayThatRestartsCleanlyWithoutTheCouncilIsListedAgain(t *testing.T) {
	inEachOutage(t, func(w *testbed.World, p *testbed.Person, _ func()) {
		relay := p.Relay()
		relay.Stop()
		relay.Start()
		expectListed(w, p)
	})
}

// Bug 4602.
func TestARelayThatIsDownForAWhileWithoutTheCouncilIsListedAgain(t *testing.T) {
	inEachOutage(t, func(w *testbed.World, p *testbed.Person, end func()) {
		relay := p.Relay()
		relay.Kill()
		time.Sleep(time.Minute)
		relay.Start()
		expectListed(w, p)
		end()
		time.Sleep(time.Minute)
		w.Expect(testbed.Cost{})
	})
}

func TestARelayThatLeftWithoutTheCouncilIsReplacedOnceThatIsBack(t *testing.T) {
	inEachOutage(t, func(w *testbed.World, p *testbed.Person, end func()) {
		relay := p.Relay()
		relay.Stop()
		time.Sleep(time.Minute)
		end()
		p.AwaitRelay(time.Minute)
		w.Expect(testbed.Cost{Revealed: 1, Successors: 1})
		w.Members.Kill()
		relay.Start()
		time.Sleep(time.Minute)
		if found, err := p.Client.Lookup(w.T.Context()); err != nil || len(found.Relays) != 1 {
			w.T.Errorf("it finds %d relays, and not the successor alone: %v", len(found.Relays), err)
		}
	})
}
