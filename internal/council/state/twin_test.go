package state

import (
	"bytes"
	"flag"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"example.com/hopscotch/internal/council/moves"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/testbed/tier"
)

var moreWalks = flag.Uint64("walks", 0, "how many more TestAStateThatIsLoadedIsTheStateThatWasSaved takes")

// A twin is saved and loaded before every block, and must stay like the state that never is.
func TestAStateThatIsLoadedIsTheStateThatWasSaved(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	origin, tried := walkOrigin(t), coverage{}
	seeds := []uint64{0, 1, 2, 16, 56, 104} // 16 shows bug 1201, and 104 bug 1202
	firstArmed := len(seeds)
	for i := range 3 + *moreWalks {
		seeds = append(seeds, 105+i)
	}
	for n, seed := range seeds {
		w := newWalk(origin, seed)
		// What the earlier rules damage meanwhile must be mended.
		upgradeAt, restoreAt := []int{120, 0, 0}[seed%3], 130+int(seed*37%500)
		homes, bought := map[record.Key]record.Home{}, map[[16]byte]bool{}
		for i := range 250 {
			if i == upgradeAt {
				w.mark = func(silent Portals) Portals { return w.WithUpgradeMark(silent) }
			}
			if i == restoreAt {
				w.beginEra(w.copied())
				w.State = must(Load(w.network, w.saved())) // as the ledger does
			}
			fail := func(what any) { t.Fatalf("walk %d, block %d: %v", seed, i, what) }
			twin, err := Load(w.network, w.saved())
			if err != nil {
				fail(err)
			}
			hash, block := w.block()
			if len(w.asked) > 0 { // The last release cannot walk these, and they use up no draw.
				block = append(block, Entry{PassRequest: &pass.Request{Identity: w.asked[i%len(w.asked)].Identity}})
			}
			if n >= firstArmed {
				w.tellOfAWave(block, i)
				block = append(block, w.armAndMove()...)
				block = append(block, Entry{Revoked: &RevokedReport{Member: uint16(1 + i%4), Operator: keyOf("operator", 0), Revoked: []record.Hash{{byte(i / 3)}}}})
				lost := message.HomeReceipt{Identity: keyOf("lost", i/2), Home: uint64(i % 5), Lane: uint8(i % 3), Relay: keyOf("any", i%w.relays), Epoch: w.Epoch()}
				block = append(block, Entry{Readmission: &message.Readmission{Receipt: lost}})
				block = append(block, Entry{Fronts: &record.Fronts{Of: record.Hash{byte(i / 50)}, Serial: uint64(i % 40), Now: w.network.Roster().Gateways}})
			}
			effects, digest := w.Apply(hash, encoded(block))
			if twin.seating.Rules() == seating.FirstRules {
				continue
			}
			if _, other := twin.Apply(hash, encoded(block)); !bytes.Equal(digest, other) {
				fail("the twin has another digest")
			}
			if !bytes.Equal(w.saved(), (&table{State: twin, t: t}).saved()) || w.answers(w.State) != w.answers(twin) {
				fail("the twin has another state")
			}
			for _, e := range block {
				tried.add(e)
			}
			tried["a short move that buys a home"] = tried["a short move that buys a home"] || slices.ContainsFunc(effects.Moves, func(o MoveOutcome) bool { return o.Home != 0 })
			if uint64(w.Epoch()) < w.seating.Settings().Spent { // so nobody may have been forgotten
				if err := w.checkHomes(block, effects, homes, bought); err != nil {
					fail(err)
				}
			}
		}
	}
	for what, done := range tried {
		if !done {
			t.Errorf("no walk has tried %s", what)
		}
	}
}

// tellOfAWave has the members' reports in the ith block count a crowd that keeps growing anew, and now and then find a portal strained.
func (w *walk) tellOfAWave(block []Entry, i int) {
	for _, e := range block {
		if r := e.MemberReport; r != nil && w.Follows(seating.Revision4Rules) {
			r.CutOff = new(People(i % 7 * 1000))
			if i/10%2 == 0 {
				*r.Silent = append(*r.Silent, StrainMark(keyOf("portal", i/20%3)))
			}
		}
	}
}

