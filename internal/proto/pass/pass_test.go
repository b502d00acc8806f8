package pass

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/wire"
)

var (
	council  = recordtest.New(recordtest.Roster(7, time.Unix(1e9, 0)))
	lifeline = record.Seed{9}.Box()
	identity = record.Seed{1}
	home     = recordtest.Home(1)
	portal   = record.Portal{Key: record.Key{1}, Operator: record.Key{2}}
)

func issue(w Week) *Held {
	_, held := Ask(council.ID(), identity, home, w)
	held.Votes = council.Votes(held.Statement(council.ID()))
	return held
}

func callOf(t testing.TB, held *Held) []byte {
	sealed, _, err := held.Call(council.ID(), lifeline.Key(), portal)
	if err != nil {
		t.Fatal(err)
	}
	return sealed
}

func TestOnlyTheHolderOfALivePassIsAdmitted(t *testing.T) {
	for name, c := range map[string]struct {
		now   Week
		spoil func(*Held)
		want  error
	}{
		"its week":       {10, func(*Held) {}, nil},
		"a slow clock":   {9, func(*Held) {}, nil},
		"its last week":  {10 + Life, func(*Held) {}, nil},
		"expired":        {11 + Life, func(*Held) {}, record.ErrExpired},
		"early":          {8, func(*Held) {}, record.ErrEarly},
		"too few votes":  {10, func(h *Held) { h.Votes = h.Votes[1:] }, record.ErrForged},
		"one vote twice": {10, func(h *Held) { h.Votes[0] = h.Votes[1] }, record.ErrForged},
		"another serial": {10, func(h *Held) { h.Serial[0]++ }, record.ErrForged},
		"another week":   {10, func(h *Held) { h.Week++ }, record.ErrForged},
		"someone else's": {10, func(h *Held) { h.Secret[0]++ }, record.ErrForged},
		"made one's own": {10, func(h *Held) { h.Secret[0]++; h.Holder = h.Secret.Signer().Key() }, record.ErrForged},
	} {
		held := issue(10)
		c.spoil(held)
		who, err := Answer(council.Network, lifeline, c.now, callOf(t, held))
		if !errors.Is(err, c.want) || err == nil && (who.week != 10 || who.serial != held.Serial || who.to != portal || len(who.key) != keySize) {
			t.Errorf("%s: got %v, %v; want %v", name, who, err, c.want)
		}
	}
}

func TestALifelineCannotPassACallOnToAnother(t *testing.T) {
	plain, _, _ := lifeline.Open(council.ID(), "call", callOf(t, issue(0)))
	other := record.Seed{8}.Box()
	resealed, _, _ := other.Key().Seal(council.ID(), "call", plain)
	if _, err := Answer(council.Network, other, 0, resealed); !errors.Is(err, record.ErrForged) {
		t.Errorf("got %v", err)
	}
}

func TestAnIdentityHasOneSerialAWeek(t *testing.T) {
	q, held := Ask(council.ID(), identity, home, 3)
	if q.Holder = (record.Key{7}); q.Pass(home).Serial != held.Serial {
		t.Error("another holder's key brought another allowance")
	}
	if q.Verify(council.ID()) == nil {
		t.Error("the holder's key can be replaced on the way")
	}
	_, neighbour := Ask(council.ID(), record.Seed{2}, home, 3)
	if next := issue(4); neighbour.Serial == held.Serial || next.Serial == held.Serial || next.Holder == held.Holder {
		t.Error("two passes can be linked")
	}
}

func TestACallNamesNoIdentityOrHome(t *testing.T) {
	held := issue(0)
	sealed := callOf(t, held)
	plain, _, _ := lifeline.Open(council.ID(), "call", sealed)
	key, name := identity.Signer().Key(), home.Name()
	if slices.ContainsFunc([][]byte{key[:8], name[:8], home.Secret[:8]}, func(secret []byte) bool { return bytes.Contains(plain, secret) }) {
		t.Error("the lifeline sees one")
	}
	if !bytes.Contains(plain, held.Serial[:]) || bytes.Contains(sealed, held.Serial[:]) {
		t.Error("the lifeline, and not its front, should see the serial")
	}
}

