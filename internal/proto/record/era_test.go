package record_test

import (
	"bytes"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

func TestOnlyALoneMembersRestoreReplacesRosters(t *testing.T) {
	type steps []func(*record.Roster)
	amend := func(r *record.Roster) { r.Params.ClientEffort++ }
	other := func(r *record.Roster) { r.Params.NodeEffort++ }
	restore := func(day time.Duration) func(*record.Roster) {
		era, _ := new(record.Roster).NewEra(time.Unix(1.8e9, 0).Add(day * 24 * time.Hour))
		name := record.EraName{byte(day)}
		return func(r *record.Roster) { r.Era, r.EraName, r.Origin = era, name, record.Hash{1} }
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
		{"a rival without a restore", steps{amend}, steps{other}, false},
		{"a rival in the same history", steps{restore(1), amend}, steps{restore(1), other}, false},
		{"the history that was lost", steps{restore(1)}, steps{amend, amend}, false},
		{"two lost restores", steps{restore(1), restore(2)}, steps{restore(3)}, true},
		{"an earlier era", steps{restore(2)}, steps{restore(1), amend}, false},
		{"a member that was replaced", steps{restore(1), council(2)}, steps{restore(2)}, false},
		{"a member that is alone again", steps{council(1, 2), council(1)}, steps{restore(1)}, false},
		{"a member that is no longer alone", steps{council(1, 2)}, steps{restore(1)}, false},
		{"a member that was removed", steps{council(1, 2), council(2)}, steps{restore(1)}, false},
		{"a larger council", steps{council(1, 2), amend}, steps{council(1, 2), restore(1)}, false},
	} {
		n, live := history(c.ours), history(c.live)
		want := n.Roster().Hash()
		if c.taken {
			want = live.Roster().Hash()
		}
		forged := live.Rosters(1)
		for i := range forged {
			forged[i].Signatures = nil
		}
		if before := n.Roster(); n.Extend(forged...) == nil && c.taken || n.Roster() != before {
			t.Errorf("%s: it was taken without signatures", c.name)
		}
		if n.Extend(live.Lacked(n.Roster().Version+1, n.Roster().Era)...); n.Roster().Hash() != want {
			t.Errorf("%s: want taken to be %v", c.name, c.taken)
		}
	}
}

func TestTwoRestoresInOneSecondBeginDifferentEras(t *testing.T) {
	now, first := time.Now(), recordtest.Roster(1, time.Now())
	var ids []record.Hash
	var vouchers []record.Voucher
	var last record.Roster
	for range 2 {
		c := recordtest.New(first)
		last = *c.Roster()
		last.Version++
		last.Era, last.EraName = last.NewEra(now)
		last.Signatures = c.Votes(last.Statement(c.ID()))
		if err := c.Extend(last); err != nil {
			t.Fatal(err)
		}
		ids, vouchers = append(ids, c.EraID()), append(vouchers, last.Voucher(record.Key{1}, 0, 1))
	}
	a, b, id := &vouchers[0], &vouchers[1], first.Hash()
	if ids[0] == ids[1] || a.In(&last) || !b.In(&last) || bytes.Equal(a.Statement(id), b.Statement(id)) || bytes.Equal(a.Puzzle(id, id), b.Puzzle(id, id)) {
		t.Error("they share requests, vouchers or puzzles")
	}
}

func TestNoClockExhaustsTheEras(t *testing.T) {
	for _, year := range []int{1970, 2027, 2200} {
		var r record.Roster
		for range record.MaxRosters {
			era, _ := r.NewEra(time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC))
			if era <= r.Era {
				t.Fatalf("in %d, era %d follows %d", year, era, r.Era)
			}
			r.Era = era
		}
	}
}
