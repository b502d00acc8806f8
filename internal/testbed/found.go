package testbed

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/council"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/lifeline"
	"example.com/hopscotch/internal/node"
	"example.com/hopscotch/internal/portal"
	"example.com/hopscotch/internal/portal/enrolment"
	"example.com/hopscotch/internal/proto/message/ticket"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/server/frontdoor"
	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/varnia/genesis"
)

func seedOf(name string) record.Seed { return record.Seed{}.Derive("testbed", []byte(name)) }

var operator = seedOf("operator")

// found makes every server and person, and seats them as if the network had long been running.
func (w *World) found() {
	params := record.DefaultParams(time.Now())
	params.PuzzleKiB, params.ClientEffort, params.NodeEffort = puzzle.Cheap.MemoryKiB, puzzle.Cheap.Effort, puzzle.Cheap.Effort
	params.MinNodes = min(params.MinNodes, uint32(w.plan.Nodes))
	if w.plan.Params != nil {
		w.plan.Params(&params)
	}
	w.roster = record.Roster{Extension: record.Rules, Params: params, Threshold: record.Threshold(w.plan.Members)}
	f := genesis.Founding{Settings: state.Settings(params), Secret: seedOf("council")}

	var memberSeeds []record.Seed
	w.Members = w.NewServers("member", w.plan.Members, w.runMember)
	for i, s := range w.Members {
		memberSeeds = append(memberSeeds, s.Seed)
		w.roster.Members = append(w.roster.Members, council.NewMember(s.Seed, uint16(i+1), s.Addr.String(), s.inner()))
	}
	w.Gateways = w.NewServers("gateway", w.plan.Gateways, w.runGateway)
	for _, s := range w.Gateways {
		entry := s.front()
		entry.Key = s.key()
		w.roster.Gateways = append(w.roster.Gateways, entry)
	}
	w.Portals = w.NewServers("portal", w.plan.Portals, w.runPortal)
	for _, s := range w.Portals {
		w.roster.Portals = append(w.roster.Portals, record.Portal{Key: s.key(), Operator: operator.Signer().Key()})
	}
	f.Portals = w.roster.Portals
	w.Nodes = w.NewServers("node", w.plan.Nodes, w.runNode)
	for _, s := range w.Nodes {
		f.Nodes = append(f.Nodes, s.Seed.Peer(s.Addr.String()))
	}
	w.Lifelines = w.NewServers("lifeline", w.plan.Lifelines, w.runLifeline)
	for _, s := range w.Lifelines {
		w.roster.Lifelines = append(w.roster.Lifelines, record.Lifeline{Peer: s.Seed.Peer(s.inner()), Front: s.front()})
	}
	w.foundSTUN()
	w.Relays = w.NewServers("relay", w.plan.Relays, w.runRelay)
	for _, s := range w.Relays {
		id, at := w.identity(s), w.FirstPortal(s)
		tags := enrolment.Tags(at.Seed, params, s.Addr, record.Digest(enrolment.Host(params, s.Addr)))
		f.Relays = append(f.Relays, genesis.Relay{Portal: at.key(), Relay: id.Signer.Key(), Commitment: id.Contact.Commitment(), Tags: tags, Carrier: id.Contact.Carrier})
	}
	for i := range w.plan.People + w.plan.Absent {
		f.Identities = append(f.Identities, identitySeed(i).Signer().Key())
	}

	for i := range w.plan.People {
		if !w.plan.Unarmed {
			f.Armed = append(f.Armed, genesis.ArmedSpares(identitySeed(i), f.Identities[i], params.ClientEffort)...)
		}
	}

	g := must(genesis.Found(f))
	saved := must(g.Saved(w.Network(), memberSeeds))
	for _, s := range w.Members {
		must(0, council.AllowFounding(s.Dir(), saved))
		must(0, council.NoteNewKey(s.Dir(), s.Seed)) // as keygen does
	}
	for i, home := range g.Homes[:w.plan.People] {
		p := w.Newcomer()
		p.founding = w.Relays[slices.IndexFunc(w.Relays, func(s *Server) bool { return w.identity(s).Signer.Key() == g.Relays[home] })]
		must(0, p.wallet.Save(w.foundersWallet(g, i).Encode()))
	}
}

func (s *Server) front() record.Gateway {
	return record.Gateway{URL: "https://" + s.Name + ".example/", Addr: s.Addr.String(), Pin: frontdoor.Pin(s.Seed)}
}

func identitySeed(i int) record.Seed { return seedOf(fmt.Sprint("identity", i)) }

func (w *World) identity(s *Server) relay.Identity {
	return relay.NewIdentity(s.Seed, s.Addr, s.Carrier(), "")
}

// Carrier returns the one that the plan gives a relay.
func (s *Server) Carrier() kinds.Kind {
	if plan := &s.world.plan; plan.OpenPorts == 0 || s.Index < plan.Relays-plan.OpenPorts {
		return plan.Carrier
	}
	return kinds.TCP
}

