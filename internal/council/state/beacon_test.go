package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/council/sharedkey"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/bls/blssign"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/tier"
)

func memberOf(id int) record.Member {
	seed := seedOf("member", id)
	return record.Member{
		ID: uint16(id), Peer: seed.Peer("m:1"), ConsensusAddr: "m:2", ConsensusKey: keyOf("consensus", id), ShareKey: sharedkey.ShareKey(seed),
	}
}

func upTo(n int) (ids []int) {
	for id := 1; id <= n; id++ {
		ids = append(ids, id)
	}
	return ids
}

// newCouncil returns a state that has just been founded, with no key and no nodes.
func newCouncil(t testing.TB, size int) *table { return councilFor(t, size, record.FoundingRevision) }

// earlierCouncil was founded by a release of revision 3, and still follows the first rules.
func earlierCouncil(t testing.TB, size int) *table { return councilFor(t, size, 1) }

func councilFor(t testing.TB, size int, minRevision uint32) *table {
	p := record.DefaultParams(time.UnixMilli(1e12))
	p.Ahead, p.NodeProbation, p.MinRevision = 2, 1, minRevision
	roster := record.Roster{
		Extension: record.Rules,
		Params:    p, Threshold: record.Threshold(size), Gateways: []record.Gateway{{URL: "https://gateway.example/"}},
		Portals: []record.Portal{{Key: keyOf("portal", 0), Operator: keyOf("operator", 0)}},
	}
	for _, id := range upTo(size) {
		roster.Members = append(roster.Members, memberOf(id))
	}
	x := &table{State: must(New(roster)), t: t, time: p.Genesis}
	x.together(nil, upTo(size)...)
	return x
}

// together puts some members' reports in one block, with their pledges and those of any newcomers that are up.
func (x *table) together(amend func(*MemberReport), ids ...int) {
	var block []Entry
	for _, id := range ids {
		block = append(block, x.memberReport(id, amend))
	}
	if h := x.Handover(); h != nil {
		for _, m := range x.Awaited() {
			id := int(m.ID)
			if sits := len(x.seated(id)) > 0; sits && h.Dealt && slices.Contains(ids, id) || !sits && !slices.Contains(x.unstarted, id) {
				block = append(block, Entry{Pledge: must(h.Pledge(x.network.EraID(), seedOf("member", id)))})
			}
		}
	}
	x.apply(block...)
}

// settle gives members the rounds to make the keys, draw and sign, and the time to
// stop waiting for the others.
func (x *table) settle(amend func(*MemberReport), ids ...int) {
	for range 18 {
		x.time = x.time.Add(4 * time.Second)
		x.together(amend, ids...)
	}
}

func admit(from, to int) func(*MemberReport) {
	return func(t *MemberReport) {
		for i := from; i < to; i++ {
			t.Admit = append(t.Admit, nodeOf(i))
		}
	}
}

func openCouncil(t testing.TB, size int) *table { return newCouncil(t, size).opened() }

