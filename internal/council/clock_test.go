package council

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
)

// keepInStep runs the clocks of those members who are up. Each hears what the others
// read one delay earlier, and knows only that this was within the round trip.
func keepInStep(clocks []*clock, members int, delay, period time.Duration) {
	roster := &record.Roster{Params: record.Params{Lease: 20 * time.Second}, Members: make([]record.Member, members), Threshold: record.Threshold(members)}
	var past [][]reading
	for range period / clockInterval {
		time.Sleep(clockInterval)
		var now []reading
		for _, c := range clocks {
			now = append(now, c.read())
		}
		past = append(past, now)
		heard := len(past) - 1 - int(delay/clockInterval)
		if heard < 0 {
			continue
		}
		for i, c := range clocks {
			var others []timedReading
			for j, r := range past[heard] {
				if j != i {
					others = append(others, timedReading{r, time.Now().Add(-2 * delay), time.Now()})
				}
			}
			c.adjust(others, roster, time.Time{})
		}
	}
}

func TestSlowLinksDoNotPutTheTimeBack(t *testing.T) {
	for name, wrong := range map[string]time.Duration{"all are right": 0, "one is ahead": time.Minute, "one is behind": -time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			var clocks []*clock
			for range 4 {
				c := clockOffBy(0)
				c.Set(time.Now())
				clocks = append(clocks, c)
			}
			clocks[0].Set(time.Now().Add(wrong))
			keepInStep(clocks, 4, 800*time.Millisecond, 5*time.Minute)
			for i, c := range clocks {
				if off := time.Until(c.Now()); off.Abs() > 10*time.Millisecond {
					t.Errorf("%s: member %d is %v out", name, i, off)
				}
			}
		})
	}
}

// clockOffBy returns the clock of a member that has just started.
func clockOffBy(wrong time.Duration) *clock {
	h := &host.Host{NowFunc: func() time.Time { return time.Now().Add(wrong) }}
	return &clock{Clock: h.NewClock(), host: h}
}

func TestNoMinorityMovesTheTimeWhoeverIsUp(t *testing.T) {
	for _, members := range []int{4, 7} {
		for wrong := 0; 2*wrong < members; wrong++ {
			for right := 0; wrong+right <= members; right++ {
				for _, by := range []time.Duration{30 * 24 * time.Hour, -time.Hour} {
					synctest.Test(t, func(t *testing.T) { checkRestart(t, members, wrong, right, by) })
				}
			}
		}
	}
}

// checkRestart starts some members with wrong wall clocks and some with right ones.
// None may take a wrong time, and all must have the time if the right are a majority.
func checkRestart(t *testing.T, members, wrong, right int, by time.Duration) {
	var clocks []*clock
	for range wrong {
		clocks = append(clocks, clockOffBy(by))
	}
	for range right {
		clocks = append(clocks, clockOffBy(0))
	}
	keepInStep(clocks, members, clockInterval, time.Minute)
	for i, c := range clocks {
		if off := time.Until(c.Now()); c.IsSet() && off.Abs() > clockTolerance {
			t.Errorf("%d wrong and %d right of %d: member %d is %v out", wrong, right, members, i, off)
		}
		if !c.IsSet() && 2*right > members {
			t.Errorf("%d wrong and %d right of %d: member %d has no time", wrong, right, members, i)
		}
	}
}

func TestAMemberWithAWrongClockRejoinsABareThreshold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clocks := []*clock{clockOffBy(time.Hour), clockOffBy(0), clockOffBy(0)}
		clocks[1].Set(time.Now())
		clocks[2].Set(time.Now())
		keepInStep(clocks, 4, clockInterval, time.Second)
		if off := time.Until(clocks[0].Now()); !clocks[0].IsSet() || off.Abs() > clockTolerance {
			t.Errorf("set: %v, and %v out", clocks[0].IsSet(), off)
		}
	})
}

func TestLiarsDoNotMoveTheTime(t *testing.T) {
	for _, lie := range []time.Duration{time.Second, -time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			roster := &record.Roster{Params: record.Params{Lease: time.Hour}, Members: make([]record.Member, 7), Threshold: 5}
			c := clockOffBy(0)
			c.Set(time.Now())
			for range 1000 { // it hears nobody but the two liars, who stay just beside it
				time.Sleep(clockInterval)
				told := timedReading{reading{Wall: c.Now().Add(lie), Network: c.Now().Add(lie)}, time.Now(), time.Now()}
				c.adjust([]timedReading{told, told}, roster, time.Time{})
			}
			if off := time.Until(c.Now()); off.Abs() > time.Millisecond {
				t.Errorf("a lie of %v moved it by %v", lie, off)
			}
		})
	}
}

// A member may be paused at any point of a step. Reading the wall clock stands for those points.
func TestAPauseWithinAStepDoesNotMoveTheTime(t *testing.T) {
	for pauseAt := range 4 {
		synctest.Test(t, func(t *testing.T) {
			reads := -100
			h := &host.Host{NowFunc: func() time.Time {
				if reads++; reads == pauseAt {
					time.Sleep(5 * time.Second)
				}
				return time.Now()
			}}
			c := &clock{Clock: h.NewClock(), host: h}
			c.Set(time.Now())
			other := timedReading{reading{Wall: time.Now(), Network: time.Now()}, time.Now(), time.Now()}
			roster := &record.Roster{Params: record.Params{Lease: 20 * time.Second}, Members: make([]record.Member, 4), Threshold: 3}
			reads = -1
			c.adjust([]timedReading{other, other, other}, roster, time.Time{})
			if off := time.Until(c.Now()); off.Abs() > 10*time.Millisecond {
				t.Errorf("paused at read %d, it is %v out", pauseAt, off)
			}
		})
	}
}

// A paused virtual machine's steady clock stands still, and its wall clock is stepped afterwards.
// So its member is left behind the wall clocks, by the length of the pause.
func TestTheTimeCatchesUpAfterMachinesWerePaused(t *testing.T) {
	const members, pause = 7, 10 * time.Second
	for paused := 1; paused <= members; paused++ {
		synctest.Test(t, func(t *testing.T) {
			var clocks []*clock
			for i := range members {
				clocks = append(clocks, clockOffBy(0))
				if clocks[i].Set(time.Now()); i < paused {
					clocks[i].Shift(-pause)
				}
			}
			allowed := time.Second
			if 2*paused > members {
				allowed += pause
			}
			keepInStep(clocks, members, clockInterval, allowed)
			for i, c := range clocks {
				if off := time.Until(c.Now()); off.Abs() > clockTolerance {
					t.Errorf("with %d paused, member %d is %v out after %v", paused, i, off, allowed)
				}
			}
		})
	}
}
