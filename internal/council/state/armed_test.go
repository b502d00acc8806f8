package state

import (
	"bytes"
	"crypto/sha512"
	"slices"
	"testing"
	"time"

	"filippo.io/edwards25519"

	"example.com/hopscotch/internal/council/moves"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/varnia/genesis"
)

// arming arms a newcomer's voucher for a key.
func (x *table) arming(spare int, from record.Key) Entry {
	return Entry{Arming: message.NewArming(x.network.ID(), seedOf("newcomer", spare).Signer(), *x.homeRequest(spare).HomeRequest.Voucher, from, x.time)}
}

func (x *table) shortMove(spare int, from record.Seed, why message.Reason) Entry {
	move := message.Move{Time: x.time, Relay: moves.Of(x.seating, from.Signer().Key()).Relay, Reason: why}
	return Entry{Bundle: []message.ShortMove{*message.NewShortMove(x.network.ID(), from.Signer(), keyOf("newcomer", spare), move, nil)}}
}

// moves applies a bundle of one move, and reports whether it bought a home.
func (x *table) moves(e Entry) bool { return x.apply(e).Moves[0].Home != 0 }

func all(bundle []message.ShortMove) []message.ShortMove { return bundle }

func TestAShortMoveDoesJustWhatALongOneDoes(t *testing.T) {
	const people = 60
	long, short := newTableOf(t, people), newTableOf(t, people)
	for i := range people {
		short.apply(short.arming(i, keyOf("client", i)))
		long.apply()
	}
	if short.seating.Counts() != long.seating.Counts() || short.seating.Armed() != people {
		t.Fatalf("arming %d changed the counts to %+v", short.seating.Armed(), short.seating.Counts())
	}
	moved := 0
	for i := range people {
		from, why, avoid := seedOf("client", i).Signer(), message.Reason(i)%message.Reasons, []uint8{message.AvoidIPv6, 1}[:i%3]
		e := long.moving(i, moves.Of(long.seating, from.Key()).Relay, why)
		e.HomeRequest.Avoid = avoid
		e.HomeRequest.Sign(long.network.ID(), seedOf("newcomer", i).Signer(), &from)
		m := message.NewShortMove(short.network.ID(), from, keyOf("newcomer", i), *e.HomeRequest.Move, avoid)
		long.Apply(record.Hash{byte(i)}, [][]byte{wire.Marshal(&e)})
		effects, _ := short.Apply(record.Hash{byte(i)}, [][]byte{wire.Marshal(&Entry{Bundle: []message.ShortMove{*m}})})
		want, _ := long.HomeOf(keyOf("newcomer", i))
		got, _ := short.HomeOf(keyOf("newcomer", i))
		if got != want || uint64(effects.Moves[0].Home) != want.ID || short.seating.Left(from.Key()) != long.seating.Left(from.Key()) {
			t.Fatalf("for %v it got home %d, and a long move %d", why, got.ID, want.ID)
		}
		moved += len(effects.Homed)
	}
	if moved < people/2 || short.seating.Counts() != long.seating.Counts() || short.seating.Armed() != people-moved {
		t.Errorf("%d moved, %d are armed, and the counts are %+v", moved, short.seating.Armed(), short.seating.Counts())
	}
}

// A hostile proposer may put any well-signed move in a block, at any time, as often as it likes.
func TestAShortMoveGivesOnlyWhatWasSigned(t *testing.T) {
	gone := func(x *table) {
		x.apply(x.report(0, x.time, control.Event{Change: control.Gone, Relay: x.firstRelay()}))
	}
	invite := func(claim bool) func(*table) {
		return func(x *table) {
			e := x.homeRequest(0)
			e.HomeRequest.Claim = claim
			e.HomeRequest.Sign(x.network.ID(), seedOf("friend", 0).Signer(), new(seedOf("newcomer", 0).Signer()))
			x.apply(e)
		}
	}
	for name, c := range map[string]struct {
		why       message.Reason
		meanwhile func(*table)
		spent     bool
	}{
		"nothing has changed (control)":        {meanwhile: func(x *table) { x.reach(x.time.Add(timing.MoveLife)) }, spent: true},
		"it has expired":                       {meanwhile: func(x *table) { x.reach(x.time.Add(timing.MoveLife + time.Second)) }},
		"a successor is due, and comes":        {meanwhile: gone},
		"the member lied that none would come": {why: message.ForVacancy, meanwhile: func(*table) {}},
		"an invitee has claimed the voucher":   {meanwhile: invite(true)},
		"an invitee has spent it":              {meanwhile: invite(false)},
		"it has been armed for another": {meanwhile: func(x *table) {
			x.reach(x.time.Add(time.Second))
			x.apply(x.arming(0, keyOf("client", 1)))
		}},
	} {
		x := newTable(t)
		x.apply(x.arming(0, keyOf("client", 0)))
		move := x.shortMove(0, seedOf("client", 0), c.why)
		c.meanwhile(x)
		users := x.seating.Counts().Users
		if first, again := x.moves(move), x.moves(move); first != c.spent || again {
			t.Errorf("%s: it bought a home %v, and again %v", name, first, again)
		}
		if x.hasHome(keyOf("newcomer", 0)) != c.spent || x.seating.Left(keyOf("client", 0)) != c.spent || x.seating.Counts().Users != users {
			t.Errorf("%s: the state differs from the outcome", name)
		}
	}
}

