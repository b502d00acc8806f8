package state

import (
	"slices"
	"testing"

	"example.com/hopscotch/internal/keyspace"
	"example.com/hopscotch/internal/record"
)

// rewound returns a council that has gone on to epoch 4 and admitted more nodes,
// and a copy of it from epoch 0 that has just been restored.
func rewound(t *testing.T, amend bool) (lost, restored *table) {
	lost = openCouncil(t, 4)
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

func (x *table) published(epochs ...uint32) Published {
	p := Published{Network: x.network, Headers: map[uint32]keyspace.Header{}}
	for _, epoch := range epochs {
		p.Headers[epoch] = x.header(epoch)
	}
	return p
}

func (x *table) knowing(p Published) func(*Tick) { return func(t *Tick) { x.Reconcile(t, p) } }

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
	for name, amend := range map[string]bool{"same roster": false, "copy from before an amendment": true} {
		t.Run(name, func(t *testing.T) {
			lost, x := rewound(t, amend)
			signsNothing := func(p Published) func(*Tick) {
				return func(tick *Tick) {
					if x.Reconcile(tick, p); len(tick.Headers) > 0 {
						t.Fatalf("member %d signs a second header for epoch %d", tick.Member, tick.Headers[0].Epoch)
					}
				}
			}
			x.settle(signsNothing(Published{Network: x.network, Unsure: 7}), 2, 3, 4)
			x.settle(signsNothing(lost.published(3, 4, 5, 6)), 2) // one member is enough
			x = x.copied()
			if x.network.Roster().Hash() != lost.network.Roster().Hash() {
				t.Error("the rosters differ")
			}
			for epoch := uint32(3); epoch <= 6; epoch++ {
				if !x.header(epoch).Same(lost.header(epoch)) || !x.Recalled()[epoch].Same(lost.header(epoch)) {
					t.Errorf("epoch %d has two directories", epoch)
				}
			}
			x.time = x.network.Params().Start(5)
			if x.settle(x.knowing(lost.published(3, 4, 5, 6)), 2, 3, 4); x.Table(7) == nil {
				t.Error("the council does not go on")
			}
		})
	}
}

func TestLiarRecallsOnlyWhatWasCertified(t *testing.T) {
	lost, x := rewound(t, true)
	x.together(nil, 1, 2, 3)
	roster, header := *lost.network.Roster(), lost.header(5)
	roster.Signatures = []record.Vote{roster.Signatures[0], roster.Signatures[1], roster.Signatures[1]}
	header.Root[0]++
	x.say(func(t *Tick) { t.Recall = &Recall{&roster, []keyspace.Header{header, {Epoch: 6}}} }, 4)
	if x.amendment != nil || x.network.Roster().Version != 0 || len(x.Recalled()) > 0 {
		t.Error("one member changed the roster or a directory")
	}
}

func TestRecallNeverReplacesAnIssuedDirectory(t *testing.T) {
	lost, x := rewound(t, false)
	x.settle(nil, 1, 2, 3)
	before := x.header(5)
	x.say(func(t *Tick) { t.Recall = &Recall{Headers: []keyspace.Header{lost.header(5)}} }, 4)
	if !x.header(5).Same(before) {
		t.Error("it was replaced")
	}
}

// A liar sees the others' signatures before they are applied, so it can put together
// a certified header or roster although nothing was lost.
func TestLiarGainsNothingByRecallingEarly(t *testing.T) {
	x := openCouncil(t, 4)
	x.time = x.network.Params().Start(1)
	x.together(nil, 1, 2, 3)
	later := x.copied()
	later.settle(later.replaceFirst(), 2, 3, 4)
	roster := *later.network.Roster()
	roster.Signatures = append(slices.Clone(roster.Signatures), make([]record.Vote, record.MaxMembers-3)...)
	x.say(func(t *Tick) { t.Recall = &Recall{Roster: &roster} }, 4)
	x.say(func(t *Tick) {
		t.Shares, t.Ratify = nil, new(seedOf("member", 1).Signer().Sign(roster.Statement(x.network.ID())))
	}, 1)
	x = x.copied()
	x.say(func(t *Tick) { t.Recall = &Recall{Headers: []keyspace.Header{later.header(3)}} }, 4)
	if x.network.Roster().Version != 1 {
		t.Error("the amendment was lost")
	}
	if x.copied().Table(3) == nil {
		t.Fatal("the epoch has a header, but nobody has its table")
	}
	must(new(x.Table(3).Directory()).Verify(x.network))
}
