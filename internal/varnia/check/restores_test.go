package check

import (
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/report"
	"example.com/hopscotch/internal/varnia/scenario"
)

func violatedIn(r *report.Report) []string {
	return slices.DeleteFunc(sortedKeys(r.Promises), func(p string) bool { return r.Promises[p].Violations == 0 })
}

// loseDisks is loseMembersDisks, with a gateway's too, so that blocks may be lost.
func (s *story) loseDisks(kinds ...scenario.Kind) {
	gateway := member{Role: scenario.Gateway, Index: 9}
	s.Add(history.Joined{At: genesis, Who: gateway})
	s.Add(history.Fault{Kind: scenario.RestartEmpty, Who: []member{gateway}, From: at(200), Until: at(201)})
	s.loseMembersDisks(kinds...)
}

// loseMembersDisks has a council of as many members as kinds lose its disks at 200 s. Old ones are from 100 s.
func (s *story) loseMembersDisks(kinds ...scenario.Kind) {
	for i, kind := range kinds {
		m := member{Role: scenario.Council, Index: i}
		s.Add(history.Joined{At: genesis, Who: m})
		s.Add(history.Fault{Kind: kind, Who: []member{m}, From: at(200), Until: at(205), Offset: 100 * time.Second})
	}
}

// redeem gives a newcomer a home.
func (s *story) redeem(second, home int) history.Key {
	v := record.Voucher{Key: seed("newcomer").Signer().Key()}
	v.Signatures = []record.Vote{{Member: 1, Signature: seed("council").Signer().Sign(v.Statement(s.network))}}
	s.Add(history.Redeemed{
		Start: at(second), End: at(second), Identity: history.KeyOf(v.Key[:]), Voucher: s.Intern(wire.Marshal(&v)),
		Home: uint64(home), Secret: s.Intern(new(seed(home))[:]),
	})
	return history.KeyOf(v.Key[:])
}

func TestARestoreExcusesOnlyWhatCameAfterTheCopy(t *testing.T) {
	const old, empty, same = scenario.RestartOld, scenario.RestartEmpty, scenario.Restart
	for name, c := range map[string]struct {
		disks           []scenario.Kind
		issued, unknown int
		excused         bool
	}{
		"one copy":                 {[]scenario.Kind{empty, old, empty}, 150, 300, true},
		"all have copies":          {[]scenario.Kind{old, old, old}, 150, 300, true},
		"one kept its disk":        {[]scenario.Kind{empty, old, same}, 150, 300, false},
		"issued before the copy":   {[]scenario.Kind{empty, old, empty}, 95, 300, false},
		"issued after the restore": {[]scenario.Kind{empty, old, empty}, 206, 300, false},
		"lost before the restore":  {[]scenario.Kind{empty, old, empty}, 150, 190, false},
	} {
		s := newStory(t)
		s.loseDisks(c.disks...)
		s.Add(history.Redeemed{End: at(c.unknown), Identity: s.redeem(c.issued, 0), Unknown: true})
		r := s.judge(t)
		if p := r.Promises[identities]; (p.Apart == 1) != c.excused || (r.Err() == nil) != c.excused {
			t.Errorf("%s: %+v, %v", name, p, r.Err())
		}
	}
}

func TestAMemberThatWasDownKeepsWhatItKnew(t *testing.T) {
	for name, c := range map[string]struct {
		kind             scenario.Kind
		from, to, issued int
		excused          bool
	}{
		"issued while it was down":             {scenario.Restart, 140, 210, 150, true},
		"issued after the copy, but it was up": {scenario.Restart, 140, 210, 130, false},
		"issued when the others were back":     {scenario.Restart, 140, 210, 206, false},
		"it was back before the loss":          {scenario.Restart, 140, 190, 150, false},
		"it was only paused":                   {scenario.Pause, 140, 210, 150, false},
		"its disk is older than the copy":      {scenario.Restart, 50, 210, 95, false},
	} {
		s := newStory(t)
		s.loseDisks(scenario.RestartOld, scenario.RestartOld, scenario.RestartOld)
		down := member{Role: scenario.Council, Index: 3}
		s.Add(history.Joined{At: genesis, Who: down})
		s.Add(history.Fault{Kind: c.kind, Who: []member{down}, From: at(c.from), Until: at(c.to)})
		s.Add(history.Redeemed{End: at(300), Identity: s.redeem(c.issued, 0), Unknown: true})
		r := s.judge(t)
		if p := r.Promises[identities]; (p.Apart == 1) != c.excused || (r.Err() == nil) != c.excused {
			t.Errorf("%s: %+v, %v", name, p, r.Err())
		}
	}
}

