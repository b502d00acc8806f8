package state

import (
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/tier"
)

// Operators approve an amendment while the council is stalled, so the approvals are in the first block
// after the stall. The amendment is dated before that block has moved the time. The old council then issues
// the directories that have fallen due, for epochs that the new roster says it could not have issued.
func TestDirectoriesSurviveAnAmendmentAfterAStall(t *testing.T) {
	tier.Slow(t)
	for _, tc := range []struct {
		name          string
		size, stalled int // members, and epochs
		members       func(old []record.Member) []record.Member
	}{
		{"control: no stall", 4, 0, func(old []record.Member) []record.Member { return append(old[1:], memberOf(5)) }},
		{"one of four is replaced", 4, 4, func(old []record.Member) []record.Member { return append(old[1:], memberOf(5)) }},
		{"a council of one grows", 1, 4, func(old []record.Member) []record.Member { return append(old, memberOf(2)) }},
	} {
		t.Run(tc.name, func(t *testing.T) {
			x := openCouncil(t, tc.size)
			p, next := x.network.Params(), *x.network.Roster()
			next.Version, next.Members = 1, tc.members(slices.Clone(next.Members))
			next.Threshold = record.Threshold(len(next.Members))

			x.time = x.time.Add(time.Duration(tc.stalled) * p.Epoch)
			for range 18 {
				if x.time = x.time.Add(time.Second); x.network.Roster().Version == 0 {
					x.together(func(r *MemberReport) { r.Approve = &next }, upTo(tc.size)...)
				}
			}
			if x.network.Roster().Version != 1 {
				t.Fatal("the amendment did not pass")
			}
			var ids []int
			for _, m := range next.Members {
				ids = append(ids, int(m.ID))
			}
			x.settle(nil, ids...)

			for epoch := x.Epoch(); epoch <= x.Epoch()+p.Ahead; epoch++ {
				if _, err := x.Table(epoch).Header().Verify(x.network); err != nil {
					t.Errorf("in epoch %d, with a roster dated %d, the council serves a %v", x.Epoch(), x.network.Roster().Since, err)
				}
			}
		})
	}
}

// The stall may fall at any step of an amendment. No header that a mirror could have fetched meanwhile is voided.
func TestNoHeaderIsVoidedWhereverAnAmendmentStalls(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	opened := openCouncil(t, 4)
	for stall := range 9 {
		x, served := opened.copied(), map[uint32]keyspace.Header{}
		approve := x.replaceFirst()
		for block := range 18 {
			if block == stall {
				x.time = x.time.Add(4 * x.network.Params().Epoch)
			}
			x.together(func(r *MemberReport) {
				if approve(r); block < 14 { // the signatures are slow to come
					r.Ratify = nil
				}
			}, x.seated(1, 2, 3, 4)...)
			x = x.copied()
			for epoch, d := range x.directories {
				if _, ok := served[epoch]; d.Issued && !ok {
					served[epoch] = d.Header
				}
			}
		}
		if x.network.Roster().Version != 1 {
			t.Fatal("the amendment did not pass")
		}
		x.header(x.Epoch() + x.network.Params().Ahead)
		for _, h := range served {
			if _, err := h.Verify(x.network); err != nil {
				t.Errorf("with a stall at block %d: %v", stall, err)
			}
		}
	}
}

// draftOf returns the draft that gateways saved before the council signed an epoch's directory.
func (x *table) draftOf(epoch uint32) placement.Draft {
	d := placement.Draft{Directory: x.Table(epoch).Signed(nil).Directory()}
	for _, m := range x.network.Roster().Members {
		d.Header.Signatures = append(d.Header.Signatures, record.Vote{Member: m.ID, Signature: seedOf("member", int(m.ID)).Signer().Sign(d.Statement(x.network.ID()))})
	}
	return d
}

