package state

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/council/sharedkey"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/tier"
)

// The phases of a ceremony, which package sharedkey does not export.
const dealPhase, respondPhase, justifyPhase, confirmPhase, latePhase = 0, 1, 2, 3, 4

// eachPacket lets a member alter its packets of one phase.
func eachPacket(r *MemberReport, member uint16, phase int, alter func(*sharedkey.Packet)) {
	for _, p := range r.Keys {
		if p != nil && r.Member == member && int(p.Phase) == phase {
			alter(p)
		}
	}
}

// spoilShares has a dealer send some holders no share.
func spoilShares(r *MemberReport, dealer uint16, holders ...uint16) {
	eachPacket(r, dealer, dealPhase, func(p *sharedkey.Packet) {
		p.Items = slices.DeleteFunc(p.Items, func(item sharedkey.Item) bool { return slices.Contains(holders, item.Member) })
	})
}

func (x *table) rosterOf(ids ...int) *record.Roster {
	next := *x.network.Roster()
	next.Version, next.Members, next.Threshold = next.Version+1, nil, record.Threshold(len(ids))
	for _, id := range ids {
		next.Members = append(next.Members, memberOf(id))
	}
	return &next
}

// seated returns those of some members that are in the roster.
func (x *table) seated(ids ...int) []int {
	return slices.DeleteFunc(slices.Clone(ids), func(id int) bool {
		_, ok := x.network.Roster().Member(uint16(id))
		return !ok
	})
}

// run is settle for members that may join or leave meanwhile.
func (x *table) run(amend func(*MemberReport), ids ...int) {
	for range 18 {
		x.time = x.time.Add(4 * time.Second)
		x.together(amend, x.seated(ids...)...)
	}
}

// Under a third of the members are hostile, before the change and after it. In the end every honest
// member is up, and only the hostile ones are silent. The council must then still issue directories.
func TestTheKeysSurviveAHostileDealer(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, tc := range []struct {
		name    string
		size    int
		next    []int
		during  []int // who is up during the change
		hostile []int // old members that cheat the holders who are not up, or new ones that complain falsely
	}{
		{"control: all four are up", 4, []int{2, 3, 4, 5}, []int{1, 2, 3, 4}, []int{2}},
		{"a dead member of four is replaced", 4, []int{2, 3, 4, 5}, []int{2, 3, 4}, []int{2}},
		{"a member of four restarts during the change", 4, []int{2, 3, 4, 5}, []int{1, 2, 3}, []int{2}},
		{"a dead member of seven is replaced", 7, []int{2, 3, 4, 5, 6, 7, 8}, []int{2, 3, 4, 5, 6, 7}, []int{2, 3}},
		{"four grow to seven, and no old member is away", 4, []int{1, 2, 3, 4, 5, 6, 7}, []int{1, 2, 3, 4}, []int{2, 5}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			x := openCouncil(t, tc.size)
			next := x.rosterOf(tc.next...)
			var away []uint16
			for _, id := range tc.next {
				if !slices.Contains(tc.during, id) {
					away = append(away, uint16(id))
				}
			}
			attack := func(r *MemberReport) {
				r.Approve = next
				for _, id := range tc.hostile {
					spoilShares(r, uint16(id), away...)
					eachPacket(r, uint16(id), latePhase, func(p *sharedkey.Packet) { p.Items = []sharedkey.Item{{Member: 1}} })
				}
			}
			x.run(attack, slices.Concat(tc.during, slices.DeleteFunc(slices.Clone(tc.hostile), func(id int) bool { return id <= tc.size }))...)

			// If the amendment has not passed, the old council must work instead.
			honest := slices.DeleteFunc(upTo(8), func(id int) bool { return slices.Contains(tc.hostile, id) })
			x.run(nil, honest...)
			x.time = x.network.Params().Start(1)
			x.run(nil, honest...)
			if due := 1 + x.network.Params().Ahead; x.Table(due) == nil {
				holders := slices.DeleteFunc(x.seated(honest...), func(id int) bool { return x.Key().Share(seedOf("member", id)) == nil })
				t.Errorf("epoch %d gets no directory: of the honest members %v, only %v have a share, and %d are needed",
					due, x.seated(honest...), holders, x.network.Roster().Threshold)
			}
		})
	}
}