func TestPromisesHoldThroughARestore(t *testing.T) {
	succeed := func(s *story, second int) {
		s.fail(scenario.Kill, 5, 5000, relay(0))
		s.save(0, second, s.registration(0, 6, 1))
		s.Add(s.lookup(0, 700))
	}
	for name, c := range map[string]struct {
		spoil    func(*story)
		violated []string
	}{
		"a voucher buys two homes":              {func(s *story) { s.redeem(150, 0); s.redeem(250, 1) }, []string{"P5"}},
		"a seat from after the copy is lost":    {func(s *story) { succeed(s, 150) }, nil},
		"a seat from before the copy is lost":   {func(s *story) { succeed(s, 50) }, []string{recovery}},
		"a seat from after the restore is lost": {func(s *story) { succeed(s, 250) }, []string{recovery}},
		"a home's number is used again": {func(s *story) {
			s.redeem(250, 0)
			s.Redeemed[0].Secret = s.Intern([]byte("another"))
		}, []string{"P5"}},
		"a second directory, by which nothing is found": {func(s *story) {
			h := s.table.Header()
			h.Beacon[0]++
			h.Signatures = []record.Vote{{Member: 1, Signature: seed("council").Signer().Sign(h.Statement(s.network))}}
			e := s.lookup(0, 250)
			e.Header, e.Complete, e.Retry = s.Intern(wire.Marshal(&h)), false, time.Second
			s.Add(e)
		}, []string{"P2"}},
	} {
		s := newStory(t)
		s.loseDisks(scenario.RestartOld, scenario.RestartEmpty)
		c.spoil(s)
		if r := s.judge(t); !slices.Equal(violatedIn(r), c.violated) {
			t.Errorf("%s: want %v violated, got\n%v", name, c.violated, r)
		}
	}
}

// Bug 4439.
func TestARestoreExcusesNothingForOneWitnessOfFour(t *testing.T) {
	for lost, excused := range map[int]bool{1: false, 2: true} {
		s := newStory(t)
		for i := range 4 {
			portal := member{Role: scenario.Portal, Index: 9 + i}
			s.Add(history.Joined{At: genesis, Who: portal})
			if i < lost {
				s.Add(history.Fault{Kind: scenario.RestartEmpty, Who: []member{portal}, From: at(170), Until: at(175)})
			}
		}
		s.loseMembersDisks(scenario.RestartEmpty, scenario.RestartOld, scenario.RestartEmpty)
		s.Add(history.Redeemed{End: at(300), Identity: s.redeem(150, 0), Unknown: true})
		if p := s.judge(t).Promises[identities]; (p.Apart == 1) != excused || (p.Violations == 0) != excused {
			t.Errorf("after %d have lost their disks: %+v", lost, p)
		}
	}
}

func TestARestoreExcusesNothingWhileTheWitnessesHaveTheirDisks(t *testing.T) {
	for kind, excused := range map[scenario.Kind]bool{scenario.Restart: false, scenario.RestartEmpty: true, scenario.Kill: true} {
		s, portal := newStory(t), member{Role: scenario.Portal, Index: 9}
		s.Add(history.Joined{At: genesis, Who: portal})
		s.Add(history.Fault{Kind: kind, Who: []member{portal}, From: at(170), Until: at(175)})
		s.loseMembersDisks(scenario.RestartEmpty, scenario.RestartOld, scenario.RestartEmpty)
		s.Add(history.Redeemed{End: at(300), Identity: s.redeem(150, 0), Unknown: true})
		if p := s.judge(t).Promises[identities]; (p.Apart == 1) != excused || (p.Violations == 0) != excused {
			t.Errorf("after a portal's %s: %+v", kind, p)
		}
	}
}
