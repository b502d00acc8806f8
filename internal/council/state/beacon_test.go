package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/council/coin"
	"example.com/hopscotch/internal/keyspace"
	"example.com/hopscotch/internal/record"
)

func memberOf(id int) record.Member {
	return record.Member{ID: uint16(id), Peer: seedOf("member", id).Peer("m:1"), ConsensusAddr: "m:2", ConsensusKey: keyOf("consensus", id)}
}

func upTo(n int) (ids []int) {
	for id := 1; id <= n; id++ {
		ids = append(ids, id)
	}
	return ids
}

// newCouncil returns a state that has just been founded, with no key and no nodes.
func newCouncil(t testing.TB, size int) *table {
	p := record.DefaultParams(time.UnixMilli(1e12))
	p.Ahead, p.NodeProbation = 2, 1
	roster := record.Roster{
		Params: p, Threshold: record.Threshold(size), Gateways: []record.Gateway{{URL: "https://gateway.example/"}},
		Portals: []record.Portal{{Key: keyOf("portal", 0), Operator: keyOf("operator", 0)}},
	}
	for _, id := range upTo(size) {
		roster.Members = append(roster.Members, memberOf(id))
	}
	x := &table{State: must(New(roster)), t: t, time: p.Genesis}
	x.together(nil, upTo(size)...)
	return x
}

// together puts some members' ticks in one block.
func (x *table) together(amend func(*Tick), ids ...int) {
	var block []Entry
	for _, id := range ids {
		block = append(block, x.tick(id, amend))
	}
	x.apply(block...)
}

// settle gives members the rounds to draft, deal, acknowledge, draw and sign.
func (x *table) settle(amend func(*Tick), ids ...int) {
	for range 5 {
		x.together(amend, ids...)
	}
}

func admit(from, to int) func(*Tick) {
	return func(t *Tick) {
		for i := from; i < to; i++ {
			t.Admit = append(t.Admit, nodeOf(i))
		}
	}
}

func openCouncil(t testing.TB, size int) *table {
	x := newCouncil(t, size)
	x.settle(admit(0, 8), upTo(size)...)
	return x
}

func (x *table) copied() *table {
	return &table{State: must(Load(x.network, x.saved())), t: x.t, time: x.time}
}

func (x *table) header(epoch uint32) keyspace.Header {
	x.t.Helper()
	d := x.directories[epoch]
	if d == nil || !d.Issued {
		x.t.Fatalf("epoch %d has no directory", epoch)
	}
	return must(d.Header.Verify(x.network)).Header()
}

// replaceFirst returns the approval of an amendment that seats member 5 for member 1.
func (x *table) replaceFirst() func(*Tick) {
	next := *x.network.Roster()
	next.Version, next.Members = 1, append(slices.Clone(next.Members[1:]), memberOf(5))
	return func(t *Tick) { t.Approve = &next }
}

func TestEverySizeOfCouncilDraws(t *testing.T) {
	for size := 1; size <= record.MaxMembers; size++ {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			x := newCouncil(t, size)
			r := x.network.Roster()
			if hostile := size - quorum(r); coinThreshold(r) <= hostile || 3*coinThreshold(r) < size {
				t.Errorf("%d members can foresee a beacon", coinThreshold(r))
			}
			x.settle(admit(0, 8), upTo(quorum(r))...)
			if x.header(0).Beacon == x.header(2).Beacon {
				t.Error("two epochs have one beacon")
			}
			if !x.Duties(1, seedOf("member", 1)).Idle() {
				t.Error("duties are left over")
			}
		})
	}
}

// orders calls f with every sequence of length different ids.
func orders(chosen, ids []int, length int, f func([]int)) {
	if len(chosen) == length {
		f(chosen)
		return
	}
	for _, id := range ids {
		if !slices.Contains(chosen, id) {
			orders(append(slices.Clone(chosen), id), ids, length, f)
		}
	}
}

func TestOneBeaconWhoeverShares(t *testing.T) {
	t.Parallel()
	x := openCouncil(t, 7)
	x.time = x.network.Params().Start(1)
	x.together(nil, upTo(7)...)
	ticks := map[int]Entry{}
	for _, id := range upTo(7) {
		ticks[id] = x.tick(id, nil)
	}
	beacons := map[record.Hash]bool{}
	orders(nil, upTo(7), 3, func(ids []int) {
		y := x.copied()
		for _, id := range ids {
			if y.directories[3].Drawn {
				t.Fatalf("drawn before all of %v", ids)
			}
			y.apply(ticks[id])
		}
		beacons[y.directories[3].Header.Beacon] = true
	})
	if len(beacons) != 1 || beacons[record.Hash{}] {
		t.Errorf("210 orders of shares gave %d beacons", len(beacons))
	}
}

