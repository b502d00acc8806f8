package check

import (
	"testing"
	"time"
)

// The lease ends at 600 s. No lookup that is logged after that passes: it is a violation, or the run is void.
func TestAStallIsToldFromAnExpiredEntry(t *testing.T) {
	for name, c := range map[string]struct {
		judged, end, stalled int
		violated, void       bool
	}{
		"stalled, but logged in time":     {judged: 595, end: 599, stalled: 4},
		"stalled past the end":            {judged: 599, end: 603, stalled: 4, void: true},
		"the client waited":               {judged: 599, end: 603, violated: true},
		"it waited for longer than that":  {judged: 599, end: 603, stalled: 2, violated: true},
		"it judged an expired entry live": {judged: 601, end: 603, stalled: 4, violated: true},
	} {
		s := newStory(t)
		e := s.lookup(0, 590, 0)
		e.Judged, e.End, e.Stalled = at(c.judged), at(c.end), time.Duration(c.stalled)*time.Second
		s.Add(e)
		if r := s.judge(t); (r.Promises["P2"].Violations > 0) != c.violated || (len(r.Void) > 0) != c.void || (r.Err() != nil) != (c.violated || c.void) {
			t.Errorf("%s: got\n%v%q", name, r, r.Void)
		}
	}
}
