package portal

import (
	"testing"

	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/trunk"
)

func TestTheRuleKnowsTheHeartbeat(t *testing.T) {
	if liveness.Beat != trunk.Beat {
		t.Errorf("the rule expects a beat every %v, and relays send one every %v", liveness.Beat, trunk.Beat)
	}
}
