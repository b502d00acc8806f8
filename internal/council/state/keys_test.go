package state

import (
	"bytes"
	"slices"
	"testing"

	"example.com/hopscotch/internal/council/sharedkey"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/testbed/tier"
)

// changeTo has the sitting members pass an amendment, and the new ones do what follows from it.
func (x *table) changeTo(ids ...int) {
	x.t.Helper()
	next := x.rosterOf(ids...)
	x.run(approving(next), upTo(record.MaxMembers)...)
	if x.run(nil, ids...); x.network.Roster().Version != next.Version {
		x.t.Fatal("the amendment has not passed")
	}
}

// passEpochs goes on, an epoch at a time, and fails if one lacks its directory or its grants.
func (x *table) passEpochs(n uint32, ids ...int) {
	x.t.Helper()
	for range n {
		x.wantDirectories(ids...)
		for i := range x.network.Params().Ahead + 1 {
			if !x.Grantable(x.Epoch() + i) {
				x.t.Fatalf("in epoch %d there are no grants for %d", x.Epoch(), x.Epoch()+i)
			}
		}
	}
}

func public(k *sharedkey.Key) bls.Key { return k.Sharing().Key() }

// signsFor reports whether some members' shares of one key make a signature under another.
func signsFor(held, key *sharedkey.Key, ids ...int) bool {
	return public(key).Verify([]byte("a home"), signature(held, []byte("a home"), ids...))
}

// Bug 1413.
func TestAPastCouncilCannotSignForThePresentOne(t *testing.T) {
	tier.Slow(t)
	for name, c := range map[string]struct{ before, after []int }{
		"one grows":       {upTo(1), upTo(2)},
		"one is replaced": {upTo(4), []int{2, 3, 4, 5}},
		"one leaves":      {upTo(5), upTo(4)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := openCouncil(t, len(c.before))
			disk, ahead := x.copied(), x.network.Params().Ahead
			x.changeTo(c.after...)
			if !signsFor(disk.Key(), x.KeyOf(ahead), c.before...) {
				t.Error("an epoch that already had grants has another key")
			}
			if signsFor(disk.Key(), x.KeyOf(ahead+1), c.before...) || signsFor(disk.TagKey(), x.TagKey(), c.before...) {
				t.Error("old copies of the members' disks still give the council's keys")
			}
			enough := c.after[:record.Threshold(len(c.after))]
			if x.passEpochs(ahead+1, enough...); x.KeyNamed(public(disk.Key())).Sharing() == nil {
				t.Error("the old key has gone in the new one's first epoch")
			}
			if foretold := signature(disk.Key(), x.beaconStatement(x.Epoch()), c.before...); record.Sum("beacon", foretold[:]) == x.header(x.Epoch()).Beacon {
				t.Error("they give a beacon")
			}
			x.passEpochs(2, c.after...)
			if x.KeyNamed(public(disk.Key())).Sharing() != nil || len(x.PublicKeys()) != 2 || !signsFor(x.Key(), x.Key(), enough...) {
				t.Errorf("the old key is kept, or the new one does not sign: there have been %d", len(x.PublicKeys()))
			}
		})
	}
}

func TestOnlyNewMembersBringNewKeys(t *testing.T) {
	t.Parallel()
	x := openCouncil(t, 2)
	next := x.rosterOf(1, 2)
	next.Members[1].Addr = "elsewhere:1"
	x.run(approving(next), 1, 2)
	if x.run(nil, 1, 2); x.network.Roster().Version != 1 || len(x.PublicKeys()) != 1 {
		t.Errorf("roster %d has had %d pairs of keys", x.network.Roster().Version, len(x.PublicKeys()))
	}
}

// The guide's steps come within hours. Newcomers must be dealt both pairs, and the last council must get its own.
func TestMembersChangeAgainBeforeTheNewKeysServe(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	x := openCouncil(t, 1)
	x.changeTo(1, 2)
	x.passEpochs(1, 1, 2)
	two := x.copied()
	x.changeTo(1, 2, 3, 4)
	x.changeTo(2, 3, 4, 5)
	if !x.HasShares(seedOf("member", 5)) || public(x.NewestKey()) != public(two.NewestKey()) {
		t.Fatal("a key that had been given out was not handed over")
	}
	for range 2*x.network.Params().Ahead + 3 {
		x.passEpochs(1, 2, 3, 4, 5)
		if saved := x.saved(); !bytes.Equal(saved, x.copied().saved()) {
			t.Fatal("a snapshot loses something")
		}
		x.State = x.copied().State
	}
	if signsFor(two.NewestKey(), x.Key(), 1, 2) || len(x.PublicKeys()) != 3 {
		t.Errorf("the council of two still has the key, or there have been %d pairs", len(x.PublicKeys()))
	}
}

