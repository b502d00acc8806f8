package control

import (
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// PingNode is a Ping that only the node with this key answers. A plain Ping would not do,
// since anyone can list a real node's address and box key under another signing key.
type PingNode struct{ Key record.Key }

func (*PingNode) Kind() message.Kind   { return message.KindPingNode }
func (p *PingNode) Code(c *wire.Codec) { p.Key.Code(c) }

// Join, sent Signed by a node, asks the council to admit it. Without a solution
// it only checks in. The answer is Joined, or Unknown if a puzzle is needed.
type Join struct {
	Node     record.Peer
	Epoch    uint32 // see Puzzle
	Solution []byte
}

func (*Join) Kind() message.Kind { return message.KindJoin }

func (j *Join) Code(c *wire.Codec) {
	j.Node.Code(c)
	c.U32(&j.Epoch)
	c.Bytes(&j.Solution, message.MaxSolution)
}

// Puzzle returns the seed of the node's puzzle. It depends on no beacon, since
// the first nodes join before there is one; Epoch must be recent instead.
func (j *Join) Puzzle(network record.Hash) []byte {
	seed := record.Sum("node puzzle", network[:], wire.Marshal(&Join{Node: j.Node, Epoch: j.Epoch}))
	return seed[:]
}

// Joined says that a node is admitted.
type Joined struct {
	Probation   bool // it is on probation, or waiting for a place on the list
	Unreachable bool // this member has called it back, and had no answer at its address
}

func (j *Joined) Code(c *wire.Codec) {
	c.Bool(&j.Probation)
	c.Bool(&j.Unreachable)
}

// AskDeclaration asks a council member for its signature on the roster with which
// its operator has declared a restore. The answer is a record.Vote.
type AskDeclaration struct{}

func (*AskDeclaration) Kind() message.Kind { return message.KindDeclaration }
func (*AskDeclaration) Code(*wire.Codec)   {}

// AskNodeShards asks for the shards that a node serves. The answer is NodeShards.
type AskNodeShards struct {
	Epoch uint32
	Node  record.Key
}

func (*AskNodeShards) Kind() message.Kind { return message.KindNodeShards }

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

// AskCopies, sent Signed by a replica of a shard, asks a member for its copies of that shard's registrations. The answer is Copies.
type AskCopies struct{ Epoch, Shard uint32 }

func (*AskCopies) Kind() message.Kind { return message.KindCopies }

func (a *AskCopies) Code(c *wire.Codec) {
	c.U32(&a.Epoch)
	c.U32(&a.Shard)
}

// MaxCopies keeps Copies within what a node reads.
const MaxCopies = 240

// Copies are registrations, withdrawals first. They do not prove that there are no others.
type Copies struct{ Records [][]byte }

func (v *Copies) Code(c *wire.Codec) { c.Blobs(&v.Records, MaxCopies, record.MaxRegistration) }

// MaxSole keeps AskSole among the small requests.
const MaxSole = 12

// AskSole, sent Signed by a replica of a shard, asks a member which of some grants there have their regions to
// themselves: no other relay can have a live lease. The answer is Sole.
type AskSole struct {
	Epoch, Shard uint32
	Grants       []record.Grant
}

func (*AskSole) Kind() message.Kind { return message.KindSole }

func (a *AskSole) Code(c *wire.Codec) {
	c.U32(&a.Epoch)
	c.U32(&a.Shard)
	wire.List(c, &a.Grants, MaxSole)
}

// Sole says that of each grant, in order.
type Sole []bool

func (v *Sole) Code(c *wire.Codec) { wire.ListOf(c, (*[]bool)(v), MaxSole, c.Bool) }

// AskDirectory asks for a whole directory. The answer is a placement.Directory.
type AskDirectory struct{ Epoch uint32 }

func (*AskDirectory) Kind() message.Kind   { return message.KindDirectory }
func (a *AskDirectory) Code(c *wire.Codec) { c.U32(&a.Epoch) }

// OfferRoster gives a gateway or a member the roster that follows its newest.
type OfferRoster struct{ Roster record.Roster }

func (*OfferRoster) Kind() message.Kind   { return message.KindOfferRoster }
func (o *OfferRoster) Code(c *wire.Codec) { o.Roster.Code(c) }

// MaxOfferedNodes fit in a request to a gateway, however long their addresses.
const MaxOfferedNodes = 128

// OfferDirectory gives a gateway the next part of a directory. A portal signs it.
type OfferDirectory struct {
	Header           keyspace.Header
	Prefix4, Prefix6 uint8
	From, Total      uint32 // the nodes before this part, and in all
	Nodes            []record.Peer
}

func (*OfferDirectory) Kind() message.Kind { return message.KindOfferDirectory }

func (o *OfferDirectory) Code(c *wire.Codec) {
	o.Header.Code(c)
	c.U8(&o.Prefix4)
	c.U8(&o.Prefix6)
	c.U32(&o.From)
	c.U32(&o.Total)
	wire.List(c, &o.Nodes, MaxOfferedNodes)
}

// AskDrafts asks a member for its drafts, or a gateway for those that it has saved. The answer is placement.Drafts, without their nodes.
type AskDrafts struct {
	From uint32 // It asks for the earliest from this epoch on, in order.
}

func (*AskDrafts) Kind() message.Kind { return message.KindDrafts }

func (a *AskDrafts) Code(c *wire.Codec) { c.U32(&a.From) }

// AskDraft asks for a whole one. The answer is a placement.Draft.
type AskDraft struct{ Epoch uint32 }

func (*AskDraft) Kind() message.Kind   { return message.KindDraft }
func (a *AskDraft) Code(c *wire.Codec) { c.U32(&a.Epoch) }
