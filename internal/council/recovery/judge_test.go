package recovery

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

// evidenceOf has an original checkpoint on the chain from each witness that shows one for a member.
func evidenceOf(members, witnesses int, shows func(member, witness int) bool) evidence {
	r := recordtest.Roster(members, time.Now())
	r.Gateways, r.Portals = nil, nil
	e := evidence{end: 9, rosters: []*record.Roster{&r}}
	for w := range witnesses {
		r.Portals = append(r.Portals, record.Portal{Key: record.Key{byte(1 + w)}})
		for m, member := range r.Members {
			if shows(m, w) {
				e.testimonies = append(e.testimonies, testimony{source{witness: witness{portal: r.Portals[w]}}, member.ID, onChain, original, 0, 9})
			}
		}
	}
	return e
}

// Some honest members have told of a later block, and the quorum that saved it for each shows nothing. All else is sound.
func TestNothingThatWasToldIsProvedAway(t *testing.T) {
	for members := 1; members <= 7; members++ {
		for witnesses := 2; witnesses <= 6; witnesses++ {
			r := recordtest.Roster(members, time.Now())
			honest := int(r.Threshold) - (r.HonestAmong() - 1)
			for savers := range uint(1) << witnesses {
				if bits.OnesCount(savers) != QuorumOf(witnesses).Save {
					continue
				}
				e := evidenceOf(members, witnesses, func(m, w int) bool { return m >= honest || savers>>((w+m)%witnesses)&1 == 0 })
				if e.judge(true) == nil {
					t.Errorf("%d members and %d witnesses, of which %b saved it: whole", members, witnesses, savers)
				}
			}
			if err := evidenceOf(members, witnesses, func(_, w int) bool { return w < QuorumOf(witnesses).Restart }).judge(false); err != nil {
				t.Errorf("%d members, and as many of %d witnesses as a restart needs: %v", members, witnesses, err)
			}
		}
	}
}

func TestWhatAnOperatorCanVouchFor(t *testing.T) {
	more := func(p position, height int64) func(*evidence) {
		return func(e *evidence) { e.testimonies = append(e.testimonies, testimony{position: p, height: height}) }
	}
	onlyCopy := func(p provenance) func(*evidence) {
		return func(e *evidence) {
			e.testimonies = []testimony{{theCopy, e.rosters[0].Members[0].ID, onChain, p, 0, 9}}
		}
	}
	for name, c := range map[string]struct {
		change         func(*evidence)
		whole, vouched bool
	}{
		"all is sound":                 {func(*evidence) {}, true, true},
		"nothing is heard":             {func(e *evidence) { e.testimonies = nil }, false, false},
		"a later era":                  {func(e *evidence) { e.newestEra++ }, false, false},
		"a checkpoint past the end":    {more(offChain, 10), false, true},
		"a fork":                       {more(forked, 5), false, false},
		"a damaged checkpoint":         {func(e *evidence) { e.testimonies[0].position = nowhere }, false, false},
		"a witness that is a copy":     {func(e *evidence) { e.testimonies[0].provenance = doubtful }, false, false},
		"one that cannot show its age": {func(e *evidence) { e.testimonies[0].provenance = likely }, false, true},
		"only the log-copy":            {onlyCopy(original), false, true},
		"only a copy of that":          {onlyCopy(doubtful), false, false},
		"a later roster's own witnesses": {func(e *evidence) {
			e.rosters = append(e.rosters, evidenceOf(1, 5, func(int, int) bool { return false }).rosters[0])
		}, false, false},
	} {
		e := evidenceOf(1, 2, func(int, int) bool { return true })
		c.change(&e)
		if (e.judge(false) == nil) != c.whole || (e.judge(true) == nil) != c.vouched {
			t.Errorf("%s: %v; vouched for: %v", name, e.judge(false), e.judge(true))
		}
	}
}

// Bug 4001.
func TestASearchGoesOnPastFilesThatAreNotInPlace(t *testing.T) {
	for _, c := range []struct{ inPlace, want string }{
		{"111111", "[2 1 3]"},
		{"101111", "[2 1 0 3]"},
		{"000000", "[2 1 0 3 5 4]"},
	} {
		var files []*file
		for i := range c.inPlace {
			files = append(files, &file{name: control.LogFile{Height: uint64(100 * i)}, inPlace: c.inPlace[i] == '1'})
		}
		var order []int
		for _, wide := range []bool{false, true} {
			for f := range around(files, control.LogFile{Height: 250}, wide) {
				order = append(order, slices.Index(files, f))
			}
		}
		if fmt.Sprint(order) != c.want {
			t.Errorf("%s: it reads %v", c.inPlace, order)
		}
	}
}
