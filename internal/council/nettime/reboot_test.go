package nettime_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
)

// A threshold are up, two of them have the right date, and both portals vouch for it.
func TestOneWrongClockDoesNotStopABareThresholdAfterAReboot(t *testing.T) {
	knownbug.Open(t, 1501, "is starting")
	for _, wrong := range []time.Duration{0, 2 * time.Minute, -2 * time.Minute, time.Hour} {
		w := running(t, 4, 2)
		w.reboot(time.Minute)
		w.members = w.members[:3]
		w.members[0].wrong = wrong
		w.run(time.Minute)
		w.want(0)
		w.wantNeverWrong()
	}
}
