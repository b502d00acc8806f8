// Package gateway runs a gateway: how a client that has no working relay reaches the
// network. It takes plain HTTPS POSTs, so it can hide behind any CDN. It answers requests
// for rosters and directories from its own copy, and passes batches of sealed requests,
// which it cannot read, to nodes and council members.
//
// It sees its clients' addresses and which servers they ask, but does not keep, log or
// pass on either. It trusts only the council's signatures.
package gateway

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/gateway/parking"
	"example.com/hopscotch/internal/gateway/pulses"
	"example.com/hopscotch/internal/gateway/switchboard"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/blocklog"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/server/forward"
	"example.com/hopscotch/internal/server/frontdoor"
	"example.com/hopscotch/internal/server/fronts"
	"example.com/hopscotch/internal/server/releases"
	"example.com/hopscotch/internal/server/rpc"
)

// Config sets up a gateway.
type Config struct {
	Dir     string // it writes only under Dir/data
	Seed    record.Seed
	Network *record.Network
	Host    *host.Host
	Log     *slog.Logger
	Metrics *metrics.Registry

	Listen    string
	DNSListen string // for the name server of its zone, if it has one
	// Plain serves HTTP without TLS, for a front on the same machine.
	// It is off because anywhere else the port would be unprotected. See --plain in cmd/hopscotchd.
	Plain bool

	ReplaceEvery time.Duration // see [fronts.ReserveConfig.Pace]
	Releases     releases.Config
	MaxRequests  int // batches in progress at once; 32,768 if zero

	// Wrap, if not nil, wraps the handler of requests. Tests use it to make a hostile gateway.
	Wrap func(Answerer) Answerer
}

// An Answerer answers a request.
type Answerer func(context.Context, *message.RawRequest) message.Reply

const (
	// directoryCost lets a hundred whole directories be sent at once.
	directoryCost = quota.MaxPiece / 100
	maxServers    = keyspace.MaxNodes + record.MaxMembers // It dials only those that are listed.
	// Among manyNodes a connection would seldom be used twice, so each is closed soon. Otherwise every gateway would hold one to every node.
	manyNodes = 1024
)

type gateway struct {
	network     *record.Network
	clock       *host.Clock
	mirror      *directory.Mirror
	drafts      *directory.DraftKeeper
	vault       *directory.Vault
	logs        *blocklog.Desk
	offers      *directory.Offers
	pulses      *pulses.Log
	forwarder   *forward.Forwarder
	calls       *switchboard.Board
	parking     *parking.Lot
	plain       bool
	answer      Answerer
	directories *directory.Budget
	callers     callers
	unanswered  atomic.Int64 // rounds in a row, of its pings to the nodes
	missesShard atomic.Bool  // see watchShards

	served, shed, junk *metrics.Count
	latency            *metrics.Histogram
}

