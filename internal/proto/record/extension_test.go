package record_test

import (
	"errors"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/wire"
)

const newField = "\x00\xff a field of a later revision"

func TestARegistrationsSignaturesCoverFieldsThatTheReaderDoesNotKnow(t *testing.T) {
	c, relay := seated(4)
	relay.Registration.Extension, relay.Registration.Grant.Extension = newField, newField
	relay.Contact.Carrier = 200
	relay.Regrant(c, home)
	raw := relay.Register(genesis.Add(time.Minute))
	entry, err := record.VerifyRegistration(c.Network, raw)
	if err != nil || string(entry.Bytes()) != string(raw) {
		t.Fatalf("it was refused or changed: %v", err)
	}
	if opened, err := entry.Open(c.HomeKey(home)); err != nil || opened.Contact() != relay.Contact {
		t.Fatalf("got %+v, %v", opened.Contact(), err)
	}

	stripped, regranted := relay.Registration, relay.Registration
	stripped.Extension, regranted.Grant.Extension = "", ""
	for name, raw := range map[string][]byte{
		"a node removes the relay's field":       wire.Marshal(&stripped),
		"the relay removes the council's field":  regranted.Sign(c.ID(), relay.Signer),
		"a node adds a byte after the signature": append(raw, 0),
	} {
		if _, err := record.VerifyRegistration(c.Network, raw); err == nil {
			t.Error("it verifies after", name)
		}
	}
}

func TestAHeadersSignaturesCoverItsExtension(t *testing.T) {
	c, _ := seated(4)
	h := keyspace.Header{Shards: 1, Extension: newField}
	h.Signatures = c.Votes(h.Statement(c.ID()))
	stripped := h
	stripped.Extension = ""
	if _, err := h.Verify(c.Network); err != nil {
		t.Error(err)
	}
	if _, err := stripped.Verify(c.Network); err == nil || h.Same(stripped) {
		t.Error("the extension can be removed")
	}
}

func TestOnlyAThresholdCanSayThatAProgramIsTooOld(t *testing.T) {
	c := recordtest.New(recordtest.Roster(7, genesis))
	next := *c.Roster()
	next.Version, next.Extension = 1, newField
	honest := c.Votes(next.Statement(c.ID()))
	stripped := next
	stripped.Extension, stripped.Signatures = "", honest

	next.Params.MinRevision = record.Revision + 1
	votes := c.Votes(next.Statement(c.ID()))
	for _, next.Signatures = range [][]record.Vote{nil, honest, votes[1:]} {
		if err := c.Extend(next); !errors.Is(err, record.ErrForged) || c.TooOld() {
			t.Fatalf("with %d false or too few votes: %v", len(next.Signatures), err)
		}
	}
	if c.Extend(stripped) == nil {
		t.Fatal("a roster's extension can be removed")
	}
	next.Signatures = votes
	if err := c.Extend(next); err != nil || !c.TooOld() {
		t.Fatal("the council was not believed:", err)
	}
	if saved, err := record.ParseNetwork(c.File()); err != nil || saved.Roster().Extension != newField {
		t.Error("the network file lost the extension:", err)
	}
}

func TestALinkMayHaveMoreFields(t *testing.T) {
	c, _ := seated(4)
	link := c.Link().Dated(time.Now())
	text := "hopscotch://" + record.EncodeLink(wire.Func(func(c *wire.Codec) { link.Code(c); c.Fixed([]byte(newField)) }))
	if got, err := record.ParseLink(text); err != nil || got.String() != link.String() {
		t.Errorf("got %v, %v", got, err)
	}
	if _, err := record.ParseLink(text[:len(text)-4]); err == nil {
		t.Error("a link that was cut short among its new fields was accepted")
	}
}

// The programs from before the second rules are revision 1.
func TestARosterCanRetireTheFirstPrograms(t *testing.T) {
	r := recordtest.Roster(4, time.Now())
	r.Params.MinRevision = 2
	if recordtest.New(r).Network.TooOld() {
		t.Error("a roster that tells them to update says the same to this program")
	}
}
