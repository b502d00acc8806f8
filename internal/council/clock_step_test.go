package council

import (
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
)

// clocksOffBy returns members that have the time, and whose wall clocks are all wrong by *wrong.
func clocksOffBy(members int, wrong *time.Duration) (clocks []*clock) {
	for range members {
		h := &host.Host{NowFunc: func() time.Time { return time.Now().Add(*wrong) }}
		c := &clock{Clock: h.NewClock(), host: h}
		c.Set(time.Now())
		clocks = append(clocks, c)
	}
	return clocks
}

// tell checks that each member gives a time that is ahead of the true one by about that much.
func tell(t *testing.T, clocks []*clock, ahead time.Duration) {
	t.Helper()
	for i, c := range clocks {
		if off := time.Until(c.confirmed()); (off - ahead).Abs() > 2*time.Second {
			t.Fatalf("member %d of %d is %v ahead, want %v", i, len(clocks), off, ahead)
		}
	}
}

func TestAPausedCouncilGivesNoOldTime(t *testing.T) {
	for _, members := range []int{1, 4, 7} {
		// The wall clocks may also have been behind for a while.
		for _, wrong := range []time.Duration{0, -time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				clocks := clocksOffBy(members, &wrong)
				keepInStep(clocks, members, clockInterval, time.Second)
				for _, c := range clocks {
					c.Shift(-5 * time.Minute)
				}
				keepInStep(clocks, members, clockInterval, time.Second)
				for _, c := range clocks {
					if !c.confirmed().IsZero() {
						t.Fatalf("a member of %d gives a time that is %v old", members, time.Since(c.confirmed()))
					}
				}
				keepInStep(clocks, members, clockInterval, shortDoubt+time.Second)
				tell(t, clocks, 0)
			})
		}
	}
}

func TestWallClocksThatAreMendedInTimeMoveNothing(t *testing.T) {
	for by, lasts := range map[time.Duration]time.Duration{
		10 * time.Minute: 25 * time.Second, -3 * time.Minute: time.Minute, 1000 * time.Hour: 100 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			wrong := by
			clocks := clocksOffBy(4, &wrong)
			keepInStep(clocks, 4, clockInterval, lasts)
			wrong = 0
			keepInStep(clocks, 4, clockInterval, 3*time.Second)
			tell(t, clocks, 0)
		})
	}
}

func TestUnpausedMembersVouchForTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clocks []*clock
		for i := range 7 {
			wrong := new(time.Duration)
			if clocks = append(clocks, clocksOffBy(1, wrong)...); i < 4 { // Their wall clocks are never stepped.
				*wrong = -time.Minute
				clocks[i].Shift(-time.Minute)
			}
		}
		keepInStep(clocks, 7, clockInterval, time.Second)
		tell(t, clocks, 0)
	})
}

// A council of one reboots after an hour.
func TestAStartWithAWrongClockGivesNoWrongTime(t *testing.T) {
	roster := &record.Roster{Params: record.Params{Lease: 20 * time.Second}, Members: make([]record.Member, 1), Threshold: 1}
	run := func(c *clock, decided time.Time, d time.Duration) {
		for range d / clockInterval {
			time.Sleep(clockInterval)
			c.adjust(nil, roster, decided)
		}
	}
	for _, wrong := range []time.Duration{-2 * time.Hour, 1000 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			h := &host.Host{NowFunc: func() time.Time { return time.Now().Add(wrong) }}
			c, neverMended, decided := &clock{Clock: h.NewClock(), host: h}, clockOffBy(wrong), time.Now().Add(-time.Hour)
			if run(c, decided, longDoubt/2); c.IsSet() {
				t.Fatalf("it took a time that is %v out", time.Until(c.Now()))
			}
			wrong = 0
			run(c, decided, time.Second)
			tell(t, []*clock{c}, 0)
			if run(neverMended, decided, longDoubt+time.Second); neverMended.confirmed().Before(decided.Add(longDoubt)) {
				t.Error("it waits for ever, or has lost the time that it waited")
			}
		})
	}
	synctest.Test(t, func(t *testing.T) { // The network's time has been a day ahead.
		c := clockOffBy(0)
		c.lead.Store(int64(24 * time.Hour))
		run(c, time.Now().Add(23*time.Hour), time.Second)
		tell(t, []*clock{c}, 24*time.Hour)
	})
}

func TestTheLeadSurvivesARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, wrong := filepath.Join(t.TempDir(), "time"), -time.Hour
		clocks := clocksOffBy(1, &wrong)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go clocks[0].keepSaved(ctx, path)
		keepInStep(clocks, 1, clockInterval, time.Second)
		synctest.Wait()
		restarted := clockOffBy(wrong)
		if restarted.load(path); (time.Duration(restarted.lead.Load()) - time.Hour).Abs() > time.Second {
			t.Errorf("the lead is %v", time.Duration(restarted.lead.Load()))
		}
	})
}

func TestAnOldLeadDoesNotOutvoteTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wrong := -time.Hour
		clocks := append(clocksOffBy(3, &wrong), clockOffBy(wrong))
		clocks[3].lead.Store(int64(2 * time.Hour))
		keepInStep(clocks, 4, clockInterval, shortDoubt+5*time.Second)
		tell(t, clocks, 0)
	})
}

// The network's time is ahead of the wall clocks, and one member of four is down. A liar answers slowly and
// shows an early wall clock, and then the right one, as if that had stepped forward.
func TestOneLiarCannotMoveTheTimeByTheLead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		roster := &record.Roster{Params: record.Params{Lease: 20 * time.Second}, Members: make([]record.Member, 4), Threshold: 3}
		wrong := -time.Hour
		clocks, silent := clocksOffBy(2, &wrong), 0
		for tick := range 6000 {
			time.Sleep(clockInterval)
			for i, c := range clocks {
				now := time.Now()
				liar := timedReading{c.read(), now, now}
				if tick%60 == 0 {
					liar.Wall, liar.after = liar.Wall.Add(-4*time.Second), now.Add(-3*time.Second)
				}
				c.adjust([]timedReading{{clocks[1-i].read(), now, now}, liar}, roster, time.Time{})
			}
			if clocks[0].confirmed().IsZero() {
				silent++
			}
		}
		if ahead := time.Until(clocks[0].Now()); ahead > clockTolerance || silent > 0 {
			t.Errorf("in ten minutes the time has gained %v, and none was given for %v", ahead, time.Duration(silent)*clockInterval)
		}
	})
}
