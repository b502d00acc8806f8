package message

import (
	"bytes"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// Bounds on one update. Whoever needs more asks again.
const (
	MaxUpdateRosters = 16
	MaxUpdateHeaders = 80
)

// AskUpdate asks for rosters and headers. The answer is a Update.
type AskUpdate struct {
	Roster uint32 // the first version wanted
	Epoch  uint32 // the first header wanted
	Epochs uint8  // how many; those that the server lacks are left out
}

func (*AskUpdate) Kind() Kind { return KindUpdate }

func (a *AskUpdate) Code(c *wire.Codec) {
	c.U32(&a.Roster)
	c.U32(&a.Epoch)
	c.U8(&a.Epochs)
}

// A Update is what the council has published.
type Update struct {
	Rosters []record.Roster
	Headers []keyspace.Header
}

func (b *Update) Code(c *wire.Codec) {
	wire.List(c, &b.Rosters, MaxUpdateRosters)
	wire.List(c, &b.Headers, MaxUpdateHeaders)
}

// AskDeclaration asks a council member for its signature on the roster with which
// its operator has declared a restore. The answer is a record.Vote.
type AskDeclaration struct{}

func (*AskDeclaration) Kind() Kind       { return KindDeclaration }
func (*AskDeclaration) Code(*wire.Codec) {}

// AskShard asks for one shard of a directory. The answer is a keyspace.Proof.
type AskShard struct{ Epoch, Index uint32 }

func (*AskShard) Kind() Kind { return KindShard }

func (a *AskShard) Code(c *wire.Codec) {
	c.U32(&a.Epoch)
	c.U32(&a.Index)
}

// AskNodeShards asks for the shards that a node serves. The answer is NodeShards.
type AskNodeShards struct {
	Epoch uint32
	Node  record.Key
}

func (*AskNodeShards) Kind() Kind { return KindNodeShards }

func (a *AskNodeShards) Code(c *wire.Codec) {
	c.U32(&a.Epoch)
	a.Node.Code(c)
}

// NodeShards proves the shards that it lists, but not that there are no others.
type NodeShards struct {
	Header keyspace.Header
	Shards []keyspace.Proof
}

func (n *NodeShards) Code(c *wire.Codec) {
	n.Header.Code(c)
	wire.List(c, &n.Shards, 1024)
}

// AskDirectory asks for a whole directory. The answer is a placement.Directory.
type AskDirectory struct{ Epoch uint32 }

func (*AskDirectory) Kind() Kind           { return KindDirectory }
func (a *AskDirectory) Code(c *wire.Codec) { c.U32(&a.Epoch) }

// Bounds on a batch.
const (
	MaxSealedRequests     = record.Replicas + record.MaxMembers
	MaxSealedRequest      = 8 << 10
	MaxSealedRequestReply = (record.Seats + 1) * record.MaxRegistration
	MaxDeadline           = 10 * time.Second
)

// A Batch asks a gateway or a portal to pass sealed requests on. The answer is
// Delivered, and is sent at the first of three moments: every sealed request has an
// outcome; Linger has passed since Want of them were answered; the Deadline.
type Batch struct {
	Epoch          uint32 // whose directory lists the nodes addressed
	Want           uint8
	Linger         time.Duration
	Deadline       time.Duration // at most MaxDeadline
	SealedRequests []Addressed
	// SharedPayload, if not empty, is attached to every sealed request.
	SharedPayload []byte
}

// Addressed is a sealed request for a listed node or council member.
type Addressed struct {
	To            record.Key
	SealedRequest []byte
}

func (*Batch) Kind() Kind { return KindBatch }

func (b *Batch) Code(c *wire.Codec) {
	c.U32(&b.Epoch)
	c.U8(&b.Want)
	c.Duration(&b.Linger)
	c.Duration(&b.Deadline)
	wire.List(c, &b.SealedRequests, MaxSealedRequests)
	c.Bytes(&b.SharedPayload, MaxSharedPayload)
}

// SealedRequest returns what to send to one of the servers.
func (b *Batch) SealedRequest(i int) []byte {
	if len(b.SharedPayload) == 0 {
		return b.SealedRequests[i].SealedRequest
	}
	return Attach(b.SealedRequests[i].SealedRequest, b.SharedPayload)
}

func (a *Addressed) Code(c *wire.Codec) {
	a.To.Code(c)
	c.Bytes(&a.SealedRequest, MaxSealedRequest)
}

// A Delivery is the delivery status of a sealed request, as reported by whoever forwarded it.
type Delivery uint8

const (
	Late        Delivery = iota // no answer yet
	Answered                    // Reply holds the sealed answer
	Busy                        // shed unopened; see RetryAfter
	Unreachable                 // the server is down or cut off
	Unlisted                    // not a member that the carrier knows
)

// An Outcome is the result for one sealed request.
type Outcome struct {
	Delivery      Delivery
	RetryAfter    time.Duration
	Reply         []byte
	SharedPayload uint8 // which of Delivered's belongs to Reply, counting from 1; 0 for none
}

func (o *Outcome) Code(c *wire.Codec) {
	wire.OpenEnum(c, &o.Delivery)
	c.Duration(&o.RetryAfter)
	c.Bytes(&o.Reply, MaxSealedRequestReply)
	c.U8(&o.SharedPayload)
}

// Delivered has an outcome for each sealed request of a batch, in order.
type Delivered struct {
	Outcomes       []Outcome
	SharedPayloads [][]byte // all different
}

func (d *Delivered) Code(c *wire.Codec) {
	wire.List(c, &d.Outcomes, MaxSealedRequests)
	wire.ListOf(c, &d.SharedPayloads, MaxSealedRequests, func(e *[]byte) { c.Bytes(e, MaxSealedRequestReply) })
}

// Deliver returns the answer to a batch, in which equal shared payloads appear once.
func (b *Batch) Deliver(outcomes []Outcome) *Delivered {
	d := &Delivered{Outcomes: outcomes}
	if len(b.SharedPayload) == 0 {
		return d
	}
	for i := range outcomes {
		sealed, sharedPayload, err := Detach(outcomes[i].Reply)
		if err != nil {
			continue
		}
		at := slices.IndexFunc(d.SharedPayloads, func(e []byte) bool { return bytes.Equal(e, sharedPayload) })
		if at < 0 {
			at, d.SharedPayloads = len(d.SharedPayloads), append(d.SharedPayloads, sharedPayload)
		}
		outcomes[i].Reply, outcomes[i].SharedPayload = sealed, uint8(at+1)
	}
	return d
}

// Reply returns what one of the servers sent.
func (d *Delivered) Reply(i int) []byte {
	o := d.Outcomes[i]
	if o.SharedPayload == 0 || int(o.SharedPayload) > len(d.SharedPayloads) {
		return o.Reply
	}
	return Attach(o.Reply, d.SharedPayloads[o.SharedPayload-1])
}
