package liveness_test

import (
	"testing"
	"time"
)

// farCouncil is no mistake: the Detector has been told that the council is as far away as it allows for.
const farCouncil flaw = "the council is said to be far"

func TestPatienceWithTheCouncilCostsNoRelay(t *testing.T) {
	for name, f := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *seeds {
				if err := simulateOnce(f, seed, farCouncil, true); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			}
		})
	}
}

func TestAFarCouncilDoesNotStopDecisions(t *testing.T) {
	for seed := range *seeds {
		w := newSim(seed, farCouncil)
		w.degrade(w.council, 2500*time.Millisecond, 0)
		w.kill(0.1, faultAt+5*s)
		w.end = faultAt + 28*s
		w.complainOfTheDead(len(w.relays))
		w.run()
		for i, r := range w.relays {
			if dead := r.dies != never; dead != (r.gone != never) {
				t.Fatalf("seed %d: relay %d died at %v, and was found gone at %v", seed, i, r.dies, r.gone)
			}
		}
	}
}
