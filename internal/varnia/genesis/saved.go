package genesis

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"example.com/hopscotch/internal/council/sharedkey"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/bls/blstest"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
)

// The shipped code has no way to make a state whose secrets one party knows. So this
// file writes one in the format of council/state/snapshot.go, and must follow its changes.

// Saved returns the council's first state, for state.Load or council.AllowFounding.
// It takes a threshold of members' seeds.
func (g *Genesis) Saved(n *record.Network, seeds []record.Seed) ([]byte, error) {
	first := &n.Rosters(0)[0]
	tables, err := g.Directories(n, seeds)
	if err != nil {
		return nil, err
	}
	seats, err := seating.Restore(g.Settings, g.Seating)
	if err != nil {
		return nil, err
	}
	operators := map[record.Key]record.Key{}
	for r := range seats.Relays() {
		operators[r.Key] = r.Operator
	}
	relays := slices.DeleteFunc(slices.Clone(g.Enrolled), func(r Relay) bool { _, ok := operators[r.Relay]; return !ok })
	slices.SortFunc(relays, func(a, b Relay) int { return bytes.Compare(a.Relay[:], b.Relay[:]) })

	head := wire.Marshal(wire.Func(func(c *wire.Codec) {
		c.Format(2)
		zeros(c, 4, 1, 8, 8) // the era's first roster, later rosters, the height and the time
		g.Secret.Code(c)
		zeros(c, 1) // no amendment
		new(g.deal("main key", first)).Code(c)
		new(g.deal("tag key", first)).Code(c)
		zeros(c, 1) // no members have reported
		wire.ListOf(c, new(tables[0].Directory().Nodes), math.MaxInt32, func(node *record.Peer) {
			node.Key.Code(c)
			node.Code(c)
			c.Bool(new(true))    // listed
			zeros(c, 4, 1, 4, 1) // proven from the start, and nobody doubts it
		})
		wire.ListOf(c, &tables, math.MaxInt32, func(table **placement.Table) {
			d := (*table).Directory()
			c.U32(&d.Header.Epoch)
			d.Header.Code(c)
			wire.List(c, &d.Nodes, math.MaxInt32)
			c.U8(&d.Prefix4)
			c.U8(&d.Prefix6)
			zeros(c, 32, 1)   // no parts of a beacon
			c.Bool(new(true)) // drawn
			c.Bool(new(true)) // issued
		})
		wire.ListOf(c, &relays, math.MaxInt32, func(r *Relay) {
			r.Relay.Code(c)
			r.Commitment.Code(c)
			zeros(c, 1) // no contact backup
			new(operators[r.Relay]).Code(c)
			zeros(c, 8, 8) // its attachment, and when it was reported
		})
	}))
	return slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(len(head))), head, g.Seating), nil
}

// zeros writes fields of these sizes that are zero or empty.
func zeros(c *wire.Codec, sizes ...int) {
	for _, size := range sizes {
		c.Fixed(make([]byte, size))
	}
}

func (g *Genesis) deal(name string, to *record.Roster) sharedkey.Key {
	dealer := blstest.New(g.Secret.Derive(name), int(to.Threshold))
	var sealed []sharedkey.Item
	for _, m := range to.Members {
		sealed = append(sealed, sharedkey.Item{Member: m.ID, Data: dealer.Seal(m.ID, m.ShareKey)})
	}
	return DealtKey(to, dealer.Sharing(), sealed)
}

// DealtKey returns a shared key that its founder knows. The transcript is as if the founder,
// as member 0, had been the key's only holder and had dealt it to the roster.
func DealtKey(to *record.Roster, sharing bls.Sharing, sealed []sharedkey.Item) (key sharedkey.Key) {
	const deal, respond, late = 0, 1, 4 // sharedkey's phases
	senders := []uint16{0}
	for _, m := range to.Members {
		senders = append(senders, m.ID)
	}
	data := wire.Marshal(wire.Func(func(c *wire.Codec) {
		c.Bool(new(true)) // there is a finished ceremony
		zeros(c, 32)      // its session
		wire.List(c, &to.Members, record.MaxMembers)
		wire.ListOf(c, &[]uint16{0}, 1, c.U16) // the dealers
		new(sharing[:1]).Code(c)
		c.U8(new(uint8(late)))
		c.Time(new(time.Time))
		wire.ListOf(c, &senders, math.MaxInt32, func(from *uint16) {
			packet := sharedkey.Packet{Phase: respond}
			if *from == 0 {
				packet = sharedkey.Packet{Phase: deal, Sharing: sharing, Items: sealed}
			}
			c.U16(from)
			packet.Code(c)
		})
		sharing.Code(c)
		zeros(c, 1) // and no other ceremony
	}))
	if err := wire.Unmarshal(data, &key); err != nil {
		panic("sharedkey's format has changed: " + err.Error())
	}
	return key
}
