package keyspace

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// MaxNodes bounds a directory.
const MaxNodes = 1 << 17

// A Header is what the council signs of an epoch's directory.
type Header struct {
	Epoch  uint32
	Beacon record.Hash
	Shards uint32
	Root   record.Hash // of the RFC 6962 tree over the shards

	Extension  record.Extension // begins with the EraMark of the council that drew it
	Signatures []record.Vote
}

func (h *Header) body(c *wire.Codec) {
	c.U32(&h.Epoch)
	h.Beacon.Code(c)
	c.U32(&h.Shards)
	h.Root.Code(c)
	h.Extension.Code(c)
}

func (h *Header) Code(c *wire.Codec) {
	h.body(c)
	wire.List(c, &h.Signatures, record.MaxMembers)
}

// Statement is what each member signs.
func (h *Header) Statement(network record.Hash) []byte {
	return record.Statement(network, "directory", wire.Func(h.body))
}

// Same reports whether two headers say the same, whoever has signed them.
func (h Header) Same(o Header) bool {
	return h.Epoch == o.Epoch && h.Beacon == o.Beacon && h.Shards == o.Shards && h.Root == o.Root && h.Extension == o.Extension
}

// Void reports whether a restore has given the epoch to a later era.
func (h Header) Void(n *record.Network) bool { return n.Voided(h.Epoch, h.Extension) }

// Verify checks the council's signatures, and that h is not Void.
func (h Header) Verify(n *record.Network) (*Epoch, error) {
	if h.Shards == 0 || h.Void(n) || !n.Certified(h.Epoch, h.Statement(n.ID()), h.Signatures) {
		return nil, fmt.Errorf("directory for epoch %d: %w", h.Epoch, record.ErrForged)
	}
	return &Epoch{h}, nil
}

// An Epoch is a header that has been verified.
type Epoch struct{ header Header }

func (e *Epoch) Header() Header      { return e.header }
func (e *Epoch) Number() uint32      { return e.header.Epoch }
func (e *Epoch) Beacon() record.Hash { return e.header.Beacon }

// RegionSecret derives this epoch's region secret from a home's lasting secret.
func (e *Epoch) RegionSecret(secret record.Seed) RegionSecret {
	return NewRegionSecret(secret, e.header.Beacon)
}

// ShardOf returns the index of the shard that covers a region.
func (e *Epoch) ShardOf(region record.Region) uint32 { return ShardOf(region, e.header.Shards) }

// A Proof is one shard of a directory, with its path to the root.
type Proof struct {
	Index    uint32
	Replicas []record.Peer
	Path     []record.Hash
}

func (p *Proof) leaf(c *wire.Codec) {
	c.U32(&p.Index)
	wire.List(c, &p.Replicas, record.Replicas)
}

// Serving returns the replicas that serve the shard. Of an odd number the last sits out, unless it is alone. Any two majorities
// then share two, and so one that has what was saved even if another lies or has gone back in time.
func (p Proof) Serving() []record.Peer {
	if n := len(p.Replicas); n > 1 {
		return p.Replicas[:n-n%2]
	}
	return p.Replicas
}

// Leaf returns the bytes that stand for the shard in the tree.
func (p *Proof) Leaf() []byte { return wire.Marshal(wire.Func(p.leaf)) }

func (p *Proof) Code(c *wire.Codec) {
	p.leaf(c)
	wire.List(c, &p.Path, 32)
}

// Shard checks a proof against the epoch's root.
func (e *Epoch) Shard(p Proof) (*Shard, error) {
	path := make(tlog.RecordProof, len(p.Path))
	for i, h := range p.Path {
		path[i] = tlog.Hash(h)
	}
	leaf := tlog.RecordHash(p.Leaf())
	if tlog.CheckRecord(path, int64(e.header.Shards), tlog.Hash(e.header.Root), int64(p.Index), leaf) != nil {
		return nil, fmt.Errorf("shard %d of epoch %d: %w", p.Index, e.Number(), record.ErrForged)
	}
	return &Shard{e, p}, nil
}

// A Shard is a proof that has been verified.
type Shard struct {
	epoch *Epoch
	proof Proof
}

func (s *Shard) Epoch() *Epoch           { return s.epoch }
func (s *Shard) Proof() Proof            { return s.proof }
func (s *Shard) Index() uint32           { return s.proof.Index }
func (s *Shard) Replicas() []record.Peer { return s.proof.Serving() }
func (s *Shard) Majority() int           { return Majority(len(s.Replicas())) }

// Covers reports whether the shard's replicas store the region.
func (s *Shard) Covers(region record.Region) bool { return s.epoch.ShardOf(region) == s.proof.Index }