func TestAMemberThatIsAwayDelaysNothingButTheNewKeys(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	x := openCouncil(t, 4)
	old, next := public(x.Key()), x.rosterOf(1, 2, 3, 4, 5)
	x.run(approving(next), 1, 2, 3, 4)
	x.passEpochs(2*x.network.Params().Ahead, 1, 2, 3, 4)
	if x.wantAwaited(5); !x.DrawsKeys() || public(x.NewestKey()) != old {
		t.Fatal("keys were drawn without member 5")
	}
	if x.changeTo(1, 2, 3, 4); public(x.NewestKey()) == old {
		t.Error("none were drawn once it had been removed")
	}
}

func TestACouncilThatGrewUnderEarlierRulesDrawsKeysOnceItIsUpgraded(t *testing.T) {
	t.Parallel()
	x := councilFor(t, 1, 4).opened()
	disk := x.copied()
	if x.changeTo(1, 2); x.Follows(seating.Revision5Rules) || len(x.PublicKeys()) != 1 {
		t.Fatal("it did what an earlier program would not")
	}
	x.State = x.copied().State
	x.run(x.upgraded, 1, 2)
	if x.passEpochs(x.network.Params().Ahead+1, 1, 2); signsFor(disk.Key(), x.Key(), 1) {
		t.Error("the founder's old disk still gives the council's key")
	}
}

func TestARestoreThatLosesBlocksBringsBackNoKeyThatWasGivenUp(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	lost := openCouncil(t, 4)
	x, old := lost.copied(), public(lost.Key())
	lost.changeTo(1, 2, 3, 4, 5)
	lost.passEpochs(4, upTo(5)...)
	x.time = lost.time
	x.beginEra(lost, 4, 5, 6)
	for range 36 { // Member 5 is gone for good.
		if x.together(nil, 1, 2, 3, 4); x.Epoch() == 4 && x.Grantable(4) {
			t.Fatalf("it gives grants under the old key: %v", public(x.Key()) == old)
		}
	}
	x.wantAwaited(5)
	if x.changeTo(1, 2, 3, 4); !x.Grantable(4) || public(x.Key()) == old {
		t.Fatal("it has no new key for the present epoch")
	}
	x.passEpochs(2, 1, 2, 3)
}

func TestARestoreKeepsTheKeysThatItsBackupHadStated(t *testing.T) {
	t.Parallel()
	lost := openCouncil(t, 1)
	lost.changeTo(1, 2)
	x := lost.copied()
	lost.passEpochs(4, 1, 2)
	x.time = lost.time
	x.beginEra(lost, 4, 5, 6)
	if x.run(nil, 1, 2); !x.Grantable(4) || public(x.Key()) != public(lost.Key()) {
		t.Error("the restored council has another key than its clients")
	}
}

// Such a client takes a registration under a new key for a relay that it cannot use. Any one member can submit its move.
func TestAClientThatCannotFetchKeysSpendsNothingForLackOfOne(t *testing.T) {
	t.Parallel()
	x := newTable(t)
	next := x.rosterOf(upTo(4)...)
	next.Params.MinRevision = 4
	x.run(approving(next), upTo(4)...)
	x.run(x.upgraded, upTo(4)...)
	x.changeTo(1, 2, 3)
	x.passEpochs(x.network.Params().Ahead+1, 1, 2, 3)
	x.apply(x.report(0, x.time))
	spends := func(revision uint16, why message.Reason) (long, short bool) {
		y, z := x.copied(), x.copied()
		y.genesis = x.genesis
		e := y.moving(0, y.firstRelay(), why)
		e.HomeRequest.Revision = uint32(revision) // Apply leaves signatures to Verify.
		y.Apply(record.Hash{}, [][]byte{wire.Marshal(&e)})
		z.apply(z.arming(0, keyOf("client", 0)))
		bundle := z.shortMove(0, seedOf("client", 0), why)
		bundle.Bundle[0].Revision = revision
		z.Apply(record.Hash{}, [][]byte{wire.Marshal(&bundle)})
		return y.hasHome(keyOf("newcomer", 0)), z.hasHome(keyOf("newcomer", 0))
	}
	for _, revision := range []uint16{4, 5} {
		for _, why := range []message.Reason{message.ForUnusable, message.ForBlock} {
			want := revision == 5 || why == message.ForBlock
			if long, short := spends(revision, why); slices.Contains([]bool{long, short}, !want) {
				t.Errorf("revision %d, for %v: a move spends: %v; a short one: %v", revision, why, long, short)
			}
		}
	}
}
