package nettime_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/council/nettime"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestAnOrdinaryOutageNeedsNoOperator(t *testing.T) {
	for _, members := range sizes {
		for _, away := range []time.Duration{time.Second, time.Hour, nettime.MaxAbsence - time.Minute} {
			w := running(t, members, 2)
			clear(w.portals)
			w.reboot(away)
			w.run(6 * time.Second)
			w.want(0)
		}
	}
}

// What a portal vouches for falls behind by 2%.
func TestNoOutageNeedsAnOperatorIfPortalsRanOn(t *testing.T) {
	const away = 100 * day
	for _, members := range sizes {
		for _, rebooted := range []bool{true, false} {
			w := running(t, members, 3)
			w.portals = map[int]time.Duration{0: -away / 50, 1: -away / 50}
			if rebooted {
				w.reboot(away)
			} else {
				w.pause(members, away)
			}
			w.run(nettime.MaxDoubt + 2*time.Second)
			w.want(0)
			w.wantNeverWrong()
			w.setWalls(time.Hour)
			w.run(time.Minute)
			w.wantState(nettime.Held)
		}
	}
}

func TestAStartWithWrongClocksGivesNoWrongTime(t *testing.T) {
	for _, members := range sizes {
		for wrong, portals := range map[time.Duration]int{-2 * time.Hour: 0, 1000 * time.Hour: 0, 13 * time.Hour: 2, time.Hour: 1} {
			w := running(t, members, portals)
			w.reboot(time.Hour)
			w.setWalls(wrong)
			w.wait(11 * time.Minute)
			w.wantState(nettime.Held)
			clear(w.portals) // Nothing that is lost makes those clocks more credible.
			w.reboot(time.Minute)
			w.run(time.Minute)
			w.wantState(nettime.Held)
			w.setWalls(0)
			w.run(time.Second)
			w.want(0)
			w.wantNeverWrong()
		}
	}
}

// The time was a day ahead, and the members have lost their note of that.
func TestOperatorsCannotSetTheTimeBack(t *testing.T) {
	w := booting(t, 4, 0)
	w.decided = w.now.Add(day)
	w.boot(4, 0)
	w.run(time.Second)
	w.wantState(nettime.Held)
	w.confirm(w.members[:3]...)
	w.run(time.Second)
	w.wantWithin(day+lease+slack, slack)
}

func TestATimeThatIsAheadStaysSoAfterAReboot(t *testing.T) {
	for _, members := range sizes {
		w := running(t, members, 0)
		w.reboot(0)
		w.setWalls(day)
		w.run(time.Second)
		w.setWalls(0)
		w.run(time.Second)
		w.reboot(time.Hour)
		w.run(time.Second)
		w.want(day)
	}
}

func TestNoMinorityMovesTheTimeWhoeverIsUp(t *testing.T) {
	tier.Slow(t)
	for _, members := range []int{4, 7} {
		for wrong := 0; 2*wrong < members; wrong++ {
			for right := 0; wrong+right <= members; right++ {
				for _, by := range []time.Duration{30 * day, -time.Hour} {
					w := booting(t, members, 0)
					w.boot(wrong, by)
					w.confirm(w.members...)
					w.boot(right, 0)
					w.run(time.Minute)
					if w.wantNeverWrong(); 2*right > members {
						w.want(0)
					}
				}
			}
		}
	}
}

func TestAMemberWithAWrongClockRejoinsABareThreshold(t *testing.T) {
	for _, wrong := range []time.Duration{time.Hour, 400 * day, -400 * day} {
		w := running(t, 4, 0)
		w.members = w.members[:2]
		w.boot(1, wrong)
		w.run(time.Second)
		w.want(0)
	}
}

func TestAnOldLeadDoesNotOutvoteTheOthers(t *testing.T) {
	w := running(t, 4, 0)
	w.setWalls(-time.Hour)
	w.members[3].Clock = nettime.Resume(nettime.Saved{Lead: 2 * time.Hour}, w.now, time.Time{})
	w.run(nettime.MaxDoubt + 5*time.Second)
	w.want(0)
}

// The network's time is right, and the wall clock of a council of one has stepped back when its operator restores.
func TestARestoreDoesNotTakeTheTimeOfASlowWallClock(t *testing.T) {
	w := running(t, 1, 0)
	w.setWalls(-time.Hour)
	w.decided = w.now.Add(-90 * time.Minute)
	w.restart(w.members[0])
	w.run(10 * time.Minute)
	w.want(0)
	w.wantNeverWrong()
}

// This is a limit: every clock in the network hides the stop, so it looks like a shorter one. But the time goes on from no
// earlier than the last block, so a lease is honoured for no more running time than it had left. Setting the clocks ends it.
func TestAStopThatNoClockShowsProlongsALeaseOnlyByThatStop(t *testing.T) {
	const away = time.Hour
	for _, members := range sizes {
		w := running(t, members, 1)
		expires := w.now.Add(lease)
		clear(w.portals)
		w.reboot(away)
		w.setWalls(-away)
		w.run(lease + slack)
		w.want(-away)
		for _, m := range w.members {
			if m.At(w.now).Before(expires) {
				t.Error("the lease is still running")
			}
		}
		w.setWalls(0)
		w.furthestBehind = 0
		w.run(time.Minute)
		w.confirm(w.members...)
		w.run(time.Second)
		w.want(0)
		w.wantNeverWrong()
	}
}
