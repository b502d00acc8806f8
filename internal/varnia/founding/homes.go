package founding

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/varnia/genesis"
	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/scenario"
)

// A Home is one of the founding homes.
type Home struct {
	record.Home
	Relay   *plan.Member
	Clients int // honest ones
}

// Homes lists the founding homes in order.
func (w *World) Homes() (homes []Home) {
	for _, id := range slices.Sorted(maps.Keys(w.relayOf)) {
		homes = append(homes, Home{state.Home(w.genesis.Secret, id), w.relayOf[id], w.clients[id]})
	}
	return homes
}

// HomeOf returns the home and the relay of the nth founding identity. The
// censor's are numbered after the honest clients'. An honest one must be this machine's.
func (w *World) HomeOf(n int) (uint64, *plan.Member) {
	return w.genesis.Homes[n], w.relayOf[w.genesis.Homes[n]]
}

// Wallet returns what the nth founding identity kept from its use in the epoch
// before time zero, with that many spare vouchers, which are armed.
func (w *World) Wallet(n, spares int) (*clienttest.Wallet, error) {
	network, last := w.Network.ID(), w.Network.Params().EpochAt(w.Start)-1
	home, m := w.HomeOf(n)
	id := &clienttest.Identity{Seed: w.Seed("identity", n), Home: state.Home(w.genesis.Secret, home), CheckedIn: last}
	id.Key = w.homeKey(id.Home)
	relay := w.Identity(m)
	opener := relay.Contact.SecretFor(w.SeedOf(m), network, id.Home.Name())
	saved := &clienttest.Wallet{
		Identity: id,
		Clock:    w.clock(),
		Paths:    clienttest.Paths{Relays: []clienttest.Relay{{Key: relay.Signer.Key(), Operator: w.Operator().Signer().Key(), Contact: relay.Contact, Opener: opener}}},
	}
	_, saved.Pass = pass.Ask(network, id.Seed, id.Home, pass.WeekOf(last))
	saved.Pass.Votes = w.Certify(saved.Pass.Statement(network))
	for i := range spares {
		spare := clienttest.Spare{Seed: genesis.SpareSeed(id.Seed, i)}
		spare.Voucher = record.Voucher{Key: spare.Seed.Signer().Key(), Epoch: last, Effort: w.Network.Params().ClientEffort}
		spare.Voucher.Signatures = w.Certify(spare.Voucher.Statement(network))
		saved.Spares = append(saved.Spares, spare)
	}
	clienttest.GiveTickets(saved, w.issuers)
	return saved, nil
}

// homeKey makes each home's key once, since a signature costs more than the rest of a wallet.
func (w *World) homeKey(home record.Home) record.HomeKey {
	key, made := w.homeKeys.Load(home.ID)
	if !made {
		key = w.genesis.Sign(home.Name().Statement(w.Network.ID()))
		w.homeKeys.Store(home.ID, key)
	}
	return key.(record.HomeKey)
}

// clock returns a saved clock that is about as vague as one that was told the time an epoch ago.
func (w *World) clock() []byte {
	clock, now, doubt := new(host.Host).NewClock(), host.Steady(), w.Network.Params().Slack()/10
	said := timebound.Span{Earliest: time.Now().Round(0).Add(-doubt), Latest: time.Now().Round(0).Add(doubt)}
	clock.Sync([]timebound.Sample{{Said: said, Sent: now, Received: now}}, 1, 0)
	return clock.Save()
}

// Certify returns a threshold of the council's signatures on any statement.
func (w *World) Certify(statement []byte) (votes []record.Vote) {
	for i, signer := range w.council[:w.Network.Roster().Threshold] {
		votes = append(votes, record.Vote{Member: uint16(i + 1), Signature: signer.Sign(statement)})
	}
	return votes
}

// shard returns a home's shard in an epoch, or in the last that founding knows.
func (w *World) shard(home record.Home, epoch uint32) (keyspace.Proof, error) {
	tables, err := w.tables()
	if err != nil {
		return keyspace.Proof{}, err
	}
	table := tables[min(int(epoch), len(tables)-1)]
	header := table.Header()
	shard, _ := table.Proof(keyspace.ShardOf(keyspace.NewRegionSecret(home.Secret, header.Beacon).Region(), header.Shards))
	return shard, nil
}

// An assignment answers the plan's questions from the founding directories.
type assignment struct {
	*World
	err error
}

func (c *assignment) Clients(role scenario.Role, t time.Duration) map[*plan.Member]int {
	clients := map[*plan.Member]int{}
	for _, home := range c.Homes() {
		switch role {
		case scenario.Relay:
			clients[home.Relay] += home.Clients
		case scenario.Portal:
			clients[c.PortalOf(home.Relay)] += home.Clients
		case scenario.Node:
			for _, m := range c.replicas(home.Home, t) {
				clients[m] += home.Clients
			}
		}
	}
	return clients
}

func (c *assignment) Holders(relay *plan.Member, t time.Duration) []*plan.Member {
	for _, home := range c.Homes() {
		if home.Relay == relay {
			return c.replicas(home.Home, t)
		}
	}
	return nil
}

func (c *assignment) replicas(home record.Home, t time.Duration) (nodes []*plan.Member) {
	shard, err := c.shard(home, c.Network.Params().EpochAt(c.Start.Add(t)))
	if c.err = cmp.Or(c.err, err); err != nil {
		return nil
	}
	for _, peer := range shard.Serving() {
		addr, _ := netip.ParseAddrPort(peer.Addr) // The plan wrote it.
		nodes = append(nodes, c.At(addr))
	}
	return nodes
}
