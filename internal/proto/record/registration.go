package record

import (
	"cmp"
	"encoding/binary"
	"errors"
	"time"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/wire"
)

// A Region is a home's place in the keyspace for one epoch.
type Region [32]byte

// A Grant gives a relay one seat in a region for one epoch. It counts once a threshold of
// the council have endorsed it.
type Grant struct {
	Epoch  uint32
	Region Region
	Seat   uint8 // below Seats
	// Term rises with each seat that a home gives, so the newest relay has the highest.
	Term       uint32
	Relay      Key
	Commitment Hash // see Contact.Commitment
	Operator   Key  // the key that the portal must prove, so that the relay cannot pose as one
	// The relay encrypts its contact to this home, under the council's shared key.
	Home    HomeName
	Council bls.Key

	Extension Extension
}

func (g *Grant) Code(c *wire.Codec) {
	c.U32(&g.Epoch)
	c.Fixed(g.Region[:])
	wire.Enum(c, &g.Seat, Seats-1)
	c.U32(&g.Term)
	g.Relay.Code(c)
	g.Commitment.Code(c)
	g.Operator.Code(c)
	g.Home.Code(c)
	g.Council.Code(c)
	g.Extension.Code(c)
}

// Private reports whether g is for a private relay. The council's own homes count their terms from 1.
func (g Grant) Private() bool { return g.Term == 0 }

// Endorse signs g as a council member.
func (g *Grant) Endorse(network Hash, member uint16, signer Signer) Vote {
	return Vote{member, signer.Sign(Statement(network, "grant", g))}
}

// Verify checks that enough of the council endorsed g.
func (g *Grant) Verify(n *Network, endorsements []Vote) error {
	if !n.Certified(g.Epoch, Statement(n.id, "grant", g), endorsements) {
		return ErrForged
	}
	return nil
}

// A Registration is a relay's signed record of how to reach it, until its lease expires.
// One that has only been decoded is unverified: Verify makes an Entry of it.
type Registration struct {
	Grant        Grant
	Endorsements []Vote
	Sequence     uint64
	Expires      time.Time
	// Sealed is nil in a withdrawal, which should expire when its epoch ends.
	Sealed    *Sealed
	Extension Extension
	Signature Signature
}

func (r *Registration) body(c *wire.Codec) {
	c.Version()
	r.Grant.Code(c)
	wire.List(c, &r.Endorsements, MaxMembers)
	c.U64(&r.Sequence)
	c.Time(&r.Expires)
	wire.Option(c, &r.Sealed)
	r.Extension.Code(c)
}

func (r *Registration) Code(c *wire.Codec) {
	r.body(c)
	r.Signature.Code(c)
}

// SetSkew is for a relay that cannot trust the time: see [Entry.Skew].
func (r *Registration) SetSkew(skew time.Duration) {
	r.Extension = Extension(binary.BigEndian.AppendUint64(nil, uint64(skew)))
}

// skew returns zero for one that is not negative, since a flight that is dated ahead could be replayed to a later run.
func (r *Registration) skew() time.Duration {
	if len(r.Extension) < 8 {
		return 0
	}
	return min(time.Duration(binary.BigEndian.Uint64([]byte(r.Extension))), 0)
}

// Sign signs r as its relay, and returns its encoding.
func (r *Registration) Sign(network Hash, relay Signer) []byte {
	r.Signature = relay.Sign(Statement(network, "registration", wire.Func(r.body)))
	return wire.Marshal(r)
}

// ParseRegistration decodes a registration, for cheap checks before Verify.
func ParseRegistration(raw []byte) (*Registration, error) {
	if len(raw) > MaxRegistration {
		return nil, wire.ErrMalformed
	}
	r := new(Registration)
	if err := wire.Unmarshal(raw, r); err != nil {
		return nil, err
	}
	return r, nil
}

// Verify checks the relay's signature and the council's, and that the lease
// ends within its epoch. It does not look at the time.
func (r *Registration) Verify(n *Network) (*Entry, error) {
	if p := n.Params(); r.Expires.After(p.End(r.Grant.Epoch)) || !r.Expires.After(p.Start(r.Grant.Epoch)) {
		return nil, errors.New("the lease does not end within its epoch")
	}
	if !r.Grant.Relay.Verify(Statement(n.id, "registration", wire.Func(r.body)), r.Signature) {
		return nil, ErrForged
	}
	if err := r.Grant.Verify(n, r.Endorsements); err != nil {
		return nil, err
	}
	raw := wire.Marshal(r)
	return &Entry{r.Grant, r.Sequence, time.UnixMilli(r.Expires.UnixMilli()), r.Sealed == nil, r.skew(), raw, Digest(raw)}, nil
}

// VerifyRegistration is ParseRegistration and then Verify.
func VerifyRegistration(n *Network, raw []byte) (*Entry, error) {
	r, err := ParseRegistration(raw)
	if err != nil {
		return nil, err
	}
	return r.Verify(n)
}

// Digest names an encoded registration.
func Digest(raw []byte) Hash { return Sum("registration", raw) }

// An Entry is a registration whose signatures have been verified. It never changes.
type Entry struct {
	grant     Grant
	sequence  uint64
	expires   time.Time
	withdrawn bool
	skew      time.Duration
	raw       []byte
	digest    Hash
}

func (e *Entry) Grant() Grant       { return e.grant }
func (e *Entry) Sequence() uint64   { return e.sequence }
func (e *Entry) Expires() time.Time { return e.expires }
func (e *Entry) Withdrawn() bool    { return e.withdrawn }
func (e *Entry) Bytes() []byte      { return e.raw }
func (e *Entry) Digest() Hash       { return e.digest }

// Skew returns what the relay wants added to the timestamps of first flights, or zero.
func (e *Entry) Skew() time.Duration { return e.skew }

// Signed returns when the relay made the record, by its own account. That is its
// sequence number, which cannot honestly be later than its expiry.
func (e *Entry) Signed() time.Time {
	return time.UnixMilli(int64(min(e.sequence, uint64(e.expires.UnixMilli()))))
}

// Supersedes reports whether e replaces old, an entry for the same seat.
// The order is total, so replicas agree even on a relay that signs twice.
func (e *Entry) Supersedes(old *Entry) bool {
	return cmp.Or(
		cmp.Compare(e.grant.Term, old.grant.Term),
		cmp.Compare(e.sequence, old.sequence),
		cmp.Compare(string(e.digest[:]), string(old.digest[:])),
	) > 0
}

// Admissible reports why a replica whose clock says now should not store e.
func (e *Entry) Admissible(p Params, now time.Time) error {
	from := p.Start(e.grant.Epoch)
	if now.After(from) {
		from = now
	}
	leaseTooLong := !e.withdrawn && e.expires.After(from.Add(p.Lease+p.Slack()))
	switch {
	case !now.Before(e.expires):
		return ErrExpired
	case now.Before(p.OpensAt(e.grant.Epoch)), leaseTooLong:
		return ErrEarly
	}
	return nil
}
