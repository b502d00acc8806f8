// Package placement assigns an epoch's nodes to shards, and builds the Merkle tree over them.
// Servers use it to prove single shards to clients and relays. It has no network, disk
// or clock, and trusts only the council's signatures.
package placement

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"

	"example.com/hopscotch/internal/proto/keyspace"
)

// A Directory is a header and the nodes from which all its shards follow.
type Directory struct {
	Header keyspace.Header
	Nodes  []record.Peer
	// The lengths of prefix that the nodes were placed by.
	Prefix4, Prefix6 uint8
}

func (d *Directory) Code(c *wire.Codec) {
	d.Header.Code(c)
	wire.List(c, &d.Nodes, keyspace.MaxNodes)
	c.U8(&d.Prefix4)
	c.U8(&d.Prefix6)
}

// Verify checks the header, and that the nodes are exactly those it was made from.
func (d *Directory) Verify(n *record.Network) (*Table, error) {
	if _, err := d.Header.Verify(n); err != nil {
		return nil, err
	}
	t, err := d.Table()
	if err != nil {
		return nil, err
	}
	return t.Signed(d.Header.Signatures), nil
}

// Table checks that the nodes are exactly those that the header was made from, and returns them unsigned.
func (d *Directory) Table() (*Table, error) {
	if t, err := d.tableOf(record.Replicas); err == nil {
		return t, nil
	}
	return d.tableOf(formerReplicas)
}

func (d *Directory) tableOf(replicas int) (*Table, error) {
	// Placing can take time that grows with the square of the nodes, and only the header is signed.
	if shardsFor(len(d.Nodes), replicas) != int(d.Header.Shards) {
		return nil, fmt.Errorf("nodes of epoch %d: %w", d.Header.Epoch, record.ErrForged)
	}
	t, err := newTable(replicas, d.Header.Epoch, d.Header.Beacon, d.Nodes, record.Params{Prefix4: d.Prefix4, Prefix6: d.Prefix6})
	if err != nil {
		return nil, err
	}
	if h := t.directory.Header; h.Root != d.Header.Root {
		return nil, fmt.Errorf("nodes of epoch %d: %w", h.Epoch, record.ErrForged)
	}
	return t.Marked(d.Header.Extension), nil
}

// A Table is a directory with its shards and their tree computed, ready to make proofs. It never changes.
type Table struct {
	directory Directory
	shards    [][]int
	tree      []tlog.Hash
	placed    map[record.Key]place
}

type place struct {
	node   int
	shards []uint32
}

// NewTable lays out an epoch's directory, as yet unsigned.
func NewTable(epoch uint32, beacon record.Hash, nodes []record.Peer, p record.Params) (*Table, error) {
	return newTable(record.Replicas, epoch, beacon, nodes, p)
}

func newTable(replicas int, epoch uint32, beacon record.Hash, nodes []record.Peer, p record.Params) (*Table, error) {
	if len(nodes) == 0 {
		return nil, errors.New("a directory needs at least one node")
	}
	t := &Table{
		directory: Directory{Nodes: nodes, Prefix4: p.Prefix4, Prefix6: p.Prefix6},
		shards:    placeIn(replicas, nodes, beacon, p),
		placed:    make(map[record.Key]place, len(nodes)),
	}
	for r, shard := range t.shards {
		proof := t.shard(uint32(r))
		hashes, err := tlog.StoredHashes(int64(r), proof.Leaf(), t.hashes())
		if err != nil {
			return nil, err
		}
		t.tree = append(t.tree, hashes...)
		for _, n := range shard {
			t.placed[nodes[n].Key] = place{n, append(t.placed[nodes[n].Key].shards, uint32(r))}
		}
	}
	root, err := tlog.TreeHash(int64(len(t.shards)), t.hashes())
	t.directory.Header = keyspace.Header{Epoch: epoch, Beacon: beacon, Shards: uint32(len(t.shards)), Root: record.Hash(root)}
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

func (t *Table) shard(index uint32) keyspace.Proof {
	p := keyspace.Proof{Index: index}
	for _, n := range t.shards[index] {
		p.Replicas = append(p.Replicas, t.directory.Nodes[n])
	}
	return p
}

// Marked returns the table with an extension in its header.
func (t *Table) Marked(extension record.Extension) *Table {
	marked := *t
	marked.directory.Header.Extension = extension
	return &marked
}

// Signed returns the table with the council's signatures in its header.
func (t *Table) Signed(votes []record.Vote) *Table {
	signed := *t
	signed.directory.Header.Signatures = slices.Clone(votes)
	return &signed
}

// Header returns the table's header.
func (t *Table) Header() keyspace.Header { return t.directory.Header }

// Directory returns the table in the form that is sent and stored.
func (t *Table) Directory() Directory { return t.directory }

// Proof returns one shard, or false if there is none with that index.
func (t *Table) Proof(index uint32) (keyspace.Proof, bool) {
	path, err := tlog.ProveRecord(int64(len(t.shards)), int64(index), t.hashes())
	if err != nil {
		return keyspace.Proof{}, false
	}
	p := t.shard(index)
	for _, h := range path {
		p.Path = append(p.Path, record.Hash(h))
	}
	return p, true
}

// Node finds a node that has a place in some shard. The root vouches for no other.
func (t *Table) Node(key record.Key) (record.Peer, bool) {
	at, ok := t.placed[key]
	if !ok {
		return record.Peer{}, false
	}
	return t.directory.Nodes[at.node], true
}

// ShardsOf returns the indexes of the shards that a node serves.
func (t *Table) ShardsOf(key record.Key) []uint32 { return t.placed[key].shards }