func (x *table) opened() *table {
	x.settle(admit(0, 8), upTo(len(x.network.Roster().Members))...)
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
func (x *table) replaceFirst() func(*MemberReport) {
	next := *x.network.Roster()
	next.Version, next.Members = 1, append(slices.Clone(next.Members[1:]), memberOf(5))
	return func(t *MemberReport) { t.Approve = &next }
}

func TestEverySizeOfCouncilDraws(t *testing.T) {
	tier.Slow(t)
	for size := 1; size <= record.MaxMembers; size++ {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			x := newCouncil(t, size)
			for x.Key().Public() == nil || x.TagKey().Public() == nil { // which takes every member
				if x.together(nil, upTo(size)...); x.Height() > 20 {
					t.Fatal("the keys are not made")
				}
			}
			x.settle(admit(0, 8), upTo(int(record.Threshold(size)))...)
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
	tier.Slow(t)
	t.Parallel()
	x := openCouncil(t, 7)
	x.time = x.network.Params().Start(1)
	x.together(nil, upTo(7)...)
	ticks := map[int]Entry{}
	for _, id := range upTo(7) {
		ticks[id] = x.memberReport(id, nil)
	}
	beacons := map[record.Hash]bool{}
	orders(nil, upTo(7), 5, func(ids []int) {
		if !slices.IsSorted(ids[:4]) { // any five, with any of them last
			return
		}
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
		t.Errorf("105 orders of shares gave %d beacons", len(beacons))
	}
}

func TestNoShareBeforeTheNodesAreFixed(t *testing.T) {
	x := newCouncil(t, 4)
	x.settle(func(tick *MemberReport) {
		if len(tick.BeaconParts) > 0 {
			t.Error("a share was given for an epoch with no nodes")
		}
	}, 1, 2, 3, 4)
	if x.Key().Sharing() == nil {
		t.Error("there is no key")
	}
}

func TestFalseSharesChangeNothing(t *testing.T) {
	x := openCouncil(t, 4)
	x.time = x.network.Params().Start(1)
	x.together(nil, 1, 2, 3)
	honest, stolen := x.copied(), x.Duties(1, seedOf("member", 1)).BeaconParts
	for range 3 {
		x.say(func(t *MemberReport) { t.BeaconParts = slices.Concat(stolen, stolen) }, 4)
	}
	if parts := x.directories[3].Draw.Parts; len(parts) != 1 {
		t.Errorf("one member has had %d parts checked", len(parts))
	}
	x.settle(nil, 1, 2, 3)
	if honest.settle(nil, 4, 3, 2); !x.header(3).Same(honest.header(3)) {
		t.Error("false shares changed the directory")
	}
}

// signature is what some members' seeds and a copy of the state make of a message.
func signature(key *sharedkey.Key, message []byte, ids ...int) bls.Signature {
	var parts []bls.Partial
	for _, id := range ids {
		parts = append(parts, key.Share(seedOf("member", id)).Sign(message))
	}
	return must(bls.Combine(parts, len(parts)))
}

func TestOnlyAThresholdOfSeedsGiveATagOrABeacon(t *testing.T) {
	tier.Slow(t)
	for _, size := range []int{4, 7} {
		x, threshold := openCouncil(t, size).copied(), int(record.Threshold(size))
		for thieves := 1; thieves <= threshold; thieves++ {
			address := []byte("address")
			tag := x.TagKey().Sharing().Key().Verify(address, signature(x.TagKey(), address, upTo(thieves)...))
			drawn := signature(x.Key(), x.beaconStatement(2), upTo(thieves)...)
			beacon := record.Sum("beacon", drawn[:]) == x.header(2).Beacon
			if enough := thieves == threshold; tag != enough || beacon != enough {
				t.Errorf("%d seeds of %d give a tag: %v; a beacon: %v", thieves, size, tag, beacon)
			}
		}
	}
}

// Member 4 offers its deal of the main key as its deal of the tags' too.
func TestBlindSignaturesAreNotUnderTheMainKey(t *testing.T) {
	x := newCouncil(t, 4)
	x.settle(func(t *MemberReport) {
		if main, tags := t.Keys[mainKey], t.Keys[tagKey]; t.Member == 4 && main != nil && tags != nil {
			tags.Sharing, tags.Items = main.Sharing, main.Items
		}
	}, 1, 2, 3, 4)
	for _, y := range []*table{x, newTable(t)} {
		wanted := y.beaconStatement(9) // a home's key is the signature of another statement
		blinded, unblind := blssign.Blind(wanted)
		var parts []bls.Partial
		for _, id := range upTo(3) {
			parts = append(parts, bls.Partial{Member: uint16(id), Value: unblind(y.TagKey().Share(seedOf("member", id)).SignBlinded(blinded))})
		}
		got := must(bls.Combine(parts, 3))
		if !y.TagKey().Sharing().Key().Verify(wanted, got) || y.Key().Sharing().Key().Verify(wanted, got) {
			t.Error("a blind signature is wrong, or is good under the main key")
		}
	}
}

// A hostile member can replay what honest ones said in a history that was lost.
func TestShareForAnotherKeyIsNotHeldAgainstItsMember(t *testing.T) {
	lost, x := newCouncil(t, 4), newCouncil(t, 4)
	lost.time = lost.time.Add(time.Second)
	lost.keys = [keyCount]sharedkey.Key{}
	for _, y := range []*table{lost, x} {
		y.settle(nil, 1, 2, 3, 4)
		y.together(admit(0, 8), 1, 2, 3)
	}
	if lost.sharingID(0) == x.sharingID(0) {
		t.Fatal("the two histories have one key")
	}
	x.apply(lost.memberReport(1, nil), lost.memberReport(2, nil), lost.memberReport(3, nil))
	x.settle(nil, 1, 2, 3)
	x.header(0)
}

func TestAmendmentCannotRedrawABeacon(t *testing.T) {
	x := openCouncil(t, 4)
	x.time = x.network.Params().Start(1)
	x.together(nil, 2, 3, 4)
	unamended, approve := x.copied(), x.replaceFirst()
	unamended.settle(nil, 2, 3, 4)
	x.settle(func(t *MemberReport) { approve(t); t.BeaconParts = nil }, 2, 3, 4)
	x.settle(nil, 2, 3, 4)
	if x.network.Roster().Version != 1 || !x.header(3).Same(unamended.header(3)) {
		t.Fatal("the amendment failed, or changed a directory that had been drafted")
	}
	for _, y := range []*table{x, unamended} {
		y.time = y.network.Params().Start(2)
	}
	x.settle(nil, 3, 4, 5)
	if unamended.settle(nil, 2, 3, 4); x.header(4).Beacon != unamended.header(4).Beacon {
		t.Error("a change of members gives a choice of beacons")
	}
	if address := []byte("address"); signature(x.TagKey(), address, 3, 4, 5) != signature(unamended.TagKey(), address, 1, 2, 3) {
		t.Error("a change of members gives an address another tag")
	}
	old := unamended.Key().Share(seedOf("member", 1)).Sign(nil)
	if x.Key().Share(seedOf("member", 1)) != nil || x.Key().Sharing().Verify(nil, old) {
		t.Error("the member who left still holds a part of the key")
	}
}

func TestNoRosterIsSignedBeforeItsMembersHaveTheKeys(t *testing.T) {
	x := openCouncil(t, 4)
	approve := x.replaceFirst()
	x.settle(func(t *MemberReport) { approve(t); t.Keys[tagKey] = nil }, 1, 2, 3, 4)
	if x.amendment == nil || len(x.amendment.Signatures) > 0 {
		t.Fatal("the roster was signed")
	}
	if x.settle(nil, 2, 3, 4); x.network.Roster().Version != 1 {
		t.Error("the amendment never passed")
	}
}