func TestOnlyTheIdentityCanSpendAnArmedVoucherOnItsMove(t *testing.T) {
	x := newTable(t)
	if x.moves(x.shortMove(0, seedOf("client", 0), message.ForBlock)) {
		t.Error("a voucher was spent that was never shown")
	}
	x.apply(x.arming(0, keyOf("client", 0)))
	for _, signer := range []record.Seed{seedOf("client", 1), seedOf("newcomer", 0)} {
		if x.moves(x.shortMove(0, signer, message.ForBlock)) {
			t.Error("another key spent it")
		}
	}
	old := x.shortMove(0, seedOf("client", 0), message.ForBlock)
	old.Bundle[0].Revision = uint16(x.network.Params().MinRevision - 1) // Apply leaves signatures to Verify.
	if effects, _ := x.Apply(record.Hash{}, [][]byte{wire.Marshal(&old)}); len(effects.Homed) > 0 {
		t.Error("a client that is too old spent it")
	}
	if !x.spends(x.moving(0, x.firstRelay(), message.ForBlock)) || x.seating.Armed() != 0 {
		t.Error("a long move could not spend it, or left it armed")
	}
}

func TestEveryByteOfAnArmingAndOfAShortMoveCounts(t *testing.T) {
	x := newTable(t)
	move := x.shortMove(0, seedOf("client", 0), message.ForBlock)
	if size := len(wire.Marshal(&move.Bundle[0])); size != 132 {
		t.Errorf("a move has %d bytes", size)
	}
	move.Bundle = append(move.Bundle, *message.NewShortMove(x.network.ID(), seedOf("client", 1).Signer(), keyOf("newcomer", 1), message.Move{Time: x.time}, []uint8{1, 2}))
	for _, e := range []Entry{x.arming(0, keyOf("client", 0)), move} {
		raw := wire.Marshal(&e)
		if Verify(x.network, raw) != nil || !VerifyAll(x.network, [][]byte{raw}, all) {
			t.Fatal("the genuine one fails")
		}
		for i := range raw {
			raw[i] ^= 1
			if Verify(x.network, raw) == nil || VerifyAll(x.network, [][]byte{raw}, all) {
				t.Errorf("byte %d of %d can be changed", i, len(raw))
			}
			raw[i] ^= 1
		}
	}
}

// Verifiers that multiply by the cofactor take such a signature, and others do not. Were it to pass in a
// proposer's batch and fail at the other members, one client could have every block refused.
func TestASignatureOfMixedOrderHasOneVerdict(t *testing.T) {
	x := newTable(t)
	torsion := must(new(edwards25519.Point).SetBytes(make([]byte, 32))) // of order 4
	secret := must(edwards25519.NewScalar().SetBytesWithClamping(bytes.Repeat([]byte{7}, 32)))
	key := new(edwards25519.Point).ScalarBaseMult(secret)
	for i := range 32 {
		m := x.shortMove(i, seedOf("client", 0), message.ForBlock).Bundle[0]
		nonce := must(edwards25519.NewScalar().SetBytesWithClamping(bytes.Repeat([]byte{byte(8 * i)}, 32)))
		a, r := new(edwards25519.Point).Set(key), new(edwards25519.Point).ScalarBaseMult(nonce)
		mixed := []*edwards25519.Point{a, r}[i%2]
		mixed.Add(mixed, torsion)
		m.From = record.Key(a.Bytes())
		_ = m.VerifyWith(func(_ record.Key, statement []byte, _ record.Signature) bool {
			sum := sha512.Sum512(slices.Concat(r.Bytes(), a.Bytes(), statement))
			s := edwards25519.NewScalar().MultiplyAdd(must(edwards25519.NewScalar().SetUniformBytes(sum[:])), secret, nonce)
			m.Signature = record.Signature(slices.Concat(r.Bytes(), s.Bytes()))
			return true
		}, x.network.ID())
		alone := wire.Marshal(&Entry{Bundle: []message.ShortMove{m}})
		among := wire.Marshal(&Entry{Bundle: append(slices.Repeat(x.shortMove(0, seedOf("client", 1), message.ForBlock).Bundle, 4*i), m)})
		if Verify(x.network, alone) != nil || Verify(x.network, among) != nil || !VerifyAll(x.network, [][]byte{among}, all) {
			t.Errorf("signature %d fails somewhere", i)
		}
	}
}

