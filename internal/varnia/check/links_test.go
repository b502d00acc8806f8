package check

import (
	"fmt"
	"slices"
	"testing"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scenario"
)

func TestAFailedLinkExcusesOnlyTheMachineAtFault(t *testing.T) {
	for name, c := range map[string]struct {
		links    [][2]int
		from     int
		reported string
		violated []string
	}{
		"no failure":                 {nil, 5, "[]", []string{"P5"}},
		"the relay's machine":        {[][2]int{{1, 0}, {0, 1}, {2, 1}}, 5, "[machine 1 was cut off from machines [0 2] between 5.0 s and 15.0 s]", nil},
		"one link, to the portal":    {[][2]int{{0, 1}}, 5, "[machine 1 was cut off from machines [0] between 5.0 s and 15.0 s]", nil},
		"another machine":            {[][2]int{{1, 2}, {0, 2}}, 5, "[machine 2 was cut off from machines [0 1] between 5.0 s and 15.0 s]", []string{"P5"}},
		"only after it was replaced": {[][2]int{{1, 0}}, 20, "[machine 1 was cut off from machines [0] between 20.0 s and 30.0 s]", []string{"P5"}},
	} {
		s := newStory(t)
		s.Joined[slices.IndexFunc(s.Joined, func(e history.Joined) bool { return e.Who == relay(0) })].Machine = 1
		s.save(0, 9, s.registration(0, 6, 1))
		for _, link := range c.links {
			s.Add(history.LinkFailure{Machines: link, From: at(c.from), Until: at(c.from + 10)})
		}
		r := s.judge(t)
		if !slices.Equal(violatedIn(r), c.violated) || fmt.Sprint(r.LinkFailures) != c.reported {
			t.Errorf("%s: got\n%v", name, r)
		}
		if err := r.Write(t.TempDir()); err != nil {
			t.Error(err)
		}
	}
}

func TestALinkIsLaidToTheEndThatWasCutOnPurpose(t *testing.T) {
	s := newStory(t)
	s.Add(history.Fault{Kind: scenario.Partition, Machines: []int{1}, From: at(10), Until: at(100)})
	s.Add(history.Fault{Kind: scenario.Restart, Machines: []int{2}, From: at(20), Until: at(30)})
	s.Add(history.LinkFailure{Machines: [2]int{0, 1}, From: at(10), Until: at(100)})
	s.Add(history.LinkFailure{Machines: [2]int{1, 2}, From: at(10), Until: at(100)})
	s.Add(history.LinkFailure{Machines: [2]int{0, 2}, From: at(20), Until: at(30)})
	const want = "[machine 1 was cut off from machines [0 2] between 10.0 s and 100.0 s machine 2 was cut off from machines [0] between 20.0 s and 30.0 s]"
	if got := fmt.Sprint(s.judge(t).LinkFailures); got != want {
		t.Errorf("got %s", got)
	}
}

func TestAShortDeclaredFaultExcusesNoLongerFailure(t *testing.T) {
	s := newStory(t)
	s.Add(history.Fault{Kind: scenario.Partition, Machines: []int{1}, From: at(10), Until: at(20)})
	for _, peer := range []int{0, 1} {
		s.Add(history.LinkFailure{Machines: [2]int{peer, 2}, From: at(10), Until: at(28)})
	}
	const want = "[machine 2 was cut off from machines [0 1] between 10.0 s and 28.0 s]"
	if got := fmt.Sprint(s.judge(t).LinkFailures); got != want {
		t.Errorf("got %s", got)
	}
}

func TestOnlyAFaultThatSilencesAMachineExplainsItsLinks(t *testing.T) {
	for kind, explains := range map[scenario.Kind]bool{
		scenario.Partition: true, scenario.Pause: true, scenario.Restart: true,
		scenario.ClockSkew: false, scenario.DiskFull: false, scenario.Degrade: false, scenario.Throttle: false,
	} {
		s := newStory(t)
		s.Add(history.Fault{Kind: kind, Machines: []int{1}, From: at(100), Until: at(400)})
		s.Add(history.LinkFailure{Machines: [2]int{1, 2}, From: at(100), Until: at(400)})
		if blamed := s.judge(t).LinkFailures[0].Machine; (blamed == 1) != explains {
			t.Errorf("with %s on machine 1, the link was laid to machine %d", kind, blamed)
		}
		if s.voidBecause(t, "links") == explains {
			t.Errorf("%s: want void to be %t", kind, !explains)
		}
	}
}

// The story lasts 20 minutes.
func TestTooMuchLinkFailureVoidsARun(t *testing.T) {
	failed := func(machine, from, until int) history.Event {
		return history.LinkFailure{Machines: [2]int{0, machine}, From: at(from), Until: at(until)}
	}
	declared := func(machine, from, until int) history.Event {
		return history.Fault{Kind: scenario.Partition, Machines: []int{machine}, From: at(from), Until: at(until)}
	}
	for name, c := range map[string]struct {
		events []history.Event
		void   bool
	}{
		"a tenth":               {[]history.Event{failed(1, 100, 220)}, false},
		"more":                  {[]history.Event{failed(1, 100, 221)}, true},
		"two machines at once":  {[]history.Event{failed(1, 100, 200), failed(2, 100, 200)}, false},
		"two in turn":           {[]history.Event{failed(1, 100, 200), failed(2, 300, 400)}, true},
		"it was declared":       {[]history.Event{failed(1, 100, 400), declared(1, 101, 399)}, false},
		"only its start was":    {[]history.Event{failed(1, 100, 400), declared(1, 100, 200)}, true},
		"another machine's was": {[]history.Event{failed(1, 100, 400), declared(2, 100, 400)}, true},
		"most is after the end": {[]history.Event{failed(1, 1100, 1400)}, false},
	} {
		s := newStory(t)
		for _, e := range c.events {
			s.Add(e)
		}
		if s.voidBecause(t, "links") != c.void {
			t.Errorf("%s: want void to be %t", name, c.void)
		}
	}
}
