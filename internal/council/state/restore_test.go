package state

import (
	"bytes"
	"slices"
	"testing"

	"example.com/hopscotch/internal/proto/bls/blstest"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/testbed/tier"
	"example.com/hopscotch/internal/varnia/genesis"
)

// rewound returns a council that has gone on to epoch 4 and admitted more nodes,
// and a copy of it from epoch 0 that has just been restored.
func rewound(t *testing.T, amend bool) (lost, restored *table) {
	return rewind(openCouncil(t, 4), amend)
}

func rewind(lost *table, amend bool) (_, restored *table) {
	restored = lost.copied()
	if amend {
		lost.settle(lost.replaceFirst(), 2, 3, 4)
	}
	last := lost.network.Roster().Members[3].ID
	for epoch := range uint32(5) {
		lost.time = lost.network.Params().Start(epoch)
		lost.settle(admit(8, 12), 2, 3, int(last))
	}
	restored.time = lost.time
	return lost, restored
}

// beginEra plays the operators, who take what another council has published.
func (x *table) beginEra(lost *table, epochs ...uint32) {
	var tables []*placement.Table
	for _, epoch := range epochs {
		tables = append(tables, lost.Table(epoch))
	}
	must(x.Recall(lost.network, tables))
	x.UpgradeForLoss()
	if must(x.copied().Recall(lost.network, tables)) {
		x.t.Error("the origin still lacks something")
	}
	first := *lost.network.Roster()
	first.Version, first.FirstEpoch, first.Signatures = first.Version+1, x.FirstUndrawn(first.Params.EpochAt(x.time)), nil
	first.Era, first.EraName = first.NewEra(x.time)
	for _, m := range first.Members {
		first.Signatures = append(first.Signatures, record.Vote{Member: m.ID, Signature: seedOf("member", int(m.ID)).Signer().Sign(first.Statement(x.network.ID()))})
	}
	must(0, x.BeginEra(&first))
}

func TestRestoredCouncilDrawsTheSameBeaconsForOtherNodes(t *testing.T) {
	lost, x := rewound(t, false)
	x.settle(nil, 4, 1, 2)
	for epoch := uint32(4); epoch <= 6; epoch++ {
		if a, b := lost.header(epoch), x.header(epoch); a.Beacon != b.Beacon || a.Root == b.Root {
			t.Errorf("epoch %d: same beacon %v, same nodes %v", epoch, a.Beacon == b.Beacon, a.Root == b.Root)
		}
	}
}

func TestRestoredCouncilRecalls(t *testing.T) {
	tier.Slow(t)
	for name, amend := range map[string]bool{"same roster": false, "copy from before an amendment": true} {
		t.Run(name, func(t *testing.T) {
			lost, x := rewound(t, amend)
			x.beginEra(lost, 3, 4, 5, 6)
			x = x.copied()
			x.settle(nil, 2, 3, 4)
			if !slices.Equal(x.network.Roster().Members, lost.network.Roster().Members) {
				t.Error("the members differ")
			}
			for epoch := uint32(3); epoch <= 6; epoch++ {
				if !x.Table(epoch).Header().Same(lost.header(epoch)) {
					t.Errorf("epoch %d has two directories", epoch)
				}
			}
			x.time = x.network.Params().Start(5)
			if x.settle(nil, 2, 3, 4); x.Table(7) == nil {
				t.Error("the council does not go on")
			}
		})
	}
}

// A portal that polls at the copy's time must not take it that there are no grants for later epochs.
func TestARestoredCouncilGrantsRecalledEpochsOnceItHasTheTime(t *testing.T) {
	lost, x := rewound(t, false)
	if x.beginEra(lost, 3, 4, 5, 6); x.Grantable(6) {
		t.Error("it answers for an epoch to which its seats do not reach")
	}
	if x.apply(x.memberReport(1, nil), x.memberReport(2, nil), x.memberReport(3, nil)); !x.Grantable(6) {
		t.Error("it gives no grants for a recalled epoch")
	}
}

func TestRecallNeverReplacesAnIssuedDirectory(t *testing.T) {
	lost, x := rewound(t, false)
	x.settle(nil, 1, 2, 3)
	before := x.header(5)
	if x.beginEra(lost, 5); !x.header(5).Same(before) {
		t.Error("it was replaced")
	}
}

