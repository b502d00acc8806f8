package state

import (
	"bytes"
	"slices"
	"testing"

	"example.com/hopscotch/internal/council/sharedkey"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/testbed/tier"
)

func approving(next *record.Roster) func(*MemberReport) {
	return func(r *MemberReport) { r.Approve = next }
}

func (x *table) wantAwaited(want ...int) {
	x.t.Helper()
	var got []int
	for _, m := range x.Awaited() {
		got = append(got, int(m.ID))
	}
	if !slices.Equal(got, want) {
		x.t.Fatalf("it awaits %v, and not %v", got, want)
	}
}

// wantDirectories fails unless some members alone can issue the next epoch's directory.
func (x *table) wantDirectories(ids ...int) {
	x.t.Helper()
	x.time = x.network.Params().End(x.Epoch())
	x.run(nil, ids...)
	x.header(x.Epoch() + x.network.Params().Ahead)
}

// The newcomer starts only when the hostile dealer has cheated it and fallen silent.
func TestTheOldCouncilSitsUntilTheNewcomerHasAShare(t *testing.T) {
	t.Parallel()
	x := openCouncil(t, 4)
	next, sharing := x.rosterOf(1, 3, 4, 5), x.Key().Sharing()
	x.unstarted = []int{5}
	x.run(func(r *MemberReport) { r.Approve = next; spoilShares(r, 2, 5) }, 1, 2, 3, 4)
	x.wantDirectories(1, 3, 4)
	if x.wantAwaited(5); x.network.Roster().Version != 0 || !slices.Equal(x.Key().Sharing(), sharing) {
		t.Fatal("the old roster or the old sharing was given up")
	}
	x = x.copied()
	if x.run(nil, 1, 3, 4, 5); x.network.Roster().Version != 1 {
		t.Fatal("the amendment did not pass")
	}
	x.wantDirectories(3, 4, 5)
}

// A member that stays is dead. The amendment waits, until one that removes it too takes its place.
func TestEveryMemberThatStaysMustPledge(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	x := openCouncil(t, 7)
	x.run(approving(x.rosterOf(2, 3, 4, 5, 6, 7, 8)), 3, 4, 5, 6, 7)
	x.wantAwaited(2)
	if x.run(approving(x.rosterOf(3, 4, 5, 6, 7, 8, 9)), 3, 4, 5, 6, 7); x.network.Roster().Version != 1 {
		t.Fatal("the second amendment did not pass")
	}
	x.wantDirectories(5, 6, 7, 8, 9)
}

// No keys are dealt when a member only moves, and yet it may be at the wrong address.
func TestAChangeOfAddressNeedsPledgesToo(t *testing.T) {
	t.Parallel()
	x := openCouncil(t, 4)
	next := x.rosterOf(1, 2, 3, 4)
	next.Members[3].ConsensusAddr = "elsewhere:2"
	x.run(approving(next), 1, 2, 3)
	x.wantAwaited(4)
	stale := must(x.Handover().Pledge(x.network.EraID(), seedOf("member", 4)))

	// Pledges for one amendment do not count for the one that replaces it.
	next = x.rosterOf(1, 2, 3, 4)
	next.Members[3].ConsensusAddr = "corrected:2"
	x.say(approving(next), 1, 2, 3)
	x.apply(Entry{Pledge: stale})
	x.wantAwaited(1, 2, 3, 4)
	if x.run(nil, 1, 2, 3, 4); !slices.Equal(x.network.Roster().Members, next.Members) {
		t.Error("the amendment did not pass")
	}
}

// A hostile member may hold the signatures that are missing.
func TestAnAmendmentThatIsBeingSignedCannotBeReplaced(t *testing.T) {
	t.Parallel()
	x := openCouncil(t, 4)
	first, second := x.rosterOf(2, 3, 4, 5), x.rosterOf(1, 2, 3, 4)
	for _, next := range []*record.Roster{first, second} {
		x.run(func(r *MemberReport) { r.Approve, r.Ratify = next, nil }, 1, 2, 3, 4)
		x = x.copied()
	}
	if x.run(nil, 1, 2, 3, 4); x.network.Roster().Hash() != first.Hash() {
		t.Error("the first amendment did not pass")
	}
}

// A hostile member shows the newcomer a ceremony without the honest deals. If its complaints
// counted, the honest dealers would publish its share.
func TestAnswersToAForgedHandoverDoNotCount(t *testing.T) {
	t.Parallel()
	x := openCouncil(t, 4)
	next, other := x.rosterOf(2, 3, 4, 5), x.copied()
	x.unstarted, other.unstarted = []int{5}, []int{5}
	x.run(approving(next), 1, 2, 3, 4)
	other.run(func(r *MemberReport) {
		r.Approve = next
		spoilShares(r, r.Member, 5)
	}, 1, 2, 3, 4)
	forged := must(other.Handover().Pledge(x.network.EraID(), seedOf("member", 5)))
	if len(forged.Responses[mainKey].Items) != 4 {
		t.Fatal("the newcomer was not deceived")
	}
	early := must((&Handover{Next: *next, Dealt: true}).Pledge(x.network.EraID(), seedOf("member", 5)))
	stranger := &Pledge{From: keyOf("member", 6), Handover: x.Handover().hash(), Responses: [keyCount]*sharedkey.Packet{forged.Responses[mainKey]}}
	stranger.Signature = seedOf("member", 6).Signer().Sign(stranger.statement(x.network.EraID()))
	before := wire.Marshal(x.Key())
	if x.apply(Entry{Pledge: forged}, Entry{Pledge: early}, Entry{Pledge: stranger}); !bytes.Equal(before, wire.Marshal(x.Key())) || len(x.progress.Pledged) > 0 {
		t.Error("one of them counted")
	}

	raw := wire.Marshal(&Entry{Pledge: early})
	for i := range raw {
		altered := slices.Clone(raw)
		if altered[i] ^= 2; Verify(x.network, altered) == nil {
			t.Errorf("byte %d of a pledge can be altered", i)
		}
	}
}

// Member 2 cheats a founder that starts late, and then falls silent.
func TestAHostileDealerCannotEndTheKeysAtTheFounding(t *testing.T) {
	t.Parallel()
	x := newCouncil(t, 4)
	for range 2 {
		x.settle(func(r *MemberReport) { admit(0, 8)(r); spoilShares(r, 2, 4) }, 1, 2, 3)
	}
	if x.wantAwaited(4); x.Table(0) != nil {
		t.Fatal("the network opened")
	}
	x.settle(nil, 1, 3, 4)

	// It can hold up the founding, until the others replace it.
	x.run(approving(x.rosterOf(1, 3, 4, 5)), 1, 3, 4, 5)
	x.wantDirectories(1, 3, 4, 5)
	x.wantDirectories(3, 4, 5)
}
