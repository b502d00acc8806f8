package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scenario"
)

const ms = time.Millisecond

func ahead(machine, second int, least, most time.Duration) history.Clock {
	return history.Clock{Machine: machine, At: at(second), Least: least, Most: most}
}

// A relay on machine 1 dies at 15 s by its own clock. A scanner saw a close 2 ms earlier by another.
func TestP8AllowsForMeasuredClocksAndNoMore(t *testing.T) {
	for name, c := range map[string]struct {
		scanner    int
		clocks     []history.Clock
		violations int
	}{
		"nothing was measured":      {0, nil, 1},
		"the relay's is ahead":      {0, []history.Clock{ahead(1, 10, 3*ms, 4*ms)}, 0},
		"it may be":                 {0, []history.Clock{ahead(1, 10, 1*ms, 2*ms)}, 0},
		"but not by enough":         {0, []history.Clock{ahead(1, 10, 0, 2*ms-1)}, 1},
		"it is behind":              {0, []history.Clock{ahead(1, 10, -9*ms, -8*ms)}, 1},
		"it was ahead long before":  {0, []history.Clock{ahead(1, 0, 8*ms, 9*ms), ahead(1, 10, 0, ms), ahead(1, 20, 0, ms)}, 1},
		"it drifts":                 {0, []history.Clock{ahead(1, 10, 0, ms), ahead(1, 20, 2*ms, 3*ms)}, 0},
		"another machine's is":      {0, []history.Clock{ahead(2, 10, 8*ms, 9*ms)}, 1},
		"the scanner's is behind":   {2, []history.Clock{ahead(2, 10, -4*ms, -3*ms)}, 0},
		"both are as far ahead":     {2, []history.Clock{ahead(1, 10, 8*ms, 9*ms), ahead(2, 10, 8*ms, 9*ms)}, 1},
		"they share a single clock": {1, []history.Clock{ahead(1, 10, -9*ms, 9*ms)}, 1},
	} {
		s := scannedStory(t)
		s.Joined[slices.IndexFunc(s.Joined, func(e history.Joined) bool { return e.Who == relay(1) })].Machine = 1
		s.fail(scenario.Restart, 15, 16, relay(1))
		s.Add(history.Scanned{Addr: address(relay(1)), Machine: c.scanner, Start: at(11), End: at(15).Add(-2 * ms), Closed: true})
		s.Clocks = c.clocks
		if p := s.judge(t).Promises["P8"]; p.Violations != c.violations {
			t.Errorf("%s: %d violations, want %d", name, p.Violations, c.violations)
		}
	}
}

// voidBecause reports whether the story is void for a reason that has the words.
func (s *story) voidBecause(t *testing.T, words string) bool {
	return slices.ContainsFunc(s.judge(t).Void, func(why string) bool { return strings.Contains(why, words) })
}

func TestClocksFarApartVoidARun(t *testing.T) {
	for clock, void := range map[history.Clock]bool{
		ahead(1, 10, 900*ms, 901*ms):     false,
		ahead(1, 10, -5000*ms, 1*ms):     true, // this would excuse five seconds
		ahead(1, 10, -1*ms, 300*ms):      true,
		ahead(1, 10, -100*ms, 100*ms):    false, // another continent
		ahead(1, 10, 1100*ms, 1101*ms):   true,
		ahead(1, 10, -1101*ms, -1100*ms): true,
	} {
		s := newStory(t)
		s.Add(clock)
		if s.voidBecause(t, "clock") != void {
			t.Errorf("%+v: want void to be %t", clock, void)
		}
	}
}

func TestAClockThatJumpsVoidsARun(t *testing.T) {
	s := newStory(t)
	s.Add(ahead(1, 5, -900*ms, -899*ms))
	s.Add(ahead(1, 10, 899*ms, 900*ms))
	if !s.voidBecause(t, "clock") {
		t.Error("the run counts, though 1.8 s would be excused between the two measurements")
	}
}

// A relay on machine 0 saves a record at 9 s. A lookup on machine 1 lacks it, and began 100 ms later by its own clock.
func TestP1AllowsForMeasuredClocksAndNoMore(t *testing.T) {
	for clock, violations := range map[history.Clock]int{
		ahead(1, 5, 298*ms, 300*ms):   0,
		ahead(1, 5, 97*ms, 99*ms):     1,
		ahead(1, 5, -300*ms, -298*ms): 1,
		ahead(2, 5, 298*ms, 300*ms):   1,
	} {
		s := newStory(t)
		s.Joined[slices.IndexFunc(s.Joined, func(e history.Joined) bool { return e.Who == client(0) })].Machine = 1
		s.save(0, 9, s.registration(0, 6, 1))
		e := s.lookup(0, 9, 0)
		e.Start, e.End = e.Start.Add(100*ms), e.End.Add(400*ms)
		s.Add(e)
		s.Add(clock)
		if p := s.judge(t).Promises["P1"]; p.Violations != violations {
			t.Errorf("%+v: %d violations, want %d", clock, p.Violations, violations)
		}
	}
}
