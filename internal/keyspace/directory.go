package keyspace

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

// MaxNodes bounds a directory.
const MaxNodes = 1 << 17

// A Header is what the council signs of an epoch's directory.
type Header struct {
	Epoch  uint32
	Beacon record.Hash
	Rows   uint32
	Root   record.Hash // of the RFC 6962 tree over the rows

	Signatures []record.Vote
}

func (h *Header) body(c *wire.Codec) {
	c.U32(&h.Epoch)
	h.Beacon.Code(c)
	c.U32(&h.Rows)
	h.Root.Code(c)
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
	return h.Epoch == o.Epoch && h.Beacon == o.Beacon && h.Rows == o.Rows && h.Root == o.Root
}

// Verify checks the council's signatures.
func (h Header) Verify(n *record.Network) (*Epoch, error) {
	if h.Rows == 0 || !n.Certified(h.Epoch, h.Statement(n.ID()), h.Signatures) {
		return nil, fmt.Errorf("directory for epoch %d: %w", h.Epoch, record.ErrForged)
	}
	return &Epoch{h}, nil
}

// An Epoch is a header that has been verified.
type Epoch struct{ header Header }

func (e *Epoch) Header() Header      { return e.header }
func (e *Epoch) Number() uint32      { return e.header.Epoch }
func (e *Epoch) Beacon() record.Hash { return e.header.Beacon }

// Pass returns the pass of the home that has the secret.
func (e *Epoch) Pass(secret record.Seed) Pass { return NewPass(secret, e.header.Beacon) }

// RowOf returns the index of the row that covers a region.
func (e *Epoch) RowOf(region record.Region) uint32 { return RowOf(region, e.header.Rows) }

// A Proof is one row of a directory, with its path to the root.
type Proof struct {
	Index    uint32
	Replicas []record.Peer
	Path     []record.Hash
}

func (p *Proof) leaf(c *wire.Codec) {
	c.U32(&p.Index)
	wire.List(c, &p.Replicas, record.Replicas)
}

func (p *Proof) Code(c *wire.Codec) {
	p.leaf(c)
	wire.List(c, &p.Path, 32)
}

// Row checks a proof against the epoch's root.
func (e *Epoch) Row(p Proof) (*Row, error) {
	path := make(tlog.RecordProof, len(p.Path))
	for i, h := range p.Path {
		path[i] = tlog.Hash(h)
	}
	leaf := tlog.RecordHash(wire.Marshal(wire.Func(p.leaf)))
	if tlog.CheckRecord(path, int64(e.header.Rows), tlog.Hash(e.header.Root), int64(p.Index), leaf) != nil {
		return nil, fmt.Errorf("row %d of epoch %d: %w", p.Index, e.Number(), record.ErrForged)
	}
	return &Row{e, p}, nil
}

// A Row is a proof that has been verified.
type Row struct {
	epoch *Epoch
	proof Proof
}

func (r *Row) Epoch() *Epoch           { return r.epoch }
func (r *Row) Proof() Proof            { return r.proof }
func (r *Row) Index() uint32           { return r.proof.Index }
func (r *Row) Replicas() []record.Peer { return r.proof.Replicas }
func (r *Row) Majority() int           { return Majority(len(r.proof.Replicas)) }

// Covers reports whether the row's replicas store the region.
func (r *Row) Covers(region record.Region) bool { return r.epoch.RowOf(region) == r.proof.Index }

// A Directory is a header and the nodes from which all its rows follow.
type Directory struct {
	Header Header
	Nodes  []record.Peer
	// The lengths of prefix that the nodes were placed by.
	Prefix4, Prefix6 uint8
}

func (d *Directory) Code(c *wire.Codec) {
	d.Header.Code(c)
	wire.List(c, &d.Nodes, MaxNodes)
	c.U8(&d.Prefix4)
	c.U8(&d.Prefix6)
}

