package message

import (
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
	Brief  bool   // for a line that freezes: one roster at most, and fronts only with none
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
	c.Bool(&a.Brief)
}

// An Update holds rosters, headers and fronts, which the receiver must verify.
type Update struct {
	Rosters []record.Roster
	Headers []keyspace.Header
	Fronts  []record.Fronts
}

func (update *Update) Code(c *wire.Codec) {
	wire.List(c, &update.Rosters, MaxUpdateRosters)
	wire.List(c, &update.Headers, MaxUpdateHeaders)
	wire.List(c, &update.Fronts, record.MaxGateways)
}

// AskShard asks for one shard of a directory. The answer is a keyspace.Proof.
type AskShard struct{ Epoch, Index uint32 }

func (*AskShard) Kind() Kind { return KindShard }

func (a *AskShard) Code(c *wire.Codec) {
	c.U32(&a.Epoch)
	c.U32(&a.Index)
}
