package replica

import (
	"bytes"
	"cmp"

	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

const syncBatch = 32 // records in one request or reply

// Bounds on the parcels of an exchange, with room for their wrapping.
const (
	MaxRequest = syncBatch*(record.MaxRegistration+64) + 1024
	MaxReply   = maxSlots*80 + MaxRequest
)

// A Slot is one seat of one region.
type Slot struct {
	Region record.Region
	Seat   uint8
}

func slotOf(g record.Grant) Slot { return Slot{g.Region, g.Seat} }

func (s *Slot) Code(c *wire.Codec) {
	c.Fixed(s.Region[:])
	wire.Enum(c, &s.Seat, record.Seats-1)
}

// A Stamp is as much of a registration as it takes to tell which is newer.
type Stamp struct {
	Slot
	Term     uint32
	Sequence uint64
	Digest   record.Hash
}

func stampOf(e *record.Entry) Stamp {
	return Stamp{slotOf(e.Grant()), e.Grant().Term, e.Sequence(), e.Digest()}
}

func (s *Stamp) Code(c *wire.Codec) {
	s.Slot.Code(c)
	c.U32(&s.Term)
	c.U64(&s.Sequence)
	s.Digest.Code(c)
}

// supersedes is the order of record.Entry.Supersedes.
func (s Stamp) supersedes(old Stamp) bool {
	return cmp.Or(cmp.Compare(s.Term, old.Term), cmp.Compare(s.Sequence, old.Sequence), bytes.Compare(s.Digest[:], old.Digest[:])) > 0
}

// Sync, sent Signed, is one step of an exchange between two replicas of a row.
// The first step has only a Summary; later ones give and ask for records. The
// answer is Synced.
type Sync struct {
	Epoch, Row uint32
	Summary    *record.Hash // of the sender's stamps
	Records    [][]byte
	Want       []Slot
}

func (*Sync) Kind() message.Kind { return message.KindSync }

func (s *Sync) Code(c *wire.Codec) {
	c.U32(&s.Epoch)
	c.U32(&s.Row)
	wire.Option(c, &s.Summary)
	c.Blobs(&s.Records, syncBatch, record.MaxRegistration)
	wire.List(c, &s.Want, syncBatch)
}

// Synced answers Sync.
type Synced struct {
	Ready   bool     // the sender has caught up
	Same    bool     // it has the same summary
	Stamps  []Stamp  // all that it holds, if the summaries differ
	Records [][]byte // those wanted
}

func (s *Synced) Code(c *wire.Codec) {
	c.Bool(&s.Ready)
	c.Bool(&s.Same)
	wire.List(c, &s.Stamps, maxSlots)
	c.Blobs(&s.Records, syncBatch, record.MaxRegistration)
}
