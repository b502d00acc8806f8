package nettime_test

import (
	"bytes"
	"testing"
	"time"

	"example.com/hopscotch/internal/council/nettime"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestSlowLinksDoNotPutTheTimeBack(t *testing.T) {
	for _, strayed := range []time.Duration{0, time.Minute, -time.Minute} {
		w := running(t, 4, 0)
		w.delay, w.past = 800*time.Millisecond, nil
		w.members[0].Clock = nettime.Resume(nettime.Saved{}, w.now, w.now.Add(strayed))
		w.run(5 * time.Minute)
		w.wantWithin(0, 10*time.Millisecond)
	}
}

func TestAMinorityOfWrongClocksStopsNothing(t *testing.T) {
	tier.Slow(t)
	for members, wrong := range map[int]int{4: 1, 7: 3} {
		for _, by := range []time.Duration{time.Minute, 30 * day, -30 * day} {
			for up := members; up > members/2; up-- {
				w := running(t, members, 2)
				w.members, w.past = w.members[:up], nil
				for _, m := range w.members[:wrong] {
					m.wrong = by
					w.confirm(m)
				}
				w.run(time.Minute)
				w.want(0)
				if w.wantNeverWrong(); w.withheld > 3*wrong { // Each waits once to hear the others.
					t.Errorf("with %d of %d up, members gave no time in %d steps", up, members, w.withheld)
				}
			}
		}
	}
}

// With a bare majority up, each member's wall clock is as good as the others'.
func TestWallClocksThatDifferALittleCauseNoDoubt(t *testing.T) {
	w := running(t, 4, 0)
	w.roster.Params.Lease = 10 * time.Minute
	w.members, w.past = w.members[:3], nil
	w.members[0].wrong, w.members[1].wrong = 10*time.Second, -10*time.Second
	w.run(time.Second)
	w.withheld = 0
	if w.run(30 * time.Minute); w.withheld > 0 {
		t.Errorf("members gave no time in %d steps", w.withheld)
	}
	w.wantWithin(w.ahead(w.members[2]), 2*nettime.Tolerance)
}

func TestUnpausedMembersVouchForTheTime(t *testing.T) {
	for _, pause := range []time.Duration{time.Minute, 30 * day} {
		w := running(t, 7, 0)
		w.hide(4, pause)
		w.run(time.Second)
		w.want(0)
	}
}

// withLiars leaves the honest members of a running council, whose time is an hour ahead of their wall clocks.
func withLiars(t *testing.T, members, honest int) *world {
	w := running(t, members, 0)
	w.members, w.delay, w.past, w.ticks = w.members[:honest], 0, nil, -1
	w.setWalls(-time.Hour)
	return w
}

// It hears nobody but the two liars, who stay just beside it.
func TestLiarsDoNotMoveTheTime(t *testing.T) {
	for _, lie := range []time.Duration{time.Second, -time.Second, time.Hour} {
		w := withLiars(t, 7, 1)
		w.setWalls(0)
		w.roster.Params.Lease = time.Hour
		w.lies = func(int) []nettime.Heard {
			liar := w.said(w.members[0])
			liar.Wall, liar.Time, liar.Confirmed = liar.Time.Add(lie), liar.Time.Add(lie), true
			return []nettime.Heard{liar, liar}
		}
		w.run(100 * time.Second)
		w.wantWithin(0, time.Millisecond)
	}
}

func (w *world) wantUnmoved() {
	w.t.Helper()
	if w.run(10 * time.Minute); w.furthestAhead > nettime.Tolerance || w.withheld > 0 {
		w.t.Errorf("in ten minutes the time has gained %v, and none was given in %d steps", w.furthestAhead, w.withheld)
	}
}

// One member of four is down. A liar answers slowly and shows an early wall clock, and then the right one, as if that had stepped forward.
func TestOneLiarDoesNotMoveTheTimeByTheLead(t *testing.T) {
	w := withLiars(t, 4, 2)
	w.lies = func(hearer int) []nettime.Heard {
		liar := w.said(w.members[hearer])
		if w.ticks%60 == 0 {
			liar.Wall, liar.Asked = liar.Wall.Add(-4*time.Second), w.now.Add(-3*time.Second)
		}
		return []nettime.Heard{liar}
	}
	w.wantUnmoved()
}

// One honest member's wall clock is further behind than the others'. A liar moves the early end of their span, and repeats that member's time.
func TestALiarAndASlowWallClockDoNotMoveTheTime(t *testing.T) {
	for _, by := range []time.Duration{0, 3 * time.Second, time.Minute} {
		w := withLiars(t, 4, 3)
		w.members[2].wrong -= by
		w.lies = func(hearer int) []nettime.Heard {
			liar := w.said(w.members[2])
			if liar.Wall = w.now.Add(-time.Hour); w.ticks%60 == 0 && hearer == 2 {
				liar.Wall, liar.Asked = liar.Wall.Add(-4*time.Second), w.now.Add(-3*time.Second)
			}
			return []nettime.Heard{liar}
		}
		w.wantUnmoved()
	}
}

// In a council of seven, two liars and two slow wall clocks are a majority. The liars side with those and the other three by turns.
func TestTwoLiarsAndTwoSlowWallClocksDoNotMoveTheTime(t *testing.T) {
	w := withLiars(t, 7, 5)
	w.members[3].wrong -= time.Minute
	w.members[4].wrong -= time.Minute
	w.lies = func(hearer int) []nettime.Heard {
		liar := w.said(w.members[hearer])
		if liar.Wall = w.now.Add(-time.Hour); w.ticks%400 == 0 {
			liar.Wall = liar.Wall.Add(-time.Minute)
		}
		return []nettime.Heard{liar, liar}
	}
	w.wantUnmoved()
}

func FuzzNote(f *testing.F) {
	f.Add(wire.Marshal(&nettime.Note{}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if n := new(nettime.Note); wire.Unmarshal(data, n) == nil && !bytes.Equal(wire.Marshal(n), data) {
			t.Error("a note has two encodings")
		}
	})
}