func TestNothingOfALostHistoryCanBeReplayed(t *testing.T) {
	lost, x := rewound(t, false)
	tick := lost.Duties(1, seedOf("member", 1))
	tick.Sign(lost.network.EraID(), seedOf("member", 1).Signer())
	replayed := wire.Marshal(&Entry{MemberReport: tick})
	must(0, Verify(x.network, replayed))
	x.beginEra(lost)
	if Verify(x.network, replayed) == nil {
		t.Error("a tick of the last era was taken")
	}
}

// The roster that begins an era is signed outside the ledger.
func TestMembersWithDifferentSignaturesForAnEraAgree(t *testing.T) {
	lost, x := rewound(t, false)
	other := x.copied()
	x.beginEra(lost)
	first := *x.network.Roster()
	first.Signatures = first.Signatures[1:]
	if must(0, other.BeginEra(&first)); !bytes.Equal(x.saved(), other.saved()) {
		t.Error("their states differ")
	}
}

// The origin has the true key, and a finished ceremony with another that is about to take its place.
func TestAnOriginsCeremonyIsAbandoned(t *testing.T) {
	lost := openCouncil(t, 4)
	x, forger := lost.copied(), blstest.New(seedOf("forger", 0), 3)
	forged := genesis.DealtKey(x.network.Roster(), forger.Sharing(), nil)
	held, next := wire.Marshal(x.TagKey()), wire.Marshal(&forged) // each ends with a byte for no next ceremony
	must(0, wire.Unmarshal(slices.Concat(held[:len(held)-1], next[:len(next)-1]), x.TagKey()))
	x.beginEra(lost)
	if x.settle(nil, 1, 2, 3, 4); x.TagKey().Sharing().Key() != lost.TagKey().Sharing().Key() {
		t.Error("the key was replaced")
	}
}

// A hostile gateway alone had saved some directories, and hides them from the restore.
func TestADirectoryThatWasHiddenFromARestoreIsVoid(t *testing.T) {
	for firstHidden, shown := range map[uint32][]uint32{4: nil, 5: {4, 6}, 6: {4, 5}} {
		lost, x := rewound(t, false)
		x.beginEra(lost, shown...)
		x = x.copied()
		x.settle(nil, 1, 2, 3, 4)
		for epoch := uint32(4); epoch <= 6; epoch++ {
			must(x.header(epoch).Verify(x.network))
			must(x.header(epoch).Verify(lost.network)) // for whoever has yet to hear of the restore
			_, err := lost.header(epoch).Verify(x.network)
			if kept := epoch < firstHidden; (err == nil) != kept || x.header(epoch).Same(lost.header(epoch)) != kept {
				t.Errorf("with %v shown, the lost directory of epoch %d: %v", shown, epoch, err)
			}
		}
	}
}

// The operator's clock is behind the council's time, or the origin was backdated.
func TestAnEarlyDateVoidsNoRecalledDirectory(t *testing.T) {
	lost, x := rewound(t, false)
	x.time = x.network.Params().Start(1)
	x.beginEra(lost, 4, 5, 6)
	for epoch := uint32(4); epoch <= 6; epoch++ {
		if _, err := lost.header(epoch).Verify(x.network); err != nil {
			t.Errorf("epoch %d: %v", epoch, err)
		}
	}
}

// Bug 2250: each epoch that the time passes through renews seats, which the lost history may have given again.
func TestALiarCannotLeadARestoredTimeUpInSteps(t *testing.T) {
	for name, council := range map[string]func(*testing.T) *table{
		"the present rules":   func(t *testing.T) *table { return openCouncil(t, 4) },
		"those of revision 4": func(t *testing.T) *table { return councilFor(t, 4, 4) },
		"the first":           func(t *testing.T) *table { return earlierCouncil(t, 4) },
	} {
		t.Run(name, func(t *testing.T) { lieAboutTheTime(t, council) })
	}
}

func lieAboutTheTime(t *testing.T, council func(*testing.T) *table) {
	for _, lie := range []uint32{1, 3, 1000} {
		lost, x := rewind(council(t), false)
		x.beginEra(lost)
		backup := x.Now()
		for _, id := range []int{1, 4, 2, 4, 3, 4} {
			x.say(func(r *MemberReport) {
				if id == 4 {
					r.Time = x.network.Params().Start(lie)
				}
			}, id)
			if x = x.copied(); !x.Now().Equal(backup) && !x.Now().Equal(x.time) {
				t.Fatalf("after a lie about epoch %d, it is in epoch %d", lie, x.Epoch())
			}
		}
		if !x.Now().Equal(x.time) {
			t.Errorf("after a lie about epoch %d, it has not come up to the present", lie)
		}
	}
}
