package testbed_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

func expectListed(w *testbed.World, p *testbed.Person) {
	time.Sleep(time.Minute)
	if found, err := p.Client.Lookup(w.T.Context()); err != nil || len(found.Relays) == 0 {
		w.T.Errorf("the relay is not listed: %v", err)
	}
}

func TestARelayThatRestartsCleanlyWithoutTheCouncilIsListedAgain(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	knownbug.Open(t, 4600, "is not listed")
	testbed.Run(t, testbed.Plan{}, func(w *testbed.World) {
		p := w.People[0]
		relay := p.Relay()
		w.Members.Kill()
		time.Sleep(time.Minute)
		relay.Stop()
		relay.Start()
		expectListed(w, p)
	})
}
