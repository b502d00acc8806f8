package record_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

func TestOnlyALoneMembersRestoreReplacesRosters(t *testing.T) {
	type steps []func(*record.Roster)
	amend := func(r *record.Roster) { r.Params.ClientEffort++ }
	other := func(r *record.Roster) { r.Params.NodeEffort++ }
	restore := func(origin byte) func(*record.Roster) {
		return func(r *record.Roster) { r.Era, r.Origin = r.Era+1, record.Hash{origin} }
	}
	council := func(ids ...uint16) func(*record.Roster) {
		return func(r *record.Roster) {
			r.Members, r.Threshold = nil, record.Threshold(len(ids))
			for _, id := range ids {
				r.Members = append(r.Members, recordtest.Member(id))
			}
		}
	}
	genesis := time.Now()
	history := func(all steps) *record.Network {
		c := recordtest.New(recordtest.Roster(1, genesis))
		for _, step := range all {
			next := *c.Roster()
			next.Version++
			step(&next)
			next.Signatures = c.Votes(next.Statement(c.ID()))
			if err := c.Extend(next); err != nil {
				t.Fatal(err)
			}
		}
		return c.Network
	}
	for _, c := range []struct {
		name       string
		ours, live steps
		taken      bool
	}{
		{"a lost amendment", steps{amend}, steps{restore(1)}, true},
		{"three of them", steps{amend, amend, amend}, steps{restore(1), other}, true},
		{"a lost restore", steps{restore(1), amend}, steps{restore(2)}, true},
		{"a member that is behind", steps{restore(1), amend}, steps{restore(1)}, false},
		{"a rival without a restore", steps{amend}, steps{other, other}, false},
		{"a rival in the same history", steps{restore(1), amend}, steps{restore(1), other}, false},
		{"the history that was lost", steps{restore(1)}, steps{amend, amend}, false},
		{"an earlier era", steps{restore(1), restore(2)}, steps{restore(3)}, false},
		{"a member that is no longer alone", steps{council(1, 2)}, steps{restore(1)}, false},
		{"a member that was removed", steps{council(1, 2), council(2)}, steps{restore(1)}, false},
		{"a larger council", steps{council(1, 2), amend}, steps{council(1, 2), restore(1)}, false},
	} {
		n, live := history(c.ours), history(c.live)
		want := n.Roster().Hash()
		if c.taken {
			want = live.Roster().Hash()
		}
		if n.Rejoin(live) != c.taken || n.Roster().Hash() != want {
			t.Errorf("%s: want taken to be %v", c.name, c.taken)
		}
	}
	for _, c := range []struct {
		name       string
		ours, live steps
		taken      bool
	}{
		{"an amendment between two restores", steps{restore(1), amend}, steps{restore(1)}, true},
		{"its rival", steps{restore(1), amend}, steps{restore(1), other}, true},
		{"an earlier era", steps{restore(1), restore(2)}, steps{restore(3)}, true},
		{"nothing lost", steps{restore(1)}, steps{restore(1), amend}, false},
		{"a rival without a restore", steps{amend}, steps{other, other}, false},
		{"a member that is no longer alone", steps{restore(1), council(1, 2)}, steps{restore(1)}, false},
		{"a member that was removed", steps{restore(1), council(1, 2), council(2)}, steps{restore(1)}, false},
		{"a member that was replaced", steps{restore(1), council(2)}, steps{restore(1)}, false},
	} {
		n, live := history(c.ours), history(c.live)
		want := n.Roster().Hash()
		if c.taken {
			want = live.Roster().Hash()
		}
		if n.GiveUp(&n.Rosters(0)[0], live) {
			t.Errorf("%s: it gave up a roster that came after the member had answered", c.name)
		}
		if n = history(c.ours); n.GiveUp(n.Roster(), live) != c.taken || n.Roster().Hash() != want {
			t.Errorf("%s, from a member that serves: want taken to be %v", c.name, c.taken)
		}
	}
}
