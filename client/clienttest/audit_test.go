package clienttest

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/internal/proto/record"
)

// A starved client may take seconds to open and report a relay. Its lease must be
// held to the time at which it was judged live, not to that of the report.
func TestTheCouncilsRelaysAreDatedFromWhenTheyWereJudged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cfg Config
		var took time.Duration
		Audit(&cfg, func(l Lookup) { took = l.Took }, func(HomeOutcome) { time.Sleep(3 * time.Second) })
		answer := discover.Answer{Identity: new(Identity), Shown: discover.Shown{Relays: make([]record.Relay, 1), Judged: time.Now()}}
		time.Sleep(time.Second)
		cfg.OnHomeRequest(discover.HomeRequest{Offer: new(Spare)}, answer, nil, time.Minute)
		if took != 4*time.Second {
			t.Errorf("the lookup is said to have begun %v ago, want 4s", took)
		}
	})
}
