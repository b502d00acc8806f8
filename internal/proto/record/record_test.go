package record_test

import (
	"bytes"
	"errors"
	"math/bits"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/wire/wiretest"
)

var genesis = time.UnixMilli(1_800_000_000_000)

const home = 42

func seated(members int) (recordtest.Council, *recordtest.Relay) {
	c := recordtest.New(recordtest.Roster(members, genesis))
	return c, c.Seat(home, 0, record.Region{1}, 0, 1)
}

func TestOpeningTakesAThresholdOfKeys(t *testing.T) {
	for _, members := range []int{1, 4, 7} {
		c, relay := seated(members)
		raw := relay.Register(genesis.Add(time.Minute))
		if ip := relay.Contact.Addr.Addr().As4(); bytes.Contains(raw, ip[:]) {
			t.Fatal("the address is in the clear")
		}
		entry, err := record.VerifyRegistration(c.Network, raw)
		if err != nil {
			t.Fatal(err)
		}
		dealer, statement := c.Dealer(), recordtest.Home(home).Name().Statement(c.ID())
		for subset := range uint(1) << members {
			var parts []bls.Partial
			for _, m := range c.Roster().Members {
				if subset>>(m.ID-1)&1 == 1 {
					parts = append(parts, dealer.Share(m.ID).Sign(statement))
				}
			}
			key, _ := bls.Combine(parts, len(parts))
			opened, err := entry.Open(key)
			if bits.OnesCount(subset) < int(c.Roster().Threshold) {
				if !errors.Is(err, record.ErrSealed) {
					t.Fatalf("keys %b of %d: got %v", subset, members, err)
				}
			} else if err != nil || opened.Contact() != relay.Contact {
				t.Fatalf("keys %b of %d: got %+v, %v", subset, members, opened, err)
			}
		}
		if _, err := entry.Open(c.HomeKey(home + 1)); !errors.Is(err, record.ErrSealed) {
			t.Fatalf("another home's keys: got %v", err)
		}
	}
}

func TestARenewalIsNotOpenedAgain(t *testing.T) {
	c, relay := seated(4)
	renew := func() *record.Entry {
		entry, err := record.VerifyRegistration(c.Network, relay.Register(genesis.Add(time.Minute)))
		if err != nil {
			t.Fatal(err)
		}
		return entry
	}
	known, err := renew().Open(c.HomeKey(home))
	if err != nil {
		t.Fatal(err)
	}
	renewal, noKey := renew(), record.HomeKey{}
	if got, err := renewal.Open(noKey, known.Opener()); err != nil || got.Entry != renewal || got.Contact() != relay.Contact {
		t.Errorf("a renewal: got %+v, %v", got, err)
	}

	sealed := relay.Registration.Sealed
	relay.Contact.Salt[0]++
	relay.Regrant(c, home)
	relay.Registration.Sealed = sealed
	if _, err := renew().Open(noKey, known.Opener()); !errors.Is(err, record.ErrForged) {
		t.Errorf("a known contact under a grant for another: got %v", err)
	}
}

func TestARelaysNextContactOpensWithoutTheKeyOnlyInTheSameHome(t *testing.T) {
	c, relay := seated(4)
	sealIn := func(home uint64, own record.Seed) *record.Entry {
		relay.Regrant(c, home)
		relay.Registration.Sealed, _ = relay.Contact.SealUnder(own, c.ID(), relay.Registration.Grant)
		entry, err := record.VerifyRegistration(c.Network, relay.Register(genesis.Add(time.Minute)))
		if err != nil {
			t.Fatal(err)
		}
		return entry
	}
	own, noKey := record.NewSeed(), record.HomeKey{}
	known, err := sealIn(home, own).Open(c.HomeKey(home))
	if err != nil {
		t.Fatal(err)
	}
	relay.Contact.Carrier++
	if got, err := sealIn(home, own).Open(noKey, known.Opener()); err != nil || got.Contact() != relay.Contact {
		t.Errorf("a changed contact: got %+v, %v", got.Contact(), err)
	}
	if got, err := sealIn(home, record.NewSeed()).Open(c.HomeKey(home), known.Opener()); err != nil || got.Contact() != relay.Contact {
		t.Errorf("under another secret: got %+v, %v", got.Contact(), err)
	}
	relay.Contact.Addr = netip.AddrPortFrom(relay.Contact.Addr.Addr().Next(), 443)
	relay.Registration.Grant.Commitment = relay.Contact.Commitment()
	if _, err := sealIn(home, own).Open(noKey, known.Opener()); !errors.Is(err, record.ErrSealed) { // or an earlier council could follow it
		t.Errorf("at another address: got %v", err)
	}
	elsewhere := sealIn(home+1, own)
	known.Entry = elsewhere // as a client would have it that tried its secret there
	if _, err := elsewhere.Open(c.HomeKey(home), known.Opener()); !errors.Is(err, record.ErrSealed) {
		t.Errorf("in another home: got %v", err)
	}
}

