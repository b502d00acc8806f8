package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

const ms = time.Millisecond

// stalling returns the sleep of a process that runs for a time, is then stopped for a time, and so on.
func stalling(run, stall time.Duration) func(context.Context, time.Duration) bool {
	began := time.Now()
	return func(ctx context.Context, d time.Duration) bool {
		if into := (time.Since(began) + d) % (run + stall); into >= run {
			d += run + stall - into
		}
		return Sleep(ctx, d)
	}
}

func TestAMeterSeesShortStallsAndRegularOnes(t *testing.T) {
	for _, c := range []struct {
		stall, run time.Duration
		least      float64
	}{
		{0, time.Second, 0},
		{100 * ms, 10 * ms, 0.2},
		{200 * ms, 200 * ms, 0.35},
		{380 * ms, 20 * ms, 0.8},
		{950 * ms, 50 * ms, 0.9},
		{1450 * ms, 50 * ms, 0.9},
		{4 * time.Second, ms, 0.95},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var m Meter
			go m.measure(ctx, stalling(c.run, c.stall), func() (uint64, bool) { return 7, true })
			time.Sleep(time.Minute)
			s, most := m.Last(time.Minute), float64(c.stall)/float64(c.stall+c.run)
			if s.Share() < c.least || s.Share() > most+0.01 || s.Longest > c.stall || s.Starved() != (c.stall > 0) || s.Dropping() {
				t.Errorf("stalls of %v, %v apart: %+v", c.stall, c.run, s)
			}
		})
	}
}

func TestAStallCountsBeforeTheMeterHasWokenFromIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var m Meter
		go m.measure(ctx, stalling(time.Second, time.Hour), func() (uint64, bool) { return 0, true })
		began := Steady()
		time.Sleep(3 * time.Second)
		if s := m.Last(2 * time.Second); s.Share() < 0.9 {
			t.Errorf("in the stall: %+v", s)
		}
		if s := m.Between(began, began.Add(time.Second)); s.Lost != 0 {
			t.Errorf("before it: %+v", s)
		}
	})
}

func TestDropsAreAShortageOnlyBesideAStall(t *testing.T) {
	for name, c := range map[string]struct {
		stall         time.Duration
		each          uint64 // packets dropped between readings
		counted, want bool
	}{
		"starved, and dropping":          {380 * ms, 1, true, true},
		"starved, and it cannot tell":    {380 * ms, 0, false, true},
		"starved, and its kernel copes":  {380 * ms, 0, true, false},
		"sent bad packets, with no wait": {0, 1, true, false},
		"prompt, and it cannot tell":     {0, 0, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var m Meter
			var count uint64
			go m.measure(ctx, stalling(20*ms, c.stall), func() (uint64, bool) { count += c.each; return count, c.counted })
			time.Sleep(5 * time.Second)
			if s := m.Last(3 * time.Second); s.Dropping() != c.want || (s.Drops > 0) != (c.each > 0) {
				t.Errorf("%s: %+v", name, s)
			}
		})
	}
}

func TestAMeterForgetsWhatIsOld(t *testing.T) {
	var m Meter
	for at := range 3600 {
		from := started.Add(time.Duration(at) * time.Second)
		m.NoteStall(from, from.Add(100*ms))
	}
	if most := int(MeterMemory/time.Second) + 1; len(m.lapses) > most {
		t.Errorf("it keeps %d stalls", len(m.lapses))
	}
}

func TestOneMeterServesAProcessAndNoneASimulatedClock(t *testing.T) {
	one, doneOne := new(Host).OpenMeter()
	other, doneOther := new(Host).OpenMeter()
	synctest.Test(t, func(t *testing.T) {
		m, done := new(Host).OpenMeter()
		defer done()
		if m == one {
			t.Error("a simulated clock got the process's meter")
		}
	})
	doneOne()
	doneOne()
	if one != other || one.users != 1 {
		t.Errorf("it has %d users, of two that opened it and one that left", one.users)
	}
	doneOther()
}
