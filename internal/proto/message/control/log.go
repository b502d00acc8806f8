package control

import (
	"cmp"
	"math"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// Witnesses keep a log of the council's blocks, which they cannot read, so that a restore loses nothing.

const (
	MaxParcel = 12 << 20 // bytes
	MaxPage   = 1 << 20  // bytes of a log in one answer
)

// A Parcel has some consecutive blocks, sealed to the council's members. The zero Parcel has none.
type Parcel struct {
	First  uint64 // the height of the first
	Sealed []byte
	Piece  *Piece // if the witness wants one
}

func (p *Parcel) Code(c *wire.Codec) {
	if p.blocks(c); c.More() {
		wire.Option(c, &p.Piece)
	}
}

func (p *Parcel) blocks(c *wire.Codec) {
	c.U64(&p.First)
	c.Bytes(&p.Sealed, MaxParcel)
}

// A Place is a part of the council's snapshot at some height. The zero Place asks for a snapshot that covers all the blocks so far.
type Place struct {
	Era    uint32
	Height uint64
	Part   uint32
	Block  uint64 // unless it is 0, the newest snapshot will do, if the blocks from this one on follow it
}

// Soonest is the Place that asks for a snapshot which the member has already.
var Soonest = Place{Block: 1}

func (p *Place) Code(c *wire.Codec) {
	c.U32(&p.Era)
	c.U64(&p.Height)
	c.U32(&p.Part)
	c.U64(&p.Block)
}

// A Piece is a part of a snapshot, sealed as blocks are, and what to ask for next. Part 0 begins a snapshot afresh.
type Piece struct {
	For, Next Place
	Sealed    []byte
	Last      bool
}

func (p *Piece) Code(c *wire.Codec) {
	p.For.Code(c)
	p.Next.Code(c)
	c.Bytes(&p.Sealed, MaxParcel)
	c.Bool(&p.Last)
}

// Hash names a parcel. Without a Piece it is as in revision 4, so homes are given while gateways are upgraded.
func (p *Parcel) Hash() record.Hash {
	if p.Piece == nil {
		return record.Sum("parcel", wire.Marshal(wire.Func(p.blocks)))
	}
	return record.Sum("parcel", wire.Marshal(p))
}

// AskParcel is how a gateway fetches the Parcel that a deposit names. So no front carries the blocks. A member gives each once.
type AskParcel struct{ Hash record.Hash }

func (*AskParcel) Kind() message.Kind   { return message.KindParcel }
func (a *AskParcel) Code(c *wire.Codec) { a.Hash.Code(c) }

// A LogFile names one in a member's log, by the block with which it was begun.
type LogFile struct {
	Era    uint32
	Height uint64
}

// These name what a witness has beside the files.
var (
	CheckpointFile = LogFile{}
	ListOfFiles    = LogFile{math.MaxUint32, math.MaxUint64} // which is LogFiles
	SnapshotFile   = LogFile{math.MaxUint32, math.MaxUint64 - 1}
)

func (f *LogFile) Code(c *wire.Codec) {
	c.U32(&f.Era)
	c.U64(&f.Height)
}

// Compare orders files as they were written.
func (f LogFile) Compare(o LogFile) int {
	return cmp.Or(cmp.Compare(f.Era, o.Era), cmp.Compare(f.Height, o.Height))
}

// LogFiles is those of one member, oldest first.
type LogFiles []LogFile

// MaxLogFiles is twice what the largest log has.
const MaxLogFiles = 4000

func (l *LogFiles) Code(c *wire.Codec) { wire.List(c, (*[]LogFile)(l), MaxLogFiles) }

// AskLog asks a witness what it keeps for one member. It is Signed by any member under the network's ID, and
// sent to a gateway. The answer is a LogAnswer.
type AskLog struct {
	Portal  record.Key // to which the gateway should pass it, or zero for the gateway's own log
	Member  uint16
	LogFile        // or, if there is no such file, the one before it in that era
	Offset  uint64 // in that file
	Limit   uint32 // of bytes

	ReplyTo record.BoxKey // fresh for each request
}

func (*AskLog) Kind() message.Kind { return message.KindLog }

func (a *AskLog) Code(c *wire.Codec) {
	a.Portal.Code(c)
	c.U16(&a.Member)
	a.LogFile.Code(c)
	c.U64(&a.Offset)
	c.U32(&a.Limit)
	a.ReplyTo.Code(c)
}

// A LogPage is a part of a file, or a checkpoint.
type LogPage struct {
	Doubtful bool // the checkpoint is new, damaged or a copy
	Data     []byte
	More     bool // the file goes on
	Failed   bool // the witness cannot read it
}

func (p *LogPage) Code(c *wire.Codec) {
	c.Bool(&p.Doubtful)
	c.Bytes(&p.Data, MaxPage)
	c.Bool(&p.More)
	if c.More() {
		c.Bool(&p.Failed)
	}
}

// A LogAnswer is a LogPage that only the asker can read. A portal signs its own, since a gateway carries it.
type LogAnswer struct {
	To        record.BoxKey
	Sealed    []byte
	Signature record.Signature
}

func (a *LogAnswer) body(c *wire.Codec) {
	a.To.Code(c)
	c.Bytes(&a.Sealed, 2*MaxPage)
}

func (a *LogAnswer) Code(c *wire.Codec) {
	a.body(c)
	a.Signature.Code(c)
}

// Statement is what a portal signs. It covers the question, or another member could ask another one with the same key.
func (a *LogAnswer) Statement(network record.Hash, q *AskLog) []byte {
	return record.Statement(network, "log answer", wire.Func(func(c *wire.Codec) {
		q.Code(c)
		a.body(c)
	}))
}

// Seal returns the answer for whoever has given a key.
func (p *LogPage) Seal(network record.Hash, to record.BoxKey) (*LogAnswer, error) {
	sealed, _, err := to.Seal(network, "log page", wire.Marshal(p))
	return &LogAnswer{To: to, Sealed: sealed}, err
}

// Open reverses Seal. It checks the signature if a portal was asked.
func (a *LogAnswer) Open(network record.Hash, box record.Box, q *AskLog) (*LogPage, error) {
	if q.Portal != (record.Key{}) && !q.Portal.Verify(a.Statement(network, q), a.Signature) {
		return nil, record.ErrForged
	}
	plain, _, err := box.Open(network, "log page", a.Sealed)
	if err != nil {
		return nil, err
	}
	page := new(LogPage)
	return page, wire.UnmarshalPrefix(plain, page)
}

// OfferLog is how a portal that lacks the council asks a gateway whether a restore wants its log, and hands in its
// answer to the last question. It is Signed under the network's ID. The answer is a Signed AskLog, or Unknown.
type OfferLog struct{ Answer *LogAnswer }

func (*OfferLog) Kind() message.Kind   { return message.KindOfferLog }
func (o *OfferLog) Code(c *wire.Codec) { wire.Option(c, &o.Answer) }
