package load

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestANearlyFullPortalWantsNoMoreRelays(t *testing.T) {
	pressed, light := Relay{InService: true, Pressed: true}, Relay{InService: true}
	review := func(relays ...Relay) Plan {
		return Review(time.Now(), Portal{Full: true, Quorum: true}, relays, rand.New(rand.NewPCG(1, 1)))
	}
	if plan := review(pressed, pressed, light); !plan.Crowded || plan.Overloaded {
		t.Errorf("before anyone is refused: %+v", plan)
	}
	if plan := review(pressed, light, light); plan.Crowded {
		t.Errorf("when one relay has filled it: %+v", plan)
	}
}
