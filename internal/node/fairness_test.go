package node

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
)

func TestOnlyAHotRegionOnABusyNodeIsShed(t *testing.T) {
	var f fairness
	hot, cold := keyspace.RegionSecret{1}, keyspace.RegionSecret{2}
	for i := range 2 * lookupBudget {
		if shed := f.admit(hot, 0) > 0; shed != (i >= lookupBudget) {
			t.Fatalf("lookup %d: shed = %v", i, shed)
		}
	}
	if f.admit(cold, 0) != 0 || f.admit(hot, time.Second) != 0 {
		t.Error("another region, or the next second, was shed")
	}
}