func TestAVoucherIsArmedForFewKeysAndNoReplayCounts(t *testing.T) {
	x := newTable(t)
	var earlier []Entry
	for i := range 10 {
		e := x.arming(0, keyOf("client", i))
		taken := !x.apply(e).Outcomes[0].Refused
		x.reach(x.time.Add(time.Second))
		earlier = append(earlier, e, x.arming(0, keyOf("client", min(i, 7))))
		x.reach(x.time.Add(time.Second))
		x.apply(earlier[:min(len(earlier), 16)]...)
		if taken != (i < 8) || !x.IsArmed(keyOf("newcomer", 0), keyOf("client", min(i, 7))) {
			t.Fatalf("arming %d was taken: %v", i, taken)
		}
	}
}

func TestSparesThatAreArmedInAChainMoveOneAfterAnother(t *testing.T) {
	x := newTable(t)
	x.apply(x.arming(0, keyOf("client", 0)), x.arming(1, keyOf("newcomer", 0)))
	if !x.moves(x.shortMove(0, seedOf("client", 0), message.ForBlock)) || !x.moves(x.shortMove(1, seedOf("newcomer", 0), message.ForBlock)) {
		t.Fatal("a move failed")
	}
	if !x.seating.Left(keyOf("newcomer", 0)) || !x.apply(x.arming(0, keyOf("client", 1))).Outcomes[0].Refused {
		t.Error("the first spare stayed in its home, or was armed again once spent")
	}
}

func TestAnArmingLastsAsLongAsItsVoucher(t *testing.T) {
	x := newTable(t)
	arming := x.arming(0, keyOf("client", 0))
	x.apply(arming)
	p := x.network.Params()
	for age := uint32(1); age < p.VoucherLife+8; age++ {
		x.reach(x.time.Add(p.Epoch))
		_, pays := x.Judge(&x.shortMove(0, seedOf("client", 0), message.ForBlock).Bundle[0], x.time)
		if refused := x.apply(arming).Outcomes[0].Refused; pays != (age < p.VoucherLife) || refused == pays {
			t.Fatalf("after %d epochs it pays: %v, and arming is refused: %v", age, pays, refused)
		}
	}
	if x.seating.Armed() != 0 {
		t.Error("it is never forgotten")
	}
}

func TestArmingsAreInSnapshots(t *testing.T) {
	x := newTable(t)
	for i := range 20 { // with keys of both signs
		x.apply(x.arming(i, keyOf("client", i)))
	}
	saved, save := x.saved(), x.Freeze()
	x.apply(x.shortMove(0, seedOf("client", 0), message.ForRoom))
	var frozen bytes.Buffer
	if err := save(&frozen); err != nil || !bytes.Equal(frozen.Bytes(), saved) {
		t.Fatal("a later move changed a frozen state", err)
	}
	x.State = must(Load(x.network, saved))
	for i := range 20 {
		if !x.moves(x.shortMove(i, seedOf("client", i), message.ForRoom)) || !x.hasHome(keyOf("newcomer", i)) {
			t.Errorf("person %d cannot move", i)
		}
	}
}

// A released program cannot read these entries, and must reach the same digest.
func TestNothingIsArmedUnderEarlierRules(t *testing.T) {
	x, released := newTable(t), newTable(t)
	block := [][]byte{wire.Marshal(new(x.arming(0, keyOf("client", 0)))), wire.Marshal(new(x.shortMove(0, seedOf("client", 0), message.ForBlock)))}
	x.seating.Upgrade(seating.MendedRules)
	released.seating.Upgrade(seating.MendedRules)
	_, got := x.Apply(record.Hash{}, block)
	_, want := released.Apply(record.Hash{}, [][]byte{{0}, {0}})
	if !bytes.Equal(got, want) || !bytes.Equal(x.saved(), released.saved()) {
		t.Error("the states differ")
	}
}

func TestAnArmingSurvivesAChangeOfMembers(t *testing.T) {
	t.Parallel()
	x := newTable(t)
	x.apply(x.arming(0, keyOf("client", 0)))
	x.settle(x.replaceFirst(), 2, 3, 4)
	if x.network.Roster().Version != 1 || !x.moves(x.shortMove(0, seedOf("client", 0), message.ForBlock)) {
		t.Errorf("under roster %d it cannot move", x.network.Roster().Version)
	}
}

