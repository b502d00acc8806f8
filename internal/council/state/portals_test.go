package state

import (
	"slices"
	"testing"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/seating"
)

func TestSilenceTakesAMajority(t *testing.T) {
	x, portal := newTable(t), keyOf("portal", 0)
	deaf := func(t *MemberReport) { t.Silent = &Portals{portal, portal, portal} }
	if x.say(deaf, 1, 2); x.seating.Silent(portal) {
		t.Error("half of the members silenced a portal")
	}
	if x.say(deaf, 3); !x.seating.Silent(portal) {
		t.Error("a majority did not")
	}
	if loaded := must(Load(x.network, x.saved())); !loaded.seating.Silent(portal) {
		t.Error("a snapshot forgot it")
	}
	if x.say(func(t *MemberReport) { t.Silent = &Portals{} }, 3); x.seating.Silent(portal) {
		t.Error("it stayed silent")
	}
}

// tableOfOperators has a portal for each operator that is named.
func tableOfOperators(t *testing.T, operators ...int) *table {
	x := newTable(t)
	next := *x.network.Roster()
	next.Version, next.Portals = 1, nil
	for i, operator := range operators {
		next.Portals = append(next.Portals, record.Portal{Key: keyOf("portal", i), Operator: keyOf("operator", operator)})
	}
	x.say(func(t *MemberReport) { t.Approve = &next }, 1, 2, 3)
	x.reach(x.time)
	x.reach(x.time)
	if x.network.Roster().Version != 1 {
		t.Fatal("the roster was not adopted")
	}
	return x
}

func listing(list ...record.Key) func(*MemberReport) {
	return func(t *MemberReport) { t.Silent = new(Portals(list)) }
}

// Relays are drawn within an operator, so a flood at all its portals but one would give that one's relays all of its homes.
func TestStrainCountsOnlyAtAFewOfEachOperatorsPortals(t *testing.T) {
	x := tableOfOperators(t, 0, 1, 1, 1, 2, 2, 2, 2, 2, 2)
	x.seating.Upgrade(seating.Revision4Rules)
	for _, c := range []struct {
		what     string
		strained []int
		count    int
	}{
		{"an operator's only portal", []int{0}, 0},
		{"two of an operator's three", []int{1, 2}, 0},
		{"a third of two operators'", []int{1, 4, 5}, 3},
		{"one of three, while another operator claims it of all six", []int{1, 4, 5, 6, 7, 8, 9}, 1},
	} {
		var list []record.Key
		for _, i := range c.strained {
			list = append(list, StrainMark(keyOf("portal", i)))
		}
		if x.say(listing(list...), 1, 2, 3); len(x.strainedPortals()) != c.count {
			t.Errorf("with %s, %d count as strained", c.what, len(x.strainedPortals()))
		}
	}
}

// Bug 4431.
func TestStrainSteersNobody(t *testing.T) {
	x := tableOfOperators(t, 0, 0)
	if x.say(listing(StrainMark(keyOf("portal", 0))), 1, 2, 3, 4); len(x.strainedPortals()) > 0 {
		t.Error("the other portal's relays come first")
	}
}

func TestStrainTakesAMajorityAndCountsOnlyAtAFewPortals(t *testing.T) {
	x, portal := tableOfOperators(t, 0, 0), keyOf("portal", 0)
	mark := StrainMark(portal)
	x.seating.Upgrade(seating.Revision4Rules)
	if x.say(listing(mark, mark, mark), 1, 2); len(x.strainedPortals()) > 0 {
		t.Error("half of the members decided it")
	}
	if x.say(listing(mark), 3); !x.strainedPortals()[portal] || x.seating.Silent(portal) {
		t.Error("a majority did not, or silenced it")
	}
	if x.say(listing(portal), 1, 2); !x.strainedPortals()[portal] {
		t.Error("it seems well once some members no longer hear it")
	}
	if loaded := must(Load(x.network, x.saved())); !loaded.strainedPortals()[portal] {
		t.Error("a snapshot forgot it")
	}
	if x.say(listing(mark, StrainMark(keyOf("portal", 1))), 1, 2, 3); len(x.strainedPortals()) > 0 {
		t.Error("it counts though every portal is strained")
	}
}

