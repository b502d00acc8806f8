package message

import (
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// Lookup asks a replica for a region's registrations, withdrawals included.
// The answer is Found. One that is catching up says Retry, with a Found of what it has so far.
type Lookup struct {
	Epoch        uint32
	RegionSecret keyspace.RegionSecret
}

func (*Lookup) Kind() Kind { return KindLookup }

func (l *Lookup) Code(c *wire.Codec) {
	c.U32(&l.Epoch)
	l.RegionSecret.Code(c)
}

// Found holds a region's registrations.
type Found struct{ Records [][]byte }

func (f *Found) Code(c *wire.Codec) { codeRecords(c, &f.Records) }

// Held is the body of a Retry to a Lookup, from a replica that is catching up.
type Held struct {
	Found
	Seconds uint8 // that are left of its hold, or 0. It may be ready sooner, or later
}

func (h *Held) Code(c *wire.Codec) {
	if h.Found.Code(c); c.More() { // An OK has none.
		c.U8(&h.Seconds)
	}
}

func codeRecords(c *wire.Codec, records *[][]byte) {
	c.Blobs(records, record.Seats, record.MaxRegistration)
}

// StoreEvery is how often a relay sends a saved record to every replica again, since one that has restarted cannot call it.
const StoreEvery = 20 * time.Second

// Store asks a replica to save a registration or a record.Notice, or a council member to keep a
// copy. The answer is Stored. From a replica it means that this registration,
// or one that supersedes it, has been synced to disk. One that is catching up
// says Retry, with its Run as the body.
type Store struct {
	Registration []byte
	Assurance    *Assurance
	// Unconfirmed says that the relay's present portal has not had the council confirm its seats, so it may have been replaced.
	Unconfirmed bool
	// Asking says that Registration has no signature, and only asks whether its relay has been replaced. The answer is Retry if it has.
	Asking bool
	// Confirmed is when the relay last heard that the council has it serve this home, or zero. Older notices do not count.
	Confirmed time.Time
}

func (*Store) Kind() Kind { return KindStore }

func (s *Store) Code(c *wire.Codec) {
	c.Bytes(&s.Registration, record.MaxRegistration)
	wire.Option(c, &s.Assurance)
	c.Bool(&s.Unconfirmed)
	if c.Bool(&s.Asking); s.Unconfirmed {
		c.Time(&s.Confirmed)
	}
}

// A Run is drawn at random by a replica each time that it starts. Within one run it forgets nothing.
type Run [16]byte

func (r *Run) Code(c *wire.Codec) { c.Fixed(r[:]) }

// An Assurance is a relay's word, given since some runs began, that a registration is its newest.
// It stands in for the peers of replicas that cannot catch up from them.
type Assurance struct {
	Runs      []Run
	Signature record.Signature
}

func (a *Assurance) Code(c *wire.Codec) {
	wire.List(c, &a.Runs, record.Replicas)
	a.Signature.Code(c)
}

// Statement is what the relay signs, for the registration with that digest.
func (a *Assurance) Statement(network, registration record.Hash) []byte {
	return record.Statement(network, "assurance", wire.Func(func(c *wire.Codec) {
		registration.Code(c)
		wire.List(c, &a.Runs, record.Replicas)
	}))
}

// Stored acknowledges a Store.
type Stored struct {
	// Newer is the registration that holds the seat instead, if there is one.
	// A relay that lost its disk learns its last sequence number from it.
	Newer []byte
	Run   Run
}

func (s *Stored) Code(c *wire.Codec) {
	c.Bytes(&s.Newer, record.MaxRegistration)
	s.Run.Code(c)
}
