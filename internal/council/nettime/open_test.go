package nettime_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/council/nettime"
	"example.com/hopscotch/internal/knownbug"
)

func TestALongOutageNeedsNoOperator(t *testing.T) {
	knownbug.Open(t, 1420, "waits for its operators")
	w := running(t, 4, 0)
	w.reboot(nettime.MaxAbsence + time.Hour)
	if w.run(time.Minute); w.members[0].State() == nettime.Held {
		t.Error("the council waits for its operators")
	}
}

func TestOneWrongClockStopsNoCouncilAfterEveryServerHasRebooted(t *testing.T) {
	knownbug.Open(t, 4704, "has no time")
	w := running(t, 4, 0)
	w.reboot(time.Minute)
	w.members = w.members[:3]
	w.members[0].wrong = 2 * time.Minute
	if w.run(time.Minute); w.members[1].State() != nettime.Keeping {
		t.Error("the council has no time")
	}
}