// armAndMove arms a voucher whose key other requests use too, and may spend it at once.
func (w *walk) armAndMove() []Entry {
	from, spare := w.usedKey(), w.key()
	voucher := w.network.Roster().Voucher(spare, w.Epoch(), w.network.Params().ClientEffort*oneOf[uint32](w, 1, 16))
	entries := []Entry{{Arming: &message.Arming{Voucher: voucher, From: from, Time: w.time}}}
	relay := moves.Of(w.seating, from).Relay
	move := message.ShortMove{
		From: from, Spare: [16]byte(spare[:]), Revision: record.Revision, Time: w.time, Relay: [8]byte(relay[:]),
		Reason: oneOf(w, message.ForBlock, message.ForRoom, message.ForVacancy), Avoid: oneOf(w, nil, []uint8{1}),
	}
	if w.oneIn(3) {
		entries = append(entries, Entry{Bundle: []message.ShortMove{move, move}})
	}
	return entries
}

// checkHomes checks that each identity keeps its home, and each voucher buys one.
func (w *walk) checkHomes(block []Entry, effects *Effects, homes map[record.Key]record.Home, bought map[[16]byte]bool) error {
	var spent [][16]byte
	for _, o := range effects.Moves {
		if o.Home != 0 {
			spent = append(spent, o.Spare)
		}
	}
	for _, key := range effects.Homed {
		homes[key], _ = w.HomeOf(key)
		for i, e := range block {
			if q := e.HomeRequest; q != nil && q.Identity == key && !q.Claim && effects.Outcomes[i] == (Outcome{}) {
				spent = append(spent, [16]byte(q.Voucher.Key[:]))
				break
			}
		}
	}
	for _, voucher := range spent {
		if bought[voucher] {
			return fmt.Errorf("voucher %x has bought two homes", voucher)
		}
		bought[voucher] = true
	}
	for key, home := range homes {
		if now, _ := w.HomeOf(key); now != home || w.hasHome(negative(key)) {
			return fmt.Errorf("identity %v has lost its home, or shares it with its negative", key)
		}
	}
	return nil
}

// answers returns what s tells clients and portals. Much of that is not saved, but worked out.
func (w *walk) answers(s *State) string {
	all := []any{s.seating.Counts(), s.prefixes, s.widePrefixes}
	for r := range s.seating.Relays() {
		all = append(all, r.State, r.Homes, r.Users, s.seating.Needed(r.Key), s.seating.Seats(r.Key, s.seating.Epoch()))
	}
	for _, q := range w.asked {
		home, _ := s.seating.HomeOf(q.Identity)
		prospect, relay := s.seating.Prospect(home)
		all = append(all, prospect, relay.Key[0], s.seating.NeedsRefill(home))
	}
	return fmt.Sprint(all...)
}

// A coverage says which kinds of entry, and which of their fields, have been tried. It finds new ones by itself.
type coverage map[string]bool

func (c coverage) add(e Entry) {
	c.fields(e)
	for _, kind := range reflect.ValueOf(e).Fields() {
		if kind.Kind() == reflect.Pointer && !kind.IsZero() {
			c.fields(kind.Elem().Interface())
		}
	}
	for _, m := range e.Bundle {
		c.fields(m)
	}
	var events control.Events
	if e.PortalEvents == nil || e.PortalEvents.Request.Decode(&events) != nil {
		return
	}
	for _, event := range events {
		c.fields(event)
		for change := control.Change(0); wire.Unmarshal(wire.Marshal(&control.Event{Change: change}), new(control.Event)) == nil; change++ {
			name := fmt.Sprint("change ", change)
			c[name] = c[name] || change == event.Change
		}
	}
}

// inert are the fields that a founded state ignores, or only stores.
var inert = []string{"MemberReport.Salt", "HomeRequest.ReplyKey", "HomeRequest.Signature", "Event.Attachment", "Event.Commitment", "Event.ContactBackup",
	"Request.Week", "Request.Holder", "Request.Signature", "Arming.Signature", "ShortMove.Signature", "RevokedReport.Signature",
	"HomeReceipt.Signature", "Readmission.Signature", "Fronts.Former", "Fronts.Signature"}

func (c coverage) fields(of any) {
	v := reflect.ValueOf(of)
	for field, value := range v.Fields() {
		name := v.Type().Name() + "." + field.Name
		c[name] = c[name] || !value.IsZero() || slices.Contains(inert, name)
	}
}
