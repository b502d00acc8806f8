package message

import (
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// Signed wraps a request whose sender matters, and travels under that request's
// kind. Whoever receives one can replay it, so the receiver must check Time too.
type Signed struct {
	From      record.Key
	Time      time.Time
	Request   RawRequest
	Signature record.Signature
}

// Sign wraps a request.
func Sign(network record.Hash, signer record.Signer, now time.Time, r Request) *Signed {
	s := &Signed{From: signer.Key(), Time: time.UnixMilli(now.UnixMilli()), Request: *Encode(r)}
	s.Signature = signer.Sign(s.statement(network))
	return s
}

func (s *Signed) Kind() Kind { return s.Request.Kind }

func (s *Signed) body(c *wire.Codec) {
	s.From.Code(c)
	c.Time(&s.Time)
	s.Request.Code(c)
}

func (s *Signed) Code(c *wire.Codec) {
	s.body(c)
	s.Signature.Code(c)
}

func (s *Signed) statement(network record.Hash) []byte {
	return record.Statement(network, "request", wire.Func(s.body))
}

// Verify checks that From signed a request of into's kind, and decodes it.
func (s *Signed) Verify(network record.Hash, into Request) error {
	if s.Request.Kind != into.Kind() || !s.From.Verify(s.statement(network), s.Signature) {
		return record.ErrForged
	}
	return s.Request.Decode(into)
}

// PingNode is a Ping that only the node with this key answers. A plain Ping would not do,
// since anyone can list a real node's address and box key under another signing key.
type PingNode struct{ Key record.Key }

func (*PingNode) Kind() Kind           { return KindPingNode }
func (p *PingNode) Code(c *wire.Codec) { p.Key.Code(c) }

// Join, sent Signed by a node, asks the council to admit it. Without a solution
// it only checks in. The answer is Joined, or Unknown if a puzzle is needed.
type Join struct {
	Node     record.Peer
	Epoch    uint32 // see Puzzle
	Solution []byte
}

func (*Join) Kind() Kind { return KindJoin }

func (j *Join) Code(c *wire.Codec) {
	j.Node.Code(c)
	c.U32(&j.Epoch)
	c.Bytes(&j.Solution, MaxSolution)
}

// Puzzle returns the seed of the node's puzzle. It depends on no beacon, since
// the first nodes join before there is one; Epoch must be recent instead.
func (j *Join) Puzzle(network record.Hash) []byte {
	seed := record.Sum("node puzzle", network[:], wire.Marshal(&Join{Node: j.Node, Epoch: j.Epoch}))
	return seed[:]
}

// Joined says that a node is admitted.
type Joined struct {
	Probation bool // it is on probation, or waiting for a place on the list
}

func (j *Joined) Code(c *wire.Codec) { c.Bool(&j.Probation) }

// AskDeclaration asks a council member for its signature on the roster with which
// its operator has declared a restore. The answer is a record.Vote.
type AskDeclaration struct{}

func (*AskDeclaration) Kind() Kind       { return KindDeclaration }
func (*AskDeclaration) Code(*wire.Codec) {}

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
