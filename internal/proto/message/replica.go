package message

import (
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// Lookup asks a replica for a region's registrations, withdrawals included.
// The answer is Found.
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

func codeRecords(c *wire.Codec, records *[][]byte) {
	c.Blobs(records, record.Seats, record.MaxRegistration)
}

// Store asks a replica to save a registration, or a council member to keep a
// copy. The answer is Stored. From a replica it means that this registration,
// or one that supersedes it, has been synced to disk.
type Store struct{ Registration []byte }

func (*Store) Kind() Kind           { return KindStore }
func (s *Store) Code(c *wire.Codec) { c.Bytes(&s.Registration, record.MaxRegistration) }

// Stored acknowledges a Store.
type Stored struct {
	// Newer is the registration that holds the seat instead, if there is one.
	// A relay that lost its disk learns its last sequence number from it.
	Newer []byte
}

func (s *Stored) Code(c *wire.Codec) { c.Bytes(&s.Newer, record.MaxRegistration) }