// FirstPortal returns the portal at which a relay enrols.
func (w *World) FirstPortal(relay *Server) *Server { return w.Portals[relay.Index%len(w.Portals)] }

func (w *World) foundersWallet(g *genesis.Genesis, i int) *clienttest.Wallet {
	network, home := w.Network().ID(), state.Home(g.Secret, g.Homes[i])
	id := &clienttest.Identity{Seed: identitySeed(i), Home: home, Key: g.Sign(home.Name().Statement(network))}
	wallet := &clienttest.Wallet{Rosters: []record.Roster{w.roster}, Identity: id}
	for n := range clienttest.Spares {
		spare := clienttest.Spare{Seed: genesis.SpareSeed(id.Seed, n)}
		spare.Voucher = record.Voucher{Key: spare.Seed.Signer().Key(), Effort: w.roster.Params.ClientEffort}
		for _, m := range w.Members[:w.roster.Threshold] {
			vote := record.Vote{Member: uint16(m.Index + 1), Signature: m.Seed.Signer().Sign(spare.Voucher.Statement(network))}
			spare.Voucher.Signatures = append(spare.Voucher.Signatures, vote)
		}
		wallet.Spares = append(wallet.Spares, spare)
	}
	if !w.plan.Unarmed {
		var issuers []*ticket.Issuer
		for _, m := range w.Members {
			issuers = append(issuers, ticket.NewIssuer(network, m.Seed))
		}
		clienttest.GiveTickets(wallet, issuers)
	}
	return wallet
}

// adjusted returns cfg as a Plan's function leaves it.
func adjusted[C any](adjust func(int, *C), p Process, cfg C) C {
	if adjust != nil {
		adjust(p.Server.Index, &cfg)
	}
	return cfg
}

func (w *World) runMember(ctx context.Context, p Process) error {
	return council.Run(ctx, council.Config{Dir: p.Dir, Seed: p.Server.Seed, Network: w.Network(), Host: p.Host, Log: p.Log, Metrics: p.Metrics})
}

func (w *World) runNode(ctx context.Context, p Process) error {
	return node.Run(ctx, adjusted(w.plan.Node, p, node.Config{
		Dir: p.Dir, Seed: p.Server.Seed, Network: w.Network(), Host: p.Host, Log: p.Log, Metrics: p.Metrics,
		Listen: p.Server.Addr.String(), NewKey: p.First,
	}))
}

func (w *World) runGateway(ctx context.Context, p Process) error {
	return gateway.Run(ctx, adjusted(w.plan.Gateway, p, gateway.Config{
		Dir: p.Dir, Seed: p.Server.Seed, Network: w.Network(), Host: p.Host, Log: p.Log, Metrics: p.Metrics,
		Listen: p.Server.Addr.String(),
	}))
}

func (w *World) runLifeline(ctx context.Context, p Process) error {
	return lifeline.Run(ctx, adjusted(w.plan.Lifeline, p, lifeline.Config{
		Dir: p.Dir, Seed: p.Server.Seed, Network: w.Network(), Host: p.Host, Log: p.Log, Metrics: p.Metrics,
		Listen: p.Server.Addr.String(), PortalListen: p.Server.inner(),
	}))
}

func (w *World) runPortal(ctx context.Context, p Process) error {
	cfg := portal.Config{
		Dir: p.Dir, Seed: p.Server.Seed, Network: w.Network(), Host: p.Host, Log: p.Log, Metrics: p.Metrics,
		Operator: operator, Enroller: p.Server.Addr.String(), Ingress: p.Server.inner(), Siblings: w.Portals.But(p.Server).addrs(),
	}
	for _, g := range w.Gateways {
		cfg.Exit.AllowPorts = append(cfg.Exit.AllowPorts, g.Addr)
	}
	return portal.Run(ctx, adjusted(w.plan.Portal, p, cfg))
}

func (w *World) runRelay(ctx context.Context, p Process) error {
	return relay.Run(ctx, adjusted(w.plan.Relay, p, relay.Config{
		Dir: p.Dir, Seed: p.Server.Seed, Host: p.Server.behindRouter(p.Host), Log: p.Log, Metrics: p.Metrics,
		Link:     uplink.Link{Network: w.Network().ID(), Operator: operator.Signer().Key(), Enrollers: w.Portals.addrs()},
		Enroller: w.FirstPortal(p.Server).Addr.String(), Carrier: p.Server.Carrier(), Listen: p.Server.Addr.String(), Advertise: p.Server.Addr,
		Hooks: relay.Hooks{Status: func(s relay.Status) {
			serving := s.State == relay.Serving || s.State == relay.Blocked && s.Homes > 0
			p.serving.Store(serving)
			if serving {
				p.Server.hasServed.Store(true)
			}
		}},
	}))
}
