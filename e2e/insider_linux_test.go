package e2e

import (
	"bytes"
	"time"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/rpc"
)

// These helpers speak the protocol, with secrets from the members' disks.

func (n *network) seed(m *member) (seed record.Seed) {
	check(n.t, seed.UnmarshalText(bytes.TrimSpace(read(n.t, m.Dir, "key"))))
	return seed
}

func (n *network) wallet() *clienttest.Wallet {
	// A client is online before a slow disk has its first identity.
	holdsWithin(10*time.Second, func() bool { return savedWallet(n.client).Identity != nil })
	w, err := clienttest.DecodeWallet(read(n.t, n.client.Dir, "data", "wallet"))
	check(n.t, err)
	return w
}

// errands makes requests through the given gateways, or through all.
func (n *network) errands(through ...record.Gateway) *clienttest.Requester {
	rosters, h := n.rosters(), new(host.Host)
	if through == nil {
		through = rosters.Roster().Gateways
	}
	gateways := clienttest.NewGateways(h, through...)
	n.t.Cleanup(gateways.Close)
	clock := h.NewClock()
	clock.Restore(n.wallet().Clock) // as the client itself does
	return clienttest.NewRequester(gateways, rosters, clock)
}

// ask sends one request straight to a server.
func (n *network) ask(to record.Peer, request message.Request) message.Reply {
	n.t.Helper()
	c := rpc.NewClient(n.rosters(), rpc.PoolConfig{Dial: new(host.Host).Dial})
	defer c.Close()
	reply, err := c.Ask(n.t.Context(), to, request)
	check(n.t, err)
	return reply
}

// registration returns the newest of the client's region, and the shard that holds it.
func (n *network) registration() (entry *record.Entry, shard *keyspace.Shard) {
	n.t.Helper()
	r := n.errands()
	eventually(n.t, "a lookup works", func() error {
		looked, err := r.Lookup(n.t.Context(), n.wallet().Identity, nil)
		if err == nil {
			entry, shard = looked.Relays[0].Entry, looked.Shard
		}
		return err
	})
	return entry, shard
}

func (n *network) replicas(shard *keyspace.Shard) (nodes []*member) {
	for _, peer := range shard.Replicas() {
		nodes = append(nodes, n.at(peer.Addr))
	}
	return nodes
}

// buyVoucher solves a puzzle, and has the council sign for it.
func (n *network) buyVoucher() clienttest.Spare {
	t, r, seed := n.t, n.errands(), record.NewSeed()
	epoch, err := r.Challenge(t.Context())
	check(t, err)
	params := r.Network().Params()
	v := record.Voucher{Key: seed.Signer().Key(), Epoch: epoch.Number(), Effort: params.ClientEffort}
	solution, err := puzzle.Solve(t.Context(), v.Puzzle(r.Network().ID(), epoch.Beacon()), puzzle.Price{MemoryKiB: params.PuzzleKiB, Effort: v.Effort})
	check(t, err)
	eventually(t, "the council vouches", func() error { return r.Vouch(t.Context(), &v, solution) })
	return clienttest.Spare{Seed: seed, Voucher: v}
}

// remembers checks that the council gives an identity the home it had.
func (n *network) remembers(id *clienttest.Identity) {
	n.t.Helper()
	r := n.errands()
	eventually(n.t, "the council knows the identity", func() error {
		answer, err := r.RequestHome(n.t.Context(), clienttest.HomeRequest{Identity: id})
		again := answer.Identity
		if err == clienttest.ErrUnknown || err == nil && again.Home != id.Home {
			n.t.Fatalf("the identity has lost its home: %v", err)
		}
		return err
	})
}
