package nettime_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/council/nettime"
)

// Bug 4700.
func TestSlowClocksThatAreMendedByHandMoveNothing(t *testing.T) {
	for _, members := range sizes {
		for _, back := range []time.Duration{10 * time.Minute, 30 * day, 400 * day} {
			for _, together := range []int{1, members} {
				w := running(t, members, 2)
				for i := 0; i < members; i += together {
					for _, wrong := range []time.Duration{-back, -45 * time.Second} {
						for _, m := range w.members[i:][:together] {
							m.wrong = wrong
						}
						w.run(4 * time.Second)
					}
				}
				w.run(time.Minute)
				w.want(0)
				w.wantNeverWrong()
			}
		}
	}
}

// The time is a day ahead, so a clock that is mended looks like one that was paused.
func TestOperatorsVouchForTheirClocksAndNotForWhatWasMended(t *testing.T) {
	const ahead, leases = day, lease + 2*slack
	for _, members := range sizes {
		for name, mend := range map[string]func(*world){
			"while it runs": func(w *world) { w.setWalls(0) },
			"at a reboot":   func(w *world) { w.reboot(time.Second); w.setWalls(0) },
		} {
			w := running(t, members, 0)
			w.setWalls(ahead)
			w.run(time.Second)
			w.confirm(w.members...)
			w.run(time.Second)
			w.want(ahead)
			w.setWalls(-30 * day)
			w.run(5 * time.Second)
			mend(w)
			w.run(time.Minute)
			w.wantState(nettime.Held)
			w.confirm(w.members...)
			w.run(time.Minute)
			if got := w.ahead(w.members[0]) - ahead; got > leases+time.Second {
				t.Errorf("%d members, mended %s: the time has gained %v", members, name, got)
			}
			w.wantState(nettime.Keeping)
		}
	}
}

func TestAConfirmedPauseEndsEveryLeaseThoughTheTimeIsAhead(t *testing.T) {
	w := running(t, 4, 0)
	w.setWalls(day)
	w.run(time.Second)
	w.confirm(w.members...)
	w.run(time.Second)
	w.setWalls(0)
	w.run(5 * time.Second)
	w.pause(4, time.Hour)
	w.run(time.Minute)
	w.wantState(nettime.Held)
	w.confirm(w.members...)
	w.run(5 * time.Second)
	w.wantWithin(day-time.Hour+lease+2*slack, 2*time.Second)
}

func TestSlowClocksThatAreMendedDuringARebootMoveTheTimeOnlyPastTheLeases(t *testing.T) {
	for _, members := range sizes {
		w := running(t, members, 0)
		w.setWalls(-2 * day)
		w.run(5 * time.Second)
		w.reboot(time.Second)
		w.setWalls(-45 * time.Second)
		w.run(10 * time.Second)
		w.wantWithin(lease+2*slack, 2*time.Second)
	}
}
