// Package standin lets the overlay be tested and measured by itself. Its
// Council holds every member's key, and so can sign directories and grants
// with no consensus and no seating. Nodes and gateways are the shipped ones.
package standin

import (
	"context"
	"encoding/binary"
	"net/netip"
	"sync"
	"time"

	"example.com/hopscotch/internal/proto/bls/blstest"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
)

// Seed returns the seed of a numbered member of some role.
func Seed(role string, n int) record.Seed {
	return record.Seed{}.Derive(role, binary.BigEndian.AppendUint32(nil, uint32(n)))
}

// A Council signs whatever a test needs. It is safe for concurrent use.
type Council struct {
	Network *record.Network
	Nodes   []record.Peer

	mu     sync.Mutex
	tables map[uint32]*placement.Table
}

// NewCouncil founds a network whose members and nodes are at the given
// addresses, with the seeds of roles "council" and "node".
func NewCouncil(p record.Params, members, nodes []string, gateway record.Gateway) (*Council, error) {
	roster := record.Roster{Params: p, Threshold: record.Threshold(len(members)), Gateways: []record.Gateway{gateway}, Portals: []record.Portal{{Key: Seed("portal", 0).Signer().Key()}}}
	for i, addr := range members {
		roster.Members = append(roster.Members, record.Member{ID: uint16(i + 1), Peer: Seed("council", i).Peer(addr)})
	}
	network, err := record.NewNetwork(roster)
	c := &Council{Network: network, tables: make(map[uint32]*placement.Table)}
	for i, addr := range nodes {
		c.Nodes = append(c.Nodes, Seed("node", i).Peer(addr))
	}
	return c, err
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Table returns any epoch's signed directory.
func (c *Council) Table(epoch uint32) *placement.Table {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tables[epoch] == nil {
		t := must(placement.NewTable(epoch, record.Hash(Seed("beacon", int(epoch))), c.Nodes, c.Network.Params()))
		header := t.Header()
		var votes []record.Vote
		for i, m := range c.Network.Roster().Members {
			votes = append(votes, record.Vote{Member: m.ID, Signature: Seed("council", i).Signer().Sign(header.Statement(c.Network.ID()))})
		}
		c.tables[epoch] = t.Signed(votes)
	}
	return c.tables[epoch]
}

// RegionSecret returns a numbered home's region secret.
func (c *Council) RegionSecret(epoch uint32, home int) keyspace.RegionSecret {
	return keyspace.NewRegionSecret(Seed("home", home), c.Table(epoch).Header().Beacon)
}

var (
	dealer    = blstest.New(Seed("shared key", 0), 1)
	sharedKey = dealer.Sharing().Key()
)

func homeName(home int) record.HomeName { return record.Home{Secret: Seed("home", home)}.Name() }

// HomeKey returns a numbered home's key.
func (c *Council) HomeKey(home int) record.HomeKey {
	return dealer.Sign(homeName(home).Statement(c.Network.ID()))
}

// Shard returns the shard that covers a home's region.
func (c *Council) Shard(epoch uint32, home int) *keyspace.Shard {
	t := c.Table(epoch)
	e := must(t.Header().Verify(c.Network))
	proof, _ := t.Proof(e.ShardOf(c.RegionSecret(epoch, home).Region()))
	return must(e.Shard(proof))
}

// Register returns a registration by a home's relay, for the epoch in which it expires.
// Its ciphertext is blank, so it is the same in every run.
func (c *Council) Register(home int, sequence uint64, expires time.Time) []byte {
	r := c.granted(home, c.Network.Params().EpochAt(expires.Add(-time.Millisecond)))
	r.Sequence, r.Expires, r.Sealed = sequence, expires, new(record.Sealed)
	return r.Sign(c.Network.ID(), Seed("relay", home).Signer())
}

// Withdraw returns a withdrawal by a home's relay.
func (c *Council) Withdraw(home int, sequence uint64, epoch uint32) []byte {
	r := c.granted(home, epoch)
	r.Sequence, r.Expires = sequence, c.Network.Params().End(epoch)
	return r.Sign(c.Network.ID(), Seed("relay", home).Signer())
}

// Assure returns the word of a home's relay for a registration.
func (c *Council) Assure(home int, registration []byte, run message.Run) *message.Assurance {
	a := &message.Assurance{Runs: []message.Run{run}}
	a.Signature = Seed("relay", home).Signer().Sign(a.Statement(c.Network.ID(), record.Digest(registration)))
	return a
}

func (c *Council) granted(home int, epoch uint32) *record.Registration {
	r := &record.Registration{Grant: record.Grant{
		Epoch: epoch, Region: c.RegionSecret(epoch, home).Region(), Relay: Seed("relay", home).Signer().Key(), Commitment: record.Contact{}.Commitment(),
		Home: homeName(home), Council: sharedKey,
	}}
	for i, m := range c.Network.Roster().Members {
		r.Endorsements = append(r.Endorsements, r.Grant.Endorse(c.Network.ID(), m.ID, Seed("council", i).Signer()))
	}
	return r
}

// Answer answers the public questions, and takes every node's check-in.
func (c *Council) Answer(_ context.Context, _ netip.AddrPort, req *message.RawRequest) message.Reply {
	if req.Kind == message.KindJoin {
		return message.Answer(&control.Joined{})
	}
	p := c.Network.Params()
	return directory.Answer(c.Network, func(epoch uint32) *placement.Table {
		if epoch > p.EpochAt(time.Now())+p.Ahead {
			return nil
		}
		return c.Table(epoch)
	}, req)
}
