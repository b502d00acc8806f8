package message

import (
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// Ping asks for an empty reply, which proves the server's key and gives its time.
type Ping struct{}

func (*Ping) Kind() Kind       { return KindPing }
func (*Ping) Code(*wire.Codec) {}

// PingNode is a Ping that any server but the node with that key refuses. A reply
// alone proves only the box, which anyone can copy from a directory.
type PingNode struct{ Key record.Key }

func (*PingNode) Kind() Kind           { return KindPingNode }
func (p *PingNode) Code(c *wire.Codec) { p.Key.Code(c) }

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

// Join, sent Signed by a node, asks the council to admit it. Without a solution
// it only checks in. The answer is Joined, or Unknown if a puzzle is needed.
type Join struct {
	Node     record.Peer
	Epoch    uint32 // see Puzzle
	Solution []byte
}

// MaxSolution bounds a puzzle's solution.
const MaxSolution = 256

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
