package placement

import (
	"fmt"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// A Draft is a directory that the council is about to sign. Gateways save it first, so that a
// restored council signs the same one. Its header's signatures are on Statement, and nobody else acts on it.
type Draft struct {
	Era uint32
	Directory
}

func (d *Draft) Code(c *wire.Codec) {
	c.U32(&d.Era)
	d.Directory.Code(c)
}

// Statement is what each member signs.
func (d *Draft) Statement(network record.Hash) []byte {
	return record.Statement(network, "draft", wire.Func(func(c *wire.Codec) {
		c.U32(&d.Era)
		c.Fixed(d.Header.Statement(network))
	}))
}

// Same reports whether two drafts say the same, whoever has signed them.
func (d *Draft) Same(o *Draft) bool { return d.Era == o.Era && d.Header.Same(o.Header) }

// Certified checks the council's signatures, and that no restore has voided the draft.
func (d *Draft) Certified(n *record.Network) bool {
	return !d.Header.Void(n) && n.Certified(d.Header.Epoch, d.Statement(n.ID()), d.Header.Signatures)
}

// Verify checks the signatures and the nodes, and returns the table that has yet to be signed.
func (d *Draft) Verify(n *record.Network) (*Table, error) {
	if !d.Certified(n) {
		return nil, fmt.Errorf("draft for epoch %d: %w", d.Header.Epoch, record.ErrForged)
	}
	return d.Table()
}

// Drafts is a list of them.
type Drafts []Draft

func (l *Drafts) Code(c *wire.Codec) { wire.List(c, (*[]Draft)(l), MaxDrafts) }

// MaxDrafts bounds a list of drafts.
const MaxDrafts = 128