// A lost history may have spent the voucher, and so given it one home already.
func TestAnArmingSurvivesARestoreJustIfItsVoucherDoes(t *testing.T) {
	for _, whole := range []bool{true, false} {
		x := newTable(t)
		arming := x.arming(0, keyOf("client", 0))
		x.apply(arming)
		last := x.network.Roster()
		first := *last
		first.Version, first.FirstEpoch = 1, x.FirstUndrawn(0)
		first.Era, first.EraName = first.NewEra(x.time)
		if whole {
			first.Whole = last.WholeAt(x.Height())
		}
		for _, m := range first.Members {
			first.Signatures = append(first.Signatures, record.Vote{Member: m.ID, Signature: seedOf("member", int(m.ID)).Signer().Sign(first.Statement(x.network.ID()))})
		}
		x.State = must(Load(x.network, x.saved()))
		must(0, x.BeginEra(&first))
		armed := x.IsArmed(keyOf("newcomer", 0), keyOf("client", 0))
		x.apply(arming)
		if moved := x.moves(x.shortMove(0, seedOf("client", 0), message.ForBlock)); armed != whole || moved != whole {
			t.Errorf("with whole %v it is armed: %v, and moves: %v", whole, armed, moved)
		}
	}
}

func TestARelayThatPeopleLeaveIsToldSoButNotGrantedAgain(t *testing.T) {
	const people = 100
	x := newTableOf(t, people)
	relay := x.firstRelay()
	portal := x.seating.PortalOf(relay)
	x.apply(x.memberReport(1, nil))
	before := x.Height()
	for i := 0; i < people && !x.Status(x.network.Roster().Portals[0], relay).Left; i++ {
		if x.genesis.Homes[i] == x.genesis.Homes[0] {
			x.apply(x.arming(i, keyOf("client", i)))
			x.moves(x.shortMove(i, seedOf("client", i), message.ForBlock))
		}
	}
	lists := func() (told, granted bool) {
		changed, _ := x.Changed(portal, before)
		regranted, _ := x.Regranted(portal, before)
		return slices.Contains(changed, relay), slices.Contains(regranted, relay)
	}
	if told, granted := lists(); !told || granted {
		t.Errorf("once people have left, it is told: %v, and granted: %v", told, granted)
	}
	x.apply(x.report(0, x.time, control.Event{Change: control.Gone, Relay: relay}))
	if told, granted := lists(); !told || !granted {
		t.Errorf("once it has gone, it is told: %v, and granted: %v", told, granted)
	}
}

// The counts of two such members are equal, and bundles are applied after their own block's digest.
func TestAMemberWhoseMoversGotOtherHomesDiffersInTheNextDigest(t *testing.T) {
	const people = 4
	next := func(draw byte, restarts bool) (homes []seating.HomeID, digest []byte) {
		x := newTableWith(t, func(f *genesis.Founding) {
			for i := range people {
				f.Identities = append(f.Identities, keyOf("client", i))
			}
			for i := range 1000 { // so that several homes are open
				tag := record.Hash(keyOf("more", i))
				f.Relays = append(f.Relays, genesis.Relay{Portal: keyOf("portal", 0), Relay: record.Key(tag), Tags: control.Tags{Address: tag, Prefix: tag, WidePrefix: tag}})
			}
		})
		var bundle []message.ShortMove
		for i := range people {
			x.apply(x.arming(i, keyOf("client", i)))
			bundle = append(bundle, x.shortMove(i, seedOf("client", i), message.ForBlock).Bundle...)
		}
		effects, _ := x.Apply(record.Hash{draw}, [][]byte{wire.Marshal(&Entry{Bundle: bundle})})
		for _, outcome := range effects.Moves {
			homes = append(homes, outcome.Home)
		}
		if restarts {
			var saved bytes.Buffer
			if err := x.Save(&saved); err != nil {
				t.Fatal(err)
			}
			x.State = must(Load(x.network, saved.Bytes()))
		}
		_, digest = x.Apply(record.Hash{}, nil)
		return homes, digest
	}
	homes, digest := next(0, false)
	if _, again := next(0, true); !bytes.Equal(again, digest) {
		t.Error("a member that loaded a snapshot differs")
	}
	diverged := 0
	for draw := range byte(3) {
		if others, theirs := next(1+draw, false); !slices.Equal(others, homes) {
			diverged++
			if bytes.Equal(theirs, digest) {
				t.Errorf("homes %v and %v give one digest", homes, others)
			}
		}
	}
	if diverged == 0 {
		t.Error("no draw gave other homes")
	}
}
