package check

import (
	"slices"
	"testing"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scenario"
)

func TestASuccessorNeedsARecentSilence(t *testing.T) {
	for name, c := range map[string]struct {
		before   func(*story)
		violated []string
	}{
		"it is silent":         {func(s *story) { s.fail(scenario.Pause, 10, 400, relay(0)) }, nil},
		"it has just returned": {func(s *story) { s.fail(scenario.Pause, 10, 150, relay(0)) }, nil},
		"it returned long ago": {func(s *story) { s.fail(scenario.Pause, 10, 20, relay(0)) }, []string{"P5"}},
		"and its successor was held up": {func(s *story) {
			s.fail(scenario.Pause, 10, 20, relay(0))
			s.fail(scenario.Pause, 15, 199, relay(6))
		}, nil},
		"it is only flooded":       {func(s *story) { s.fail(scenario.JunkFlood, 10, 400, relay(0)) }, []string{"P5"}},
		"its portal is failing":    {func(s *story) { s.fail(scenario.Pause, 10, 400, portal) }, []string{recovery}},
		"a portal failed long ago": {func(s *story) { s.fail(scenario.Pause, 10, 20, portal) }, []string{"P5"}},
		"the last one failed only while in reserve": {func(s *story) {
			s.fail(scenario.Pause, 10, 400, relay(0))
			s.fail(scenario.Pause, 10, 20, relay(7))
			s.save(0, 100, s.registration(0, 7, 2))
			s.fail(scenario.Pause, 190, 195, gateway)
		}, []string{"P5"}},
	} {
		s := newStory(t)
		s.Add(history.Joined{At: genesis, Who: member{Role: scenario.Council}})
		c.before(s)
		s.save(0, 200, s.registration(0, 6, 1))
		if r := s.judge(t); !slices.Equal(violatedIn(r), c.violated) {
			t.Errorf("%s: want %v violated, got\n%v", name, c.violated, r)
		}
	}
}
