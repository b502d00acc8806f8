package recovery

import (
	"testing"

	"example.com/hopscotch/internal/knownbug"
)

// The guide's network has two portals and two gateways. A successor's grant waits until enough of them have saved its checkpoint.
func TestOnePortalAndOneGatewayAreEnoughForASuccessor(t *testing.T) {
	knownbug.Open(t, 1321, "no grant is given")
	if need := QuorumOf(4).Save; need > 2 {
		t.Errorf("no grant is given until %d of the 4 are up", need)
	}
}
