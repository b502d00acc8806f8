package nettime_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/council/nettime"
)

// A threshold are up, two of them have the right date, and both portals vouch for it.
func TestOneWrongClockDoesNotStopABareThresholdAfterAReboot(t *testing.T) {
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

func TestAMinorityOfWallClocksNeedThePortalsAndThePortalsNeedThem(t *testing.T) {
	for _, c := range []struct {
		walls   []time.Duration
		portals map[int]time.Duration
		want    nettime.State
	}{
		{[]time.Duration{0, 0, time.Hour}, map[int]time.Duration{0: 0}, nettime.Keeping},
		{[]time.Duration{0, 0, time.Hour}, nil, nettime.Starting},
		{[]time.Duration{0, time.Hour, time.Hour}, map[int]time.Duration{0: 0, 1: 0}, nettime.Starting},
		{[]time.Duration{0, 0, time.Hour}, map[int]time.Duration{0: time.Hour, 1: time.Hour}, nettime.Starting},
		{[]time.Duration{time.Hour, time.Hour}, map[int]time.Duration{0: time.Hour, 1: time.Hour}, nettime.Starting},
	} {
		w := running(t, 4, 2)
		w.reboot(time.Minute)
		w.members, w.portals = w.members[:len(c.walls)], c.portals
		for i, wrong := range c.walls {
			w.members[i].wrong = wrong
		}
		w.run(time.Minute)
		w.wantState(c.want)
		w.wantNeverWrong()
	}
}

func TestTimeThatFastClocksAddedAtARebootIsGivenBackSlowly(t *testing.T) {
	w := running(t, 1, 0)
	w.reboot(0)
	w.setWalls(day)
	w.run(time.Minute)
	w.setWalls(0)
	before := w.ahead(w.members[0])
	w.run(100 * time.Minute)
	if back := before - w.ahead(w.members[0]); before < day/2 || (back-time.Minute).Abs() > time.Second {
		t.Errorf("it was %v ahead, and gave back %v", before, back)
	}
}