func TestNoShareBeforeTheNodesAreFixed(t *testing.T) {
	x := newCouncil(t, 4)
	x.settle(func(tick *Tick) {
		if len(tick.Shares) > 0 {
			t.Error("a share was given for an epoch with no nodes")
		}
	}, 1, 2, 3, 4)
	if !x.keyComplete() {
		t.Error("there is no key")
	}
}

// The liar, member 4, deals first and acknowledges everything. Then it gives false shares.
func TestHostileDealer(t *testing.T) {
	spoilFor := func(ids ...int) func(*Dealing) {
		return func(d *Dealing) {
			for _, id := range ids {
				d.Secrets[id-1].Sealed[40]++
			}
		}
	}
	for name, c := range map[string]struct {
		spoil    func(*Dealing)
		accepted bool
	}{
		"cheats one":                {spoilFor(1), true},
		"cheats two":                {spoilFor(1, 2), false},
		"gives no secrets":          {func(d *Dealing) { d.Secrets = nil }, false},
		"commits to junk":           {func(d *Dealing) { d.Commitments[0] = coin.Point{0xff} }, false},
		"another council's":         {func(d *Dealing) { d.Council[0]++ }, false},
		"gives no secrets for tags": {func(d *Dealing) { d.Tags.Secrets = nil }, false},
		// Members would then toss that coin for any portal that asked.
		"offers a coin's secret for tags": {func(d *Dealing) { d.Tags.Commitments, d.Tags.Secrets = d.Commitments, d.Secrets }, false},
		"high threshold": {func(d *Dealing) {
			r := newCouncil(t, 4).network
			d.Dealing = coin.Deal(r.ID(), r.Roster().Members, 4)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			x := newCouncil(t, 4)
			x.say(func(t *Tick) { c.spoil(t.Dealing) }, 4)
			lie := func(t *Tick) {
				for _, o := range x.key.Offered {
					t.Acks = append(t.Acks, o.id(), o.id(), o.id())
				}
				t.Dealing = &Dealing{Council: councilID(x.network.Roster())}
				t.Dealing.Commitments, t.Dealing.Tags.Commitments = make([]coin.Point, 2), make([]coin.Point, 2)
				for _, share := range t.Shares {
					for i := range share.Coins {
						share.Coins[i] = &coin.Share{Value: x.key.Accepted[i].Commitments[0]}
					}
				}
			}
			var honest *table
			for range 5 {
				if honest == nil && x.drawing() && x.keyComplete() {
					honest = x.copied()
				}
				x.say(lie, 4)
				if x.together(admit(0, 8), 1, 2, 3); len(x.key.Offered) > 4 {
					t.Fatal("a member has dealt twice")
				}
			}
			if x.key.hasDealt(4) != c.accepted {
				t.Errorf("its dealing was accepted: %v", !c.accepted)
			}
			if honest.settle(nil, 3, 2, 1); !x.header(2).Same(honest.header(2)) {
				t.Error("false shares changed the directory")
			}
		})
	}
}

// A hostile member can replay what honest ones said in a history that was lost.
func TestShareForAnotherKeyIsNotHeldAgainstItsMember(t *testing.T) {
	lost, x := newCouncil(t, 4), newCouncil(t, 4)
	for _, y := range []*table{lost, x} {
		y.settle(nil, 1, 2, 3)
		y.together(admit(0, 8), 1, 2, 3)
	}
	x.apply(lost.tick(1, nil), lost.tick(2, nil), lost.tick(3, nil))
	x.settle(nil, 1, 2, 3)
	x.header(0)
}

func TestAmendmentCannotRedrawABeacon(t *testing.T) {
	x := openCouncil(t, 4)
	x.time = x.network.Params().Start(1)
	x.together(nil, 2, 3, 4)
	unamended, approve := x.copied(), x.replaceFirst()
	unamended.settle(nil, 2, 3, 4)
	x.settle(func(t *Tick) { approve(t); t.Shares = nil }, 2, 3, 4)
	x.settle(nil, 2, 3, 4)
	if x.network.Roster().Version != 1 || !x.header(3).Same(unamended.header(3)) {
		t.Fatal("the amendment failed, or changed a directory that had been drafted")
	}
	for _, y := range []*table{x, unamended} {
		y.time = y.network.Params().Start(2)
	}
	x.settle(nil, 3, 4, 5)
	if unamended.settle(nil, 2, 3, 4); x.header(4).Beacon == unamended.header(4).Beacon {
		t.Error("the member who left still holds a part of the key")
	}
}