// The council issued a directory that no gateway had fetched when its disks were lost. Anyone else may have
// it, since members serve it at once. The restored council must not certify another for that epoch.
func TestARestoreGivesAnEpochNoSecondDirectory(t *testing.T) {
	tier.Slow(t)
	for name, atGateways := range map[string][]uint32{"control: gateways have them all": {3, 4, 5, 6}, "they lack the newest": {3, 4, 5}} {
		t.Run(name, func(t *testing.T) {
			lost, x := rewound(t, false)
			must(x.Recall(lost.network, nil, lost.draftOf(6)))
			x.beginEra(lost, atGateways...)
			x = x.copied()
			x.settle(nil, 1, 2, 3, 4)
			if x.Table(6) == nil {
				t.Fatal("epoch 6 has no directory")
			}
			if must(x.header(6).Verify(x.network)); !x.header(6).Same(lost.header(6)) {
				must(lost.header(6).Verify(x.network))
				t.Error("epoch 6 has two directories, and both are certified")
			}
		})
	}
}

func TestADraftIsNoDirectoryAndNeedsAThreshold(t *testing.T) {
	lost, x := rewound(t, false)
	d := lost.draftOf(6)
	if _, err := d.Directory.Verify(lost.network); err == nil {
		t.Error("a draft passes for a directory")
	}
	few, other := d, d
	few.Header.Signatures, other.Nodes = d.Header.Signatures[:2], d.Nodes[1:]
	for _, forged := range []placement.Draft{few, other} {
		if _, err := x.Recall(lost.network, nil, forged); err == nil {
			t.Error("a forged draft was recalled")
		}
	}
}

// For one round of pings, most members cannot reach the honest nodes. All are back long before the next
// directory is drafted, but on probation again. The directories of the following epochs then have one shard.
// (TestAnOutageCostsNoPlaces misses this, because its probation is one epoch and the shipped one is four.)
func TestShardsSurviveAShortOutage(t *testing.T) {
	for name, reachable := range map[string]int{"control: no outage": 350, "a partition": 0, "a flood that spares the censor's 2%": 7} {
		t.Run(name, func(t *testing.T) {
			x := newTable(t)
			next := *x.network.Roster()
			next.Version, next.Params.NodeProbation = 1, record.DefaultParams(time.Time{}).NodeProbation
			x.say(func(r *MemberReport) { r.Approve = &next }, 1, 2, 3)
			x.reach(x.time)
			x.admit("more", 330, scattered(20))
			for _, n := range x.nodes {
				n.Listed, n.Proven = true, 0 // a network that has been running for long
			}
			x.pass(1)
			all := x.directoryNodes()

			x.setUp(false, all[reachable:])
			x.reach(x.time.Add(time.Hour))
			x.setUp(true, all[reachable:])

			for range 4 {
				x.pass(1)
				epoch := x.Epoch() + next.Params.Ahead
				if nodes := x.Table(epoch).Directory().Nodes; 2*len(nodes) < len(all) {
					spared := slices.DeleteFunc(slices.Clone(nodes), func(p record.Peer) bool { return !slices.Contains(all[:reachable], p) })
					t.Errorf("all %d nodes are up, and the directory for epoch %d has %d, of which %d were spared", len(all), epoch, len(nodes), len(spared))
				}
			}
		})
	}
}

// A network has lost a node, and works well on six. If its council then stops until every directory has been
// forgotten, it takes itself for a new network, and waits for MinNodes.
func TestALongStopWithSixNodesStillIssuesADirectory(t *testing.T) {
	for name, beyond := range map[string]uint32{"control, an epoch less": 0, "long stop": 1} {
		t.Run(name, func(t *testing.T) {
			x := newTable(t)
			for i := record.Replicas - 1; i < 20; i++ {
				x.dropNode(x.nodes[nodeOf(i).Key])
			}
			if x.pass(nodeAbsence + 4); len(x.nodes) != record.Replicas-1 || x.Table(x.Epoch()) == nil {
				t.Fatalf("before the stop there are %d nodes, and the directory is %v", len(x.nodes), x.Table(x.Epoch()))
			}

			p := x.network.Params()
			stop := p.Ahead + challengeLife + beyond
			x.reach(p.Start(x.Epoch() + stop))
			if x.pass(3); x.Table(x.Epoch()) == nil {
				t.Errorf("after a stop of %d epochs the council issues no directory, though its six nodes are up", stop)
			}
		})
	}
}