func TestAPortalNeedsARelaysConsentToTakeItOver(t *testing.T) {
	x, relay := newTable(t), seedOf("relay", 0).Signer()
	sibling := record.Portal{Key: keyOf("sibling", 0), Operator: keyOf("operator", 0)}
	takes := func(consent record.Signature) bool {
		x.applyEvent(sibling, x.time, control.Event{Change: control.Attached, Relay: relay.Key(), Consent: consent})
		r, _ := x.seating.Relay(relay.Key())
		return r.Portal == sibling.Key
	}
	for name, consent := range map[string]record.Signature{
		"none":               {},
		"for another portal": relay.Sign(message.Consent(x.network.ID(), keyOf("portal", 0))),
		"by another relay":   seedOf("relay", 1).Signer().Sign(message.Consent(x.network.ID(), sibling.Key)),
	} {
		if takes(consent) {
			t.Fatalf("it was taken with consent: %s", name)
		}
	}
	if x.applyEvent(sibling, x.time, control.Event{Change: control.Gone, Relay: relay.Key(), Asked: true}); x.gone(relay.Key()) {
		t.Error("a sibling's word counted")
	}
	if !takes(relay.Sign(message.Consent(x.network.ID(), sibling.Key))) {
		t.Error("it could not move")
	}
}

func TestARemovedPortalIsSilent(t *testing.T) {
	x := newTable(t)
	next := *x.network.Roster()
	next.Version, next.Portals = 1, next.Portals[1:]
	x.say(func(t *MemberReport) { t.Approve = &next }, 1, 2, 3)
	x.reach(x.time)
	x.reach(x.time)
	if !x.seating.Silent(keyOf("portal", 0)) || x.seating.Silent(keyOf("portal", 1)) {
		t.Error("the portal that was removed is not the one that is silent")
	}
}

func TestAPortalIsToldOfItsOwnRelaysAndOfThoseThatLeaveIt(t *testing.T) {
	x, relay := newTable(t), seedOf("relay", 0).Signer()
	own, other := x.seating.PortalOf(relay.Key()), keyOf("portal", 1)
	sibling := record.Portal{Key: keyOf("sibling", 0), Operator: keyOf("operator", 0)}
	x.apply(x.memberReport(1, nil))
	before := x.Height()
	x.apply(x.memberReport(1, nil))
	consent := relay.Sign(message.Consent(x.network.ID(), sibling.Key))
	x.applyEvent(sibling, x.time, control.Event{Change: control.Attached, Relay: relay.Key(), Consent: consent})
	x.noteReport(sibling, relay.Key())
	told := func(s *State, portal record.Key, since uint64) bool {
		keys, _ := s.Changed(portal, since)
		return slices.Contains(keys, relay.Key())
	}
	if !told(x.State, own, before) || !told(x.State, sibling.Key, before) || x.HasChanged(other, before) {
		t.Error("the change is not for just those two")
	}
	for name, s := range map[string]*State{"running": x.State, "loaded": must(Load(x.network, x.saved()))} {
		if told(s, own, 0) || !told(s, sibling.Key, 0) {
			t.Errorf("a %s state's whole lists put it at the wrong portal", name)
		}
	}
}

func TestAPortalThatCannotSaveIsPassedOverOnlyIfAnotherCan(t *testing.T) {
	x, portal, other := tableOfOperators(t, 0, 1), keyOf("portal", 0), keyOf("portal", 1)
	count := func() int { return len(x.unsavingPortals(x.silentPortals())) }
	if x.say(listing(UnsavingMark(portal)), 1, 2); count() != 0 {
		t.Error("half of the members decided it")
	}
	if x.say(listing(UnsavingMark(portal)), 3); count() != 1 {
		t.Error("a majority did not")
	}
	for _, mark := range []record.Key{UnsavingMark(other), other} {
		if x.say(listing(UnsavingMark(portal), mark), 1, 2, 3); count() != 0 {
			t.Error("it is passed over though no other portal would do")
		}
	}
}