// Run runs a gateway until ctx ends.
func Run(ctx context.Context, cfg Config) error {
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	ln, err := cfg.Host.Listen(cfg.Listen)
	if err != nil {
		return fmt.Errorf("listening (is another gateway using the port?): %w", err)
	}
	client := rpc.NewClient(cfg.Network, rpc.PoolConfig{Dial: cfg.Host.Dial, MaxConns: maxServers, Many: manyNodes})
	defer client.Close()
	// Members share directories among connections. So the mirror has its own, apart from clients' requests.
	own := rpc.NewClient(cfg.Network, rpc.PoolConfig{Dial: cfg.Host.Dial})
	defer own.Close()
	g := newGateway(cfg, client, own)
	if err := g.mirror.Unread(); err != nil {
		return fmt.Errorf("the gateway cannot read what it keeps for the council; mend that file, or else remove its data folder: %w", err)
	}
	reserve, err := fronts.OpenReserve(fronts.ReserveConfig{
		Dir: cfg.Dir, Signer: cfg.Seed.Signer(), Network: cfg.Network, Host: cfg.Host, Log: cfg.Log, Pace: cfg.ReplaceEvery,
	})
	if err != nil {
		ln.Close()
		return err
	}
	serveDNS, err := g.listenDNS(cfg)
	if err != nil {
		ln.Close()
		return fmt.Errorf("listening for DNS (is a resolver using the port?): %w", err)
	}

	var tasks sync.WaitGroup
	defer tasks.Wait()
	running, cancel := context.WithCancel(ctx)
	defer cancel()
	panics := cfg.Metrics.Panics("gateway", cfg.Log)
	g.parking = parking.New(running, g.encode, cfg.Metrics.Counter("gateway_parked_total", "Waiting requests that were answered early, to free one of the front's connections.").Inc, panics)
	context.AfterFunc(running, g.vault.Close)
	tasks.Go(func() { g.mirror.Run(running) })
	tasks.Go(func() { g.mirror.WatchRosters(running) })
	tasks.Go(func() { g.drafts.Run(running) })
	cfg.Metrics.Check("fronts", reserve.Check)
	cfg.Metrics.Warn("reserve", reserve.Warn)
	cfg.Metrics.ExactFunc("gateway_reserve_domains", "Domains in its reserve that have not been given out.", reserve.Left)
	if reserve.Check() != nil {
		cfg.Log.Warn("its own fronts are not in use: see /healthz")
	}
	tasks.Go(func() { serveDNS(running) })
	tasks.Go(func() { reserve.Run(running) })
	follower := &fronts.Follower{Network: cfg.Network, Members: own, Dial: cfg.Host.Dial, Reserve: reserve}
	tasks.Go(func() { follower.Run(running) })
	tasks.Go(func() { g.watchNodes(running, cfg) })
	tasks.Go(func() { g.watchShards(running, cfg) })
	store := releases.Open(cfg.Releases, cfg.Dir, cfg.Log, cfg.Metrics)
	tasks.Go(func() { store.Follow(running, cfg.Network, cfg.Seed.Signer(), cfg.Host.Dial) })
	cfg.Log.Info("gateway started", "listen", metrics.Public(ln.Addr().String()))
	return frontdoor.Serve(running, ln, store.AtDoor(frontdoor.Config{
		Role: "gateway", Seed: cfg.Seed, Plain: cfg.Plain, Host: cfg.Host, Metrics: cfg.Metrics, Panics: panics,
		Parse: g.parse, OnShed: g.noteShed, OnJunk: g.junk.Inc, OnQuery: wayCounter(cfg, reserve),
		Listed: func() []record.Gateway { return cfg.Network.Roster().Gateways },
		Fronts: func() []record.Gateway { return clientsFronts(cfg.Network, cfg.Seed.Signer().Key()) },
	}))
}

func newGateway(cfg Config, client, own *rpc.Client) *gateway {
	requests := func(outcome string) *metrics.Count {
		return cfg.Metrics.Counter("gateway_requests_total", "Requests received.", "outcome", outcome)
	}
	g := &gateway{
		network:     cfg.Network,
		plain:       cfg.Plain,
		clock:       cfg.Host.NewClock(),
		directories: directory.NewBudget(10 * directoryCost),
		served:      requests("served"),
		shed:        requests("shed"),
		junk:        requests("junk"),
		latency:     cfg.Metrics.Histogram("gateway_request_seconds", "Time from reading a request to having its reply."),
	}
	g.mirror = directory.Open(directory.Config{
		Dir: filepath.Join(cfg.Dir, "data"), Network: cfg.Network, Clock: g.clock, Client: own, Dial: cfg.Host.Dial, Log: cfg.Log,
	})
	g.drafts, g.vault = g.mirror.KeepDrafts(), g.mirror.Vault()
	g.callers.councilUpFor, g.callers.depositors = g.drafts.CouncilUpFor, g.vault.Depositors
	g.logs = blocklog.NewDesk(g.vault.Reader())
	g.offers = g.mirror.TakeOffers()
	g.pulses = pulses.New(g.network)
	g.forwarder = forward.New(cfg.Network, g.mirror.Table, client.Pool, cmp.Or(cfg.MaxRequests, 1<<15))
	g.forwarder.OnlyReads = true
	g.calls = switchboard.New(cfg.Network, cfg.Seed.Signer().Key())
	g.answer = g.dispatch
	if cfg.Wrap != nil {
		g.answer = cfg.Wrap(g.answer)
	}
	cfg.Metrics.ExactFunc("gateway_epochs_ahead", "Future epochs whose directory is at hand.", func() float64 { return float64(g.mirror.Ahead()) })
	cfg.Metrics.Check("gateway", g.mirror.Check)
	cfg.Metrics.Check("address", func() error { return g.callers.check(cfg.Network.Roster()) })
	cfg.Metrics.Check("nodes", g.checkNodes)
	cfg.Metrics.Check("council", g.checkCouncil)
	if !cfg.Plain {
		pin := frontdoor.Pin(cfg.Seed)
		cfg.Metrics.Check("key", func() error { return frontdoor.CheckPin(cfg.Network.Roster().Gateways, pin) })
	}
	return g
}
