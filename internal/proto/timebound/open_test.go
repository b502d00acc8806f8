package timebound_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/timebound"
)

// A node that ran on refuses lookups while the council's time is behind its floor.
func TestACouncilThatLostTimeSoonMeetsANodesFloor(t *testing.T) {
	knownbug.Open(t, 1419, "is still behind")
	const stop = 10 * time.Minute
	began := time.UnixMilli(1e12)
	floor, now := timebound.Floor{Reached: began, Steady: began}, began.Add(stop+time.Hour)
	if council := now.Add(-stop); council.Before(floor.At(now)) {
		t.Error("an hour after a stop that its clocks hid, the council is still behind")
	}
}
