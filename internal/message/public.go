package message

import (
	"bytes"
	"slices"
	"time"

	"example.com/hopscotch/internal/keyspace"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

// Bounds on one bulletin. Whoever needs more asks again.
const (
	MaxBulletinRosters = 16
	MaxBulletinHeaders = 80
)

// AskBulletin asks for rosters and headers. The answer is a Bulletin.
type AskBulletin struct {
	Roster uint32 // the first version wanted
	Epoch  uint32 // the first header wanted
	Epochs uint8  // how many; those that the server lacks are left out
}

func (*AskBulletin) Kind() Kind { return KindBulletin }

func (a *AskBulletin) Code(c *wire.Codec) {
	c.U32(&a.Roster)
	c.U32(&a.Epoch)
	c.U8(&a.Epochs)
}

// A Bulletin is what the council has published.
type Bulletin struct {
	Rosters []record.Roster
	Headers []keyspace.Header
}

func (b *Bulletin) Code(c *wire.Codec) {
	wire.List(c, &b.Rosters, MaxBulletinRosters)
	wire.List(c, &b.Headers, MaxBulletinHeaders)
}

// AskDeclaration asks a council member for its signature on the roster with which
// its operator has declared a restore. The answer is a record.Vote.
type AskDeclaration struct{}

func (*AskDeclaration) Kind() Kind       { return KindDeclaration }
func (*AskDeclaration) Code(*wire.Codec) {}

// AskRow asks for one row of a directory. The answer is a keyspace.Proof.
type AskRow struct{ Epoch, Index uint32 }

func (*AskRow) Kind() Kind { return KindRow }

func (a *AskRow) Code(c *wire.Codec) {
	c.U32(&a.Epoch)
	c.U32(&a.Index)
}

// AskNodeRows asks for the rows that a node serves. The answer is NodeRows.
type AskNodeRows struct {
	Epoch uint32
	Node  record.Key
}

func (*AskNodeRows) Kind() Kind { return KindNodeRows }

func (a *AskNodeRows) Code(c *wire.Codec) {
	c.U32(&a.Epoch)
	a.Node.Code(c)
}

// NodeRows proves the rows that it lists, but not that there are no others.
type NodeRows struct {
	Header keyspace.Header
	Rows   []keyspace.Proof
}

func (n *NodeRows) Code(c *wire.Codec) {
	n.Header.Code(c)
	wire.List(c, &n.Rows, 1024)
}

// AskDirectory asks for a whole directory. The answer is a placement.Directory.
type AskDirectory struct{ Epoch uint32 }

func (*AskDirectory) Kind() Kind           { return KindDirectory }
func (a *AskDirectory) Code(c *wire.Codec) { c.U32(&a.Epoch) }

// Bounds on a batch.
const (
	MaxParcels     = record.Replicas + record.MaxMembers
	MaxParcel      = 8 << 10
	MaxParcelReply = (record.Seats + 1) * record.MaxRegistration
	MaxDeadline    = 10 * time.Second
)

// A Batch asks a gateway or a portal to pass parcels on. The answer is
// Delivered, and is sent at the first of three moments: every parcel has an
// outcome; Linger has passed since Want of them were answered; the Deadline.
type Batch struct {
	Epoch    uint32 // whose directory lists the nodes addressed
	Want     uint8
	Linger   time.Duration
	Deadline time.Duration // at most MaxDeadline
	Parcels  []Addressed
	// Enclosure, if not empty, is attached to every parcel.
	Enclosure []byte
}

// Addressed is a parcel for a listed node or council member.
type Addressed struct {
	To     record.Key
	Parcel []byte
}

func (*Batch) Kind() Kind { return KindBatch }

func (b *Batch) Code(c *wire.Codec) {
	c.U32(&b.Epoch)
	c.U8(&b.Want)
	c.Duration(&b.Linger)
	c.Duration(&b.Deadline)
	wire.List(c, &b.Parcels, MaxParcels)
	c.Bytes(&b.Enclosure, MaxEnclosure)
}

// Parcel returns what to send to one of the servers.
func (b *Batch) Parcel(i int) []byte {
	if len(b.Enclosure) == 0 {
		return b.Parcels[i].Parcel
	}
	return Attach(b.Parcels[i].Parcel, b.Enclosure)
}

func (a *Addressed) Code(c *wire.Codec) {
	a.To.Code(c)
	c.Bytes(&a.Parcel, MaxParcel)
}

// A Fate is what became of a parcel, by the word of whoever carried it.
type Fate uint8

const (
	Late        Fate = iota // no answer yet
	Answered                // Reply holds the sealed answer
	Busy                    // shed unopened; see RetryAfter
	Unreachable             // the server is down or cut off
	Unlisted                // not a member that the carrier knows
)

// An Outcome is the result for one parcel.
type Outcome struct {
	Fate       Fate
	RetryAfter time.Duration
	Reply      []byte
	Enclosure  uint8 // which of Delivered's belongs to Reply, counting from 1; 0 for none
}

func (o *Outcome) Code(c *wire.Codec) {
	wire.Enum(c, &o.Fate, Unlisted)
	c.Duration(&o.RetryAfter)
	c.Bytes(&o.Reply, MaxParcelReply)
	c.U8(&o.Enclosure)
}

// Delivered has an outcome for each parcel of a batch, in order.
type Delivered struct {
	Outcomes   []Outcome
	Enclosures [][]byte // all different
}

func (d *Delivered) Code(c *wire.Codec) {
	wire.List(c, &d.Outcomes, MaxParcels)
	wire.ListOf(c, &d.Enclosures, MaxParcels, func(e *[]byte) { c.Bytes(e, MaxParcelReply) })
}

// Deliver returns the answer to a batch, in which equal enclosures appear once.
func (b *Batch) Deliver(outcomes []Outcome) *Delivered {
	d := &Delivered{Outcomes: outcomes}
	if len(b.Enclosure) == 0 {
		return d
	}
	for i := range outcomes {
		sealed, enclosure, err := Detach(outcomes[i].Reply)
		if err != nil {
			continue
		}
		at := slices.IndexFunc(d.Enclosures, func(e []byte) bool { return bytes.Equal(e, enclosure) })
		if at < 0 {
			at, d.Enclosures = len(d.Enclosures), append(d.Enclosures, enclosure)
		}
		outcomes[i].Reply, outcomes[i].Enclosure = sealed, uint8(at+1)
	}
	return d
}

// Reply returns what one of the servers sent.
func (d *Delivered) Reply(i int) []byte {
	o := d.Outcomes[i]
	if o.Enclosure == 0 || int(o.Enclosure) > len(d.Enclosures) {
		return o.Reply
	}
	return Attach(o.Reply, d.Enclosures[o.Enclosure-1])
}