// Verify checks the header, and that the nodes are exactly those it was made from.
func (d *Directory) Verify(n *record.Network) (*Table, error) {
	if _, err := d.Header.Verify(n); err != nil {
		return nil, err
	}
	t, err := NewTable(d.Header.Epoch, d.Header.Beacon, d.Nodes, record.Params{Prefix4: d.Prefix4, Prefix6: d.Prefix6})
	if err != nil {
		return nil, err
	}
	if h := t.directory.Header; h.Root != d.Header.Root || h.Rows != d.Header.Rows {
		return nil, fmt.Errorf("nodes of epoch %d: %w", h.Epoch, record.ErrForged)
	}
	return t.Signed(d.Header.Signatures), nil
}

// A Table is a whole directory laid out, from which proofs are cut. It never changes.
type Table struct {
	directory Directory
	rows      [][]int
	tree      []tlog.Hash
	placed    map[record.Key]placement
}

type placement struct {
	node int
	rows []uint32
}

// NewTable lays out an epoch's directory, as yet unsigned.
func NewTable(epoch uint32, beacon record.Hash, nodes []record.Peer, p record.Params) (*Table, error) {
	if len(nodes) == 0 {
		return nil, errors.New("a directory needs at least one node")
	}
	t := &Table{
		directory: Directory{Nodes: nodes, Prefix4: p.Prefix4, Prefix6: p.Prefix6},
		rows:      Place(nodes, beacon, p),
		placed:    make(map[record.Key]placement, len(nodes)),
	}
	for r, row := range t.rows {
		proof := t.row(uint32(r))
		hashes, err := tlog.StoredHashes(int64(r), wire.Marshal(wire.Func(proof.leaf)), t.hashes())
		if err != nil {
			return nil, err
		}
		t.tree = append(t.tree, hashes...)
		for _, n := range row {
			t.placed[nodes[n].Key] = placement{n, append(t.placed[nodes[n].Key].rows, uint32(r))}
		}
	}
	root, err := tlog.TreeHash(int64(len(t.rows)), t.hashes())
	t.directory.Header = Header{Epoch: epoch, Beacon: beacon, Rows: uint32(len(t.rows)), Root: record.Hash(root)}
	return t, err
}

func (t *Table) hashes() tlog.HashReader {
	return tlog.HashReaderFunc(func(indexes []int64) ([]tlog.Hash, error) {
		hashes := make([]tlog.Hash, len(indexes))
		for i, index := range indexes {
			hashes[i] = t.tree[index]
		}
		return hashes, nil
	})
}

func (t *Table) row(index uint32) Proof {
	p := Proof{Index: index}
	for _, n := range t.rows[index] {
		p.Replicas = append(p.Replicas, t.directory.Nodes[n])
	}
	return p
}

// Signed returns the table with the council's signatures in its header.
func (t *Table) Signed(votes []record.Vote) *Table {
	signed := *t
	signed.directory.Header.Signatures = slices.Clone(votes)
	return &signed
}

// Header returns the table's header.
func (t *Table) Header() Header { return t.directory.Header }

// Directory returns the table in the form that is sent and stored.
func (t *Table) Directory() Directory { return t.directory }

// Proof returns one row, or false if there is none with that index.
func (t *Table) Proof(index uint32) (Proof, bool) {
	path, err := tlog.ProveRecord(int64(len(t.rows)), int64(index), t.hashes())
	if err != nil {
		return Proof{}, false
	}
	p := t.row(index)
	for _, h := range path {
		p.Path = append(p.Path, record.Hash(h))
	}
	return p, true
}

// Node finds a node that has a place in some row. The root vouches for no other.
func (t *Table) Node(key record.Key) (record.Peer, bool) {
	at, ok := t.placed[key]
	if !ok {
		return record.Peer{}, false
	}
	return t.directory.Nodes[at.node], true
}

// RowsOf returns the indexes of the rows that a node serves.
func (t *Table) RowsOf(key record.Key) []uint32 { return t.placed[key].rows }