// An amendment that has been approved can be neither withdrawn nor replaced. If its keys cannot be dealt,
// the council goes on deciding blocks, but can never again change a member, a gateway or a portal.
func TestAnAmendmentThatCannotPassBlocksNoOther(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, tc := range []struct {
		name    string
		size    int
		next    []int
		up      []int
		hostile []uint16 // they complain of a dealer that does not exist
	}{
		{"control: nobody is hostile", 4, []int{2, 3, 4}, []int{1, 2, 3, 4}, nil},
		{"one of four is removed, and another is hostile", 4, []int{2, 3, 4}, []int{1, 2, 3, 4}, []uint16{2}},
		{"one of seven is removed, and two others are hostile", 7, []int{2, 3, 4, 5, 6, 7}, upTo(7), []uint16{2, 3}},
		{"seven shrink to four, two of which have died", 7, []int{4, 5, 6, 7}, upTo(5), nil},
	} {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			x := openCouncil(t, tc.size)
			approve := func(next *record.Roster) func(*MemberReport) {
				return func(r *MemberReport) {
					r.Approve = next
					for _, id := range tc.hostile {
						eachPacket(r, id, respondPhase, func(p *sharedkey.Packet) { p.Items = []sharedkey.Item{{Member: 99}} })
					}
				}
			}
			x.run(approve(x.rosterOf(tc.next...)), tc.up...)

			// The operators give that up. A day later they all approve the removal of a stolen portal.
			x.time = x.time.Add(4 * x.network.Params().Epoch)
			urgent := *x.network.Roster()
			urgent.Version++
			urgent.Portals = []record.Portal{{Key: keyOf("portal", 1), Operator: keyOf("operator", 1)}}
			x.run(approve(&urgent), tc.up...)
			if _, listed := x.network.Roster().Portal(keyOf("portal", 0)); listed {
				t.Errorf("members %v approved a new amendment, and the roster is still version %d", tc.up, x.network.Roster().Version)
			}
		})
	}
}

// The library takes a founder's own deal and justification as given, even if they came too late to count. That
// founder then has no share, and the hostile one that is needed in its place can end the keys whenever it likes.
func TestTheKeysSurviveASlowFounderAndAHostileOne(t *testing.T) {
	t.Parallel()
	for name, slowIn := range map[string]int{"its deal is late": dealPhase, "its justification is late": justifyPhase} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := newCouncil(t, 4)
			slowUntil := x.time.Add(30 * time.Second)
			x.run(func(r *MemberReport) {
				admit(0, 8)(r)
				for i, p := range r.Keys {
					switch {
					case p == nil:
					case r.Member == 4 && int(p.Phase) == slowIn && x.time.Before(slowUntil):
						r.Keys[i] = nil
					case r.Member == 2 && x.keys[i].Sharing() != nil: // it takes no part in dealing the key again
						r.Keys[i] = nil
					case r.Member == 2 && p.Phase == respondPhase && slowIn == dealPhase:
						p.Items = nil
					case r.Member == 2 && p.Phase == respondPhase:
						p.Items = []sharedkey.Item{{Member: 4}}
					case r.Member == 2 && p.Phase == confirmPhase:
						r.Keys[i] = x.Duties(1, seedOf("member", 1)).Keys[i]
					}
				}
			}, 1, 2, 3, 4)
			x.header(0)
			x.wantDirectories(1, 3, 4)
		})
	}
}

// Member 2 is being removed. Its junk starts the wait for the last dealer, who always takes longer than that.
func TestAHostileLeaverCannotOutrunASlowDealer(t *testing.T) {
	t.Parallel()
	x := openCouncil(t, 4)
	next, began := x.rosterOf(1, 3, 4, 5), map[record.Hash]time.Time{}
	x.run(func(r *MemberReport) {
		r.Approve = next
		eachPacket(r, 2, dealPhase, func(p *sharedkey.Packet) { p.Sharing = nil })
		for i, p := range r.Keys {
			if p != nil && r.Member == 4 && p.Phase == dealPhase {
				if began[p.Session] = cmp.Or(began[p.Session], x.time); x.time.Sub(began[p.Session]) < 20*time.Second {
					r.Keys[i] = nil
				}
			}
		}
	}, upTo(5)...)
	if x.network.Roster().Version != 1 {
		t.Fatal("the hostile member has kept its seat")
	}
	x.wantDirectories(3, 4, 5)
}
