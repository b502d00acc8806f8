package nettime_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/council/nettime"
	"example.com/hopscotch/internal/knownbug"
)

func TestFastClocksAtARebootAreNotFollowedForGood(t *testing.T) {
	knownbug.Open(t, 1418, "the time is still")
	w := running(t, 1, 0)
	w.reboot(0)
	w.setWalls(day)
	w.run(time.Second)
	w.setWalls(0)
	if w.run(time.Minute); w.ahead(w.members[0]) > time.Hour {
		t.Errorf("the time is still %v ahead", w.ahead(w.members[0]))
	}
}

func TestALongOutageNeedsNoOperator(t *testing.T) {
	knownbug.Open(t, 1420, "waits for its operators")
	w := running(t, 4, 0)
	w.reboot(nettime.MaxAbsence + time.Hour)
	if w.run(time.Minute); w.members[0].State() == nettime.Held {
		t.Error("the council waits for its operators")
	}
}