func TestEveryAlteredByteIsRefused(t *testing.T) {
	c, relay := seated(4)
	raw := relay.Register(genesis.Add(time.Minute))
	for i := range raw {
		raw[i] ^= 1
		if _, err := record.VerifyRegistration(c.Network, raw); err == nil {
			t.Fatalf("byte %d can be altered", i)
		}
		raw[i] ^= 1
	}
}

// A relay signs its own registration, so it can put anything in it.
func TestHostileRelay(t *testing.T) {
	for name, spoil := range map[string]func(*record.Registration){
		"too few endorsements":   func(r *record.Registration) { r.Endorsements = r.Endorsements[:2] },
		"one member thrice":      func(r *record.Registration) { r.Endorsements = slices.Repeat(r.Endorsements[:1], 3) },
		"another region":         func(r *record.Registration) { r.Grant.Region[0]++ },
		"another seat":           func(r *record.Registration) { r.Grant.Seat++ },
		"a sixth seat":           func(r *record.Registration) { r.Grant.Seat = record.Seats },
		"its own portal":         func(r *record.Registration) { r.Grant.Operator = r.Grant.Relay },
		"another home's name":    func(r *record.Registration) { r.Grant.Home[0]++ },
		"another council's key":  func(r *record.Registration) { r.Grant.Council[95]++ },
		"a lease past its epoch": func(r *record.Registration) { r.Expires = genesis.Add(6*time.Hour + time.Millisecond) },
	} {
		c, relay := seated(4)
		relay.Register(genesis.Add(time.Minute))
		spoil(&relay.Registration)
		if _, err := record.VerifyRegistration(c.Network, relay.Registration.Sign(c.ID(), relay.Signer)); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}

	c, relay := seated(4)
	moved := c.Seat(home, 0, record.Region{1}, 0, 2).Contact
	relay.Registration.Sealed, _ = moved.Seal(c.ID(), relay.Registration.Grant)
	entry, err := record.VerifyRegistration(c.Network, relay.Register(genesis.Add(time.Minute)))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := entry.Open(c.HomeKey(home)); !errors.Is(err, record.ErrForged) {
		t.Errorf("an address that was not granted: got %v", err)
	}
	other := recordtest.New(recordtest.Roster(4, genesis.Add(-time.Second)))
	if _, err := record.VerifyRegistration(other.Network, entry.Bytes()); err == nil {
		t.Error("accepted in another network with the same council")
	}
}

func TestAdmissible(t *testing.T) {
	c, _ := seated(1)
	p := c.Params()
	start := p.Start(1)
	for _, test := range []struct {
		name         string
		now, expires time.Time
		want         error
	}{
		{"a full lease", start, start.Add(p.Lease), nil},
		{"ahead of its epoch", start.Add(-p.Lease), start.Add(p.Lease), nil},
		{"too far ahead", start.Add(-2 * p.Lease), start.Add(p.Lease), record.ErrEarly},
		{"too long", start, start.Add(2 * p.Lease), record.ErrEarly},
		{"over", start.Add(p.Lease), start.Add(p.Lease), record.ErrExpired},
	} {
		entry, err := record.VerifyRegistration(c.Network, c.Seat(home, 1, record.Region{}, 0, 1).Register(test.expires))
		if err != nil {
			t.Fatal(err)
		}
		if err := entry.Admissible(p, test.now); err != test.want {
			t.Errorf("%s: got %v, want %v", test.name, err, test.want)
		}
	}
}