func BenchmarkAnswer(b *testing.B) {
	for sealed := callOf(b, issue(0)); b.Loop(); {
		Answer(council.Network, lifeline, 0, sealed)
	}
}

func BenchmarkSign(b *testing.B) {
	member := recordtest.MemberSeed(1).Signer()
	for q, _ := Ask(council.ID(), identity, home, 0); b.Loop(); {
		q.Verify(council.ID())
		member.Sign(q.Pass(home).Statement(council.ID()))
	}
}

func TestRenewalsAreSpreadOverAWeeksFirstDay(t *testing.T) {
	const people, parts = 2400, 24
	p := council.Params()
	var passes []*Held
	for i := range people {
		_, held := Ask(council.ID(), recordtest.Seed("person %d", i), home, 3)
		passes = append(passes, held)
	}
	staleAt := func(now time.Time) (n int) {
		for _, held := range passes {
			if held.Stale(p, p.EpochAt(now), now) {
				n++
			}
		}
		return n
	}
	begins, day := p.Start(4*WeekEpochs), RenewalEpochs*p.Epoch
	if staleAt(begins.Add(-time.Second)) != 0 || staleAt(begins.Add(day)) != people || staleAt(p.Start(5*WeekEpochs)) != people {
		t.Error("passes should be stale from the end of the next week's first day, and not in their own")
	}
	for at := begins; at.Before(begins.Add(day)); at = at.Add(day / parts) {
		if n := staleAt(at.Add(day/parts)) - staleAt(at); n > 3*people/parts/2 {
			t.Errorf("%d of %d ask in one part of %d", n, people, parts)
		}
	}
}

func TestAPassInACallIsForThatCallAndItsOperatorAlone(t *testing.T) {
	operator, held := record.Seed{9}.Signer(), issue(10)
	for name, c := range map[string]struct {
		before func(*Held)
		after  func(*message.Call)
		reader record.Signer
		want   error
	}{
		"as it was sent":   {reader: operator},
		"another operator": {reader: record.Seed{8}.Signer(), want: record.ErrSealed},
		"another call":     {after: func(c *message.Call) { c.Sealed[0]++ }, reader: operator, want: record.ErrForged},
		"another serial":   {before: func(h *Held) { h.Serial[0]++ }, reader: operator, want: record.ErrForged},
		"someone else's":   {before: func(h *Held) { h.Secret[0]++ }, reader: operator, want: record.ErrForged},
	} {
		h, sent, got := *held, message.Call{Operator: operator.Key()}, new(message.Call)
		if c.before != nil {
			c.before(&h)
		}
		if err := errors.Join(h.ShowIn(council.ID(), &sent), wire.Unmarshal(wire.Marshal(&sent), got)); err != nil {
			t.Fatal(err)
		}
		if c.after != nil {
			c.after(got)
		}
		if serial, err := ShownIn(council.Network, c.reader.Box(), 10, got); !errors.Is(err, c.want) || err == nil && serial != held.Serial {
			t.Errorf("%s: %v", name, err)
		}
	}
	held.Votes = make([]record.Vote, record.MaxMembers)
	call := message.Call{Operator: operator.Key()}
	if err := held.ShowIn(council.ID(), &call); err != nil || len(call.Pass) > message.MaxShownPass {
		t.Errorf("the longest has %d bytes: %v", len(call.Pass), err)
	}
}

func BenchmarkShownIn(b *testing.B) {
	operator := record.Seed{9}.Signer()
	call, box := message.Call{Operator: operator.Key()}, operator.Box()
	issue(10).ShowIn(council.ID(), &call)
	for b.Loop() {
		if _, err := ShownIn(council.Network, box, 10, &call); err != nil {
			b.Fatal(err)
		}
	}
}
