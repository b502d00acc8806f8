package message

import (
	"slices"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// Bounds on one update. Whoever needs more asks again.
const (
	MaxUpdateRosters = 16
	MaxUpdateHeaders = 80
)

// AskUpdate asks for rosters and headers. The answer is an Update.
type AskUpdate struct {
	Roster uint32 // the first version wanted
	Epoch  uint32 // the first header wanted
	Epochs uint8  // how many; those that the server lacks are left out
	Era    uint32 // that of the asker's newest roster. Those of later eras are wanted too
	Fronts bool   // whether those that gateways have signed are wanted
	// Part, if not 0, is for a line that freezes. The update then has one roster
	// at most, and fronts only with none. The answer is that UpdatePart of it, from 1.
	Part uint8
	// Began is for a council of one. It is the roster that began the asker's era, which that member may have lost.
	Began *record.Roster
}

// AskRosters asks for the rosters that n lacks.
func AskRosters(n *record.Network) *AskUpdate { return AskHeaders(n, 0, 0) }

// AskHeaders is AskRosters, with the headers of some epochs.
func AskHeaders(n *record.Network, first uint32, epochs uint8) *AskUpdate {
	newest := n.Roster()
	return &AskUpdate{Roster: newest.Version + 1, Era: newest.Era, Epoch: first, Epochs: epochs}
}

// AskFronts is AskRosters, with the gateways' fronts.
func AskFronts(n *record.Network) *AskUpdate {
	ask := AskRosters(n)
	ask.Fronts = true
	return ask
}

func (*AskUpdate) Kind() Kind { return KindUpdate }

func (a *AskUpdate) Code(c *wire.Codec) {
	c.U32(&a.Roster)
	c.U32(&a.Epoch)
	c.U8(&a.Epochs)
	c.U32(&a.Era)
	c.Bool(&a.Fronts)
	c.U8(&a.Part)
	if c.More() {
		wire.Option(c, &a.Began)
	}
}

// An Update holds rosters, headers and fronts, which the receiver must verify.
type Update struct {
	Rosters       []record.Roster
	Headers       []keyspace.Header
	Fronts        []record.Fronts
	Countersigned *record.Countersigned
}

func (update *Update) Code(c *wire.Codec) {
	wire.List(c, &update.Rosters, MaxUpdateRosters)
	wire.List(c, &update.Headers, MaxUpdateHeaders)
	wire.List(c, &update.Fronts, record.MaxGateways)
	if c.More() {
		wire.Option(c, &update.Countersigned)
	}
}

// AddFrontsTo gives a network the update's fronts, and reports whether any were news. Proposals are left out unless they are wanted.
func (update *Update) AddFrontsTo(n *record.Network, proposals bool) bool {
	countersigned, fronts := n.AddCountersigned(update.Countersigned), update.Fronts
	if !proposals {
		fronts = slices.DeleteFunc(slices.Clone(fronts), n.Proposed)
	}
	return n.AddFronts(fronts...) || countersigned
}

// UpdatePartSize is the size of every UpdatePart but the last.
const UpdatePartSize = 4 << 10

// An UpdatePart is a piece of an encoded Update. The server keeps nothing between them. If its
// records change meanwhile the pieces do not fit, and what they make fails to decode or to verify.
type UpdatePart struct {
	Bytes []byte
	More  bool
}

// Part returns the update's nth part, from 1. Those past its end are empty.
func (update *Update) Part(n uint8) *UpdatePart {
	whole := wire.Marshal(update)
	rest := whole[min(len(whole), int(n-1)*UpdatePartSize):]
	return &UpdatePart{rest[:min(len(rest), UpdatePartSize)], len(rest) > UpdatePartSize}
}

func (p *UpdatePart) Code(c *wire.Codec) {
	c.Bytes(&p.Bytes, UpdatePartSize)
	c.Bool(&p.More)
}

// AskShard asks for one shard of a directory. The answer is a keyspace.Proof.
type AskShard struct{ Epoch, Index uint32 }

func (*AskShard) Kind() Kind { return KindShard }

func (a *AskShard) Code(c *wire.Codec) {
	c.U32(&a.Epoch)
	c.U32(&a.Index)
}
