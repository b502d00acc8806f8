package nettime_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/council/nettime"
	"example.com/hopscotch/internal/testbed/tier"
)

// The whole council was paused, and none of its clocks shows that.
func TestPortalsShowAPauseThatTheCouncilsClocksHide(t *testing.T) {
	for name, c := range map[string]struct {
		portals int
		up      map[int]time.Duration
	}{
		"one of two lies":         {2, map[int]time.Duration{0: 1000 * time.Hour, 1: 0}},
		"one of two is dead":      {2, map[int]time.Duration{1: 0}},
		"one of three is dead":    {3, map[int]time.Duration{1: 0, 2: 0}},
		"one of three was paused": {3, map[int]time.Duration{0: -time.Hour, 1: 0, 2: 0}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, members := range sizes {
				w := running(t, members, c.portals)
				w.portals = c.up
				w.run(10 * time.Second)
				w.hide(members, time.Hour)
				w.run(time.Second)
				w.want(0)
				w.setWalls(0) // That the wall clocks are set afterwards is no second pause.
				w.run(time.Minute)
				w.want(0)

				// After a reboot, members give no time before they have heard the portals.
				w.reboot(time.Hour)
				w.setWalls(-time.Hour)
				w.furthestBehind = 0
				w.run(6 * time.Second)
				w.want(0)
				w.wantNeverWrong()
			}
		})
	}
}

func TestOnePortalOfTwoDoesNotMoveTheTime(t *testing.T) {
	for _, lie := range []time.Duration{50 * time.Hour, -50 * time.Hour} {
		for liar := range 2 {
			w := running(t, 4, 2)
			w.portals[liar] = lie
			if w.run(time.Minute); w.withheld > 0 {
				t.Errorf("members gave no time in %d steps", w.withheld)
			}
			for _, absence := range []func(){
				func() { w.reboot(time.Minute) },
				func() { w.reboot(day) },
				func() { w.pause(0, time.Minute) },              // as when the processes are stopped
				func() { clear(w.portals); w.run(time.Minute) }, // or cut off
			} {
				absence()
				w.portals = map[int]time.Duration{liar: lie} // The liar is the first back.
				w.run(3 * time.Second)
				w.portals[1-liar] = 0
				w.run(10 * time.Second)
				w.want(0)
			}
			w.wantNeverWrong()
		}
	}
}

func TestOnePortalOfTwoMovesTheTimeLittleWhileTheOtherIsDown(t *testing.T) {
	w := running(t, 4, 2)
	delete(w.portals, 1)
	for round := range 8 {
		w.portals[0] += 50 * time.Hour
		w.run(10 * time.Second)
		w.restart(w.members[round%4])
	}
	w.run(10 * time.Second)
	w.wantWithin(nettime.MaxByHalf, slack)
}

// One portal says that the council was hardly away, as if the wall clocks had jumped.
func TestOnePortalOfSeveralDoesNotHoldTheCouncil(t *testing.T) {
	for _, portals := range []int{2, 3} {
		w := running(t, 4, portals)
		w.reboot(day)
		w.portals[0] = -day
		w.run(6 * time.Second)
		w.want(0)
	}
}

// Members restart one by one meanwhile, as for backups.
func TestLyingPortalsMoveTheTimeOnlySoFarAndStopNothing(t *testing.T) {
	tier.Slow(t)
	for _, members := range sizes {
		w := running(t, members, 1)
		for round := range 12 {
			w.portals[0] += 50 * time.Hour
			w.restart(w.members[round%members])
			w.run(time.Second)
		}
		w.withheld = 0
		if w.run(10 * time.Minute); w.withheld > 0 {
			t.Errorf("members gave no time in %d steps", w.withheld)
		}
		w.wantWithin(nettime.MaxAbsence, slack)
	}
}

// A machine has lost its date in a reboot. That is no reason to disbelieve the portals.
func TestPortalsGiveTheTimeToAMemberWithoutADate(t *testing.T) {
	w := running(t, 1, 1)
	w.reboot(time.Hour)
	w.setWalls(-20 * 365 * day)
	w.run(time.Second)
	w.want(0)
	w.wantNeverWrong()
	w.hide(1, time.Hour)
	w.run(time.Second)
	w.want(0)
}
