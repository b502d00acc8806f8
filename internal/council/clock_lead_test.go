package council

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/proto/record"
)

// The network's time is ahead of the wall clocks, and one honest member's is further behind than the others'.
// A liar moves the early end of their span as in bug 113, and repeats that member's time.
func TestALiarAndASlowWallClockCannotMoveTheTime(t *testing.T) {
	for _, by := range []time.Duration{0, 3 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			roster := &record.Roster{Params: record.Params{Lease: 20 * time.Second}, Members: make([]record.Member, 4), Threshold: 3}
			wrong, slower := -time.Hour, -time.Hour-by
			clocks := append(clocksOffBy(2, &wrong), clocksOffBy(1, &slower)...)
			for tick := range 6000 {
				time.Sleep(clockInterval)
				for i, c := range clocks {
					now := time.Now()
					liar := timedReading{clocks[2].read(), now, now}
					if liar.Wall = now.Add(wrong); tick%60 == 0 && i == 2 {
						liar.Wall, liar.after = liar.Wall.Add(-4*time.Second), now.Add(-3*time.Second)
					}
					others := []timedReading{liar}
					for _, other := range slices.Delete(slices.Clone(clocks), i, i+1) {
						others = append(others, timedReading{other.read(), now, now})
					}
					c.adjust(others, roster, time.Time{})
				}
			}
			if ahead := time.Until(clocks[0].Now()); ahead > clockTolerance {
				t.Errorf("with one wall clock %v slow, the time has gained %v in ten minutes", by, ahead)
			}
		})
	}
}

// The network's time is right, and the wall clock of a council of one has stepped back when its operator restores.
func TestARestoreIgnoresASlowWallClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		roster := &record.Roster{Params: record.Params{Lease: 20 * time.Second}, Members: make([]record.Member, 1), Threshold: 1, Era: 1}
		wrong, backedUp := -time.Hour, time.Now().Add(-90*time.Minute)
		c := clocksOffBy(1, &wrong)[0]
		c.restoring(roster)
		for range 6000 {
			time.Sleep(clockInterval)
			c.adjust(nil, roster, backedUp)
			if given := c.confirmed(); !given.IsZero() && time.Since(given) > roster.Params.Slack() {
				t.Fatalf("the time was right, and is now %v behind, so leases outlive their end by that much", time.Since(given))
			}
		}
	})
}

// In a council of seven, two liars and two slow wall clocks are a majority. The liars side with those and the other three by turns.
func TestTwoLiarsAndTwoSlowWallClocksCannotMoveTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		roster := &record.Roster{Params: record.Params{Lease: 20 * time.Second}, Members: make([]record.Member, 7), Threshold: 5}
		wrong, slower := -time.Hour, -time.Hour-time.Minute
		clocks := append(clocksOffBy(3, &wrong), clocksOffBy(2, &slower)...)
		for tick := range 6000 {
			time.Sleep(clockInterval)
			for i, c := range clocks {
				now := time.Now()
				liar := timedReading{c.read(), now, now}
				if liar.Wall = now.Add(wrong); tick%400 == 0 {
					liar.Wall = now.Add(slower)
				}
				others := []timedReading{liar, liar}
				for _, other := range slices.Delete(slices.Clone(clocks), i, i+1) {
					others = append(others, timedReading{other.read(), now, now})
				}
				c.adjust(others, roster, time.Time{})
			}
		}
		if ahead := time.Until(clocks[0].Now()); ahead > clockTolerance {
			t.Errorf("the time has gained %v in ten minutes", ahead)
		}
	})
}
