package nettime_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/council/nettime"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestALargeJumpWaitsForMostOperators(t *testing.T) {
	for _, members := range sizes {
		for _, pause := range []time.Duration{nettime.MaxStep + time.Second, 13 * time.Hour, 400 * day} {
			w := running(t, members, 0)
			w.confirm(w.members...) // That is of the clocks as they were.
			w.pause(members, pause)
			most := w.roster.Majority()
			w.confirm(w.members[:most-1]...)
			w.wait(11 * time.Minute)
			w.wantState(nettime.Held)
			if jump := w.members[0].Jump(); (jump - pause).Abs() > time.Second {
				t.Errorf("it reports a jump of %v, want %v", jump, pause)
			}
			w.confirm(w.members[most-1])
			w.run(time.Second)
			w.want(0)

			w.setWalls(pause) // Nor does their word cover the next jump.
			w.run(time.Minute)
			w.wantState(nettime.Held)
			w.wantNeverWrong()
		}
	}
}

func TestWallClocksThatAreMendedInTimeMoveNothing(t *testing.T) {
	for by, lasts := range map[time.Duration]time.Duration{
		10 * time.Minute: 25 * time.Second, -3 * time.Minute: time.Minute, time.Hour: 11 * time.Minute, 1000 * time.Hour: 11 * time.Minute,
	} {
		w := running(t, 4, 2)
		w.setWalls(by)
		w.run(lasts)
		w.setWalls(0)
		w.run(time.Second)
		w.want(0)
		w.wantNeverWrong()
	}
}

func TestARebootDoesNotTurnAJumpIntoAnOutage(t *testing.T) {
	for _, members := range sizes {
		w := running(t, members, 0)
		w.setWalls(13 * time.Hour)
		w.run(time.Second)
		w.reboot(time.Hour)
		w.run(time.Minute)
		w.wantState(nettime.Held)
		w.setWalls(0)
		w.run(time.Second)
		w.want(0)
	}
}

func TestSmallStepsAddUpToALargeOne(t *testing.T) {
	w := running(t, 4, 0)
	for step := range time.Duration(10) {
		w.setWalls(step * 4 * time.Minute)
		w.run(time.Minute)
	}
	if w.wantState(nettime.Held); w.furthestAhead > nettime.MaxStep {
		t.Errorf("the time went %v ahead", w.furthestAhead)
	}
}

func TestAPausedCouncilGivesNoOldTime(t *testing.T) {
	for _, members := range sizes {
		for _, wrong := range []time.Duration{0, -time.Hour} { // The wall clocks may have been behind for a while.
			w := running(t, members, 0)
			w.setWalls(wrong)
			w.run(time.Second)
			w.pause(members, 5*time.Minute)
			w.run(nettime.MaxDoubt + 2*time.Second)
			w.want(0)
			w.wantNeverWrong()
		}
	}
}

// They are enough for a client to take the time from, and too few to move it.
func TestAPausedRemnantGivesNoOldTime(t *testing.T) {
	w := running(t, 4, 0)
	w.members, w.past = w.members[:2], nil
	w.pause(2, 5*time.Minute)
	w.run(time.Minute)
	w.wantState(nettime.Doubting)
	w.wantNeverWrong()
}

func TestTheTimeCatchesUpAfterMachinesWerePaused(t *testing.T) {
	tier.Slow(t)
	tier.Slow(t)
	const members = 7
	for _, pause := range []time.Duration{10 * time.Second, 90 * time.Second} {
		for paused := 1; paused <= members; paused++ {
			w := running(t, members, 0)
			w.pause(paused, pause)
			if members-paused < w.roster.HonestAmong() {
				w.run(min(pause, nettime.MaxDoubt))
			}
			w.run(time.Second)
			w.want(0)
			w.run(time.Minute)
			w.want(0)
		}
	}
}

// The time is ahead of the wall clocks. After a pause they are stepped one at a time, and one of them is slower than the rest.
func TestAPauseShowsInLeadsThatShrinkOneByOne(t *testing.T) {
	const pause = 5 * time.Minute
	w := running(t, 4, 0)
	w.setWalls(-time.Hour)
	w.members[0].wrong = -2 * time.Hour
	w.hide(4, pause)
	for _, m := range w.members {
		w.run(10 * time.Second)
		m.wrong += pause
	}
	w.run(nettime.MaxDoubt + time.Second)
	w.want(0)
}

// The wall clocks step back a minute. That is followed only if it undoes a step that the time took with them.
func TestTheTimeCreepsBackOnlyByWhatItGained(t *testing.T) {
	for _, first := range []time.Duration{0, 10 * time.Second} {
		w := running(t, 1, 0)
		w.setWalls(first)
		w.run(nettime.MaxDoubt)
		w.want(first)
		w.setWalls(first - time.Minute)
		w.run(30 * time.Minute)
		w.want(0)
	}
}

// A process that is stopped between reading its two clocks sees the wall clock ahead, once.
func TestAPauseWithinAReadingDoesNotMoveTheTime(t *testing.T) {
	for _, wrong := range []time.Duration{0, -time.Hour} {
		w := running(t, 1, 0)
		for _, by := range []time.Duration{0, 5 * time.Second, 0} {
			w.setWalls(wrong + by)
			w.run(tick)
		}
		w.run(nettime.MaxDoubt)
		w.wantWithin(0, 10*time.Millisecond)
	}
}