func TestReplacedCouncilLosesItsPower(t *testing.T) {
	old, _ := seated(4)
	c, _ := seated(4)
	next := *c.Roster()
	next.Version, next.Since = 1, 10
	next.Members = []record.Member{recordtest.Member(5), recordtest.Member(6), recordtest.Member(3), recordtest.Member(4)}

	if next.Signatures = c.Votes(next.Statement(c.ID()))[:2]; c.Extend(next) == nil {
		t.Fatal("two of four replaced the council")
	}
	next.Signatures = c.Votes(next.Statement(c.ID()))
	if err := c.Extend(next); err != nil {
		t.Fatal(err)
	}
	statement, last := []byte("anything"), next.Since+next.Params.Ahead+1
	if !c.Certified(last, statement, old.Votes(statement)) {
		t.Error("what the old council issued ahead is refused")
	}
	if c.Certified(last+1, statement, old.Votes(statement)) {
		t.Error("the old council can sign for ever")
	}
	if !c.Certified(last+1, statement, c.Votes(statement)) {
		t.Error("the new council cannot sign")
	}

	reused := next
	reused.Version, reused.Members = 2, slices.Clone(next.Members)
	if reused.Members[0].ID = 1; c.Follows(reused) == nil {
		t.Error("an ID was given to another member")
	}
	back, err := record.ParseNetwork(c.File())
	if err != nil || back.ID() != c.ID() || back.Roster().Version != 1 {
		t.Errorf("the network file does not read back: %v", err)
	}
}

func TestVoucher(t *testing.T) {
	c, _ := seated(4)
	v := record.Voucher{Key: record.Key{1}, Epoch: 5, Effort: 125}
	v.Signatures = c.Votes(v.Statement(c.ID()))
	last := v.Epoch + c.Params().VoucherLife - 1
	certified := func() bool { return c.Certified(v.Epoch, v.Statement(c.ID()), v.Signatures) }
	if !certified() || v.Expired(c.Params(), last) || !v.Expired(c.Params(), last+1) {
		t.Error("it is not good for exactly its life")
	}
	if v.Effort++; certified() {
		t.Error("the effort can be raised")
	}
}

func FuzzDecode(f *testing.F) {
	c, relay := seated(4)
	wiretest.Fuzz(f, c.Roster(), new(c.Link()), &relay.Registration, &relay.Contact,
		&record.Voucher{Signatures: c.Votes(nil)}, &record.Home{})
}

func FuzzText(f *testing.F) {
	c, _ := seated(1)
	f.Add(c.File())
	f.Add([]byte(c.Link().String()))
	f.Fuzz(func(t *testing.T, b []byte) {
		if n, err := record.ParseNetwork(b); err == nil {
			if back, err := record.ParseNetwork(n.File()); err != nil || back.ID() != n.ID() {
				t.Fatalf("the file does not read back: %v", err)
			}
		}
		if link, err := record.ParseLink(string(b)); err == nil && len(link.Gateways) == 0 {
			t.Fatal("a link with no way in")
		}
	})
}

// FuzzOpen is a relay that signs whatever it likes as its sealed contact.
func FuzzOpen(f *testing.F) {
	c, relay := seated(4)
	sealed := *relay.Registration.Sealed
	f.Add(sealed.Secret[:], sealed.Contact[:])
	f.Add([]byte{0xc0}, []byte{}) // the point at infinity
	f.Fuzz(func(t *testing.T, secret, contact []byte) {
		r := *relay
		r.Registration.Sealed = new(record.Sealed)
		copy(r.Registration.Sealed.Secret[:], secret)
		copy(r.Registration.Sealed.Contact[:], contact)
		if entry, err := record.VerifyRegistration(c.Network, r.Register(genesis.Add(time.Minute))); err == nil {
			if opened, err := entry.Open(c.HomeKey(home)); err == nil && opened.Contact() != relay.Contact {
				t.Fatalf("opened to %+v", opened.Contact())
			}
		}
	})
}
