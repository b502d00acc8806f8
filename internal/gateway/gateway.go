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
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/limit/admission"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/server/forward"
	"example.com/hopscotch/internal/server/listener"
	"example.com/hopscotch/internal/server/rpc"
)

// Config sets up a gateway.
type Config struct {
	Dir     string // it writes only a cache, under Dir/data
	Seed    record.Seed
	Network *record.Network
	Host    *host.Host
	Log     *slog.Logger
	Metrics *metrics.Registry

	Listen string
	// Plain serves HTTP without TLS, for a front on the same machine.
	// It is off because anywhere else the port would be unprotected. See --plain in cmd/hopscotchd.
	Plain bool

	MaxRequests int // batches in progress at once; 4096 if zero

	// Wrap, if not nil, wraps the handler of requests. Tests use it to make a hostile gateway.
	Wrap func(Answerer) Answerer
}

// An Answerer answers a request.
type Answerer func(context.Context, *message.RawRequest) message.Reply

const (
	maxConns = 8192 // from clients or the front
	// directoryCost lets a hundred whole directories be sent at once.
	directoryCost = quota.MaxPiece / 100
	maxServers    = 11000 // nodes and council members that a gateway keeps connections to
)

type gateway struct {
	network     *record.Network
	clock       *host.Clock
	mirror      *directory.Mirror
	drafts      *directory.DraftKeeper
	vault       *directory.Vault
	offers      *directory.Offers
	forwarder   *forward.Forwarder
	answer      Answerer
	gate        admission.Gate
	transfers   *quota.Pool // for requests and replies that wait for their clients
	directories *directory.Budget
	callers     callers
	unanswered  atomic.Int64 // rounds in a row, of its pings to the nodes

	served, shed, junk *metrics.Count
	latency            *metrics.Histogram
}

// Run runs a gateway until ctx ends.
func Run(ctx context.Context, cfg Config) error {
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	secure, err := tlsConfig(cfg)
	if err != nil {
		return err
	}
	ln, err := cfg.Host.Listen(cfg.Listen)
	if err != nil {
		return fmt.Errorf("listening (is another gateway using the port?): %w", err)
	}
	client := rpc.NewClient(cfg.Network, rpc.PoolConfig{Dial: cfg.Host.Dial, MaxConns: maxServers})
	defer client.Close()
	// Members share directories among connections. So the mirror has its own, apart from clients' requests.
	own := rpc.NewClient(cfg.Network, rpc.PoolConfig{Dial: cfg.Host.Dial})
	defer own.Close()
	g := newGateway(cfg, client, own)
	entrance := listener.New(intakeListener{line.CorkAll(ln), quota.NewPool(maxIntake)}, maxConns)
	cfg.Metrics.GaugeFunc("gateway_connections", "Connections open.", func() int64 { return int64(entrance.Len()) })

	var tasks sync.WaitGroup
	defer tasks.Wait()
	running, cancel := context.WithCancel(ctx)
	defer cancel()
	server := g.httpServer(running)
	tasks.Go(func() { g.mirror.Run(running) })
	tasks.Go(func() { g.mirror.WatchRosters(running) })
	tasks.Go(func() { g.drafts.Run(running) })
	tasks.Go(func() { g.watchNodes(running, cfg) })
	tasks.Go(func() {
		<-running.Done()
		server.Close()
	})
	cfg.Log.Info("gateway started", "listen", metrics.Public(ln.Addr().String()))
	if cfg.Plain {
		err = server.Serve(entrance)
	} else {
		// Package http is not told of the TLS, which is rationed. It knows HTTP/2 by its preface.
		server.Protocols = new(http.Protocols)
		server.Protocols.SetHTTP1(true)
		server.Protocols.SetUnencryptedHTTP2(true)
		secure.GetConfigForClient, secure.NextProtos = g.admitHello, []string{"h2", "http/1.1"}
		admitted := &admittedListener{Listener: entrance, secure: secure, conns: make(chan net.Conn), closed: make(chan struct{})}
		tasks.Go(func() { g.admitConnections(admitted) })
		err = server.Serve(admitted)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func newGateway(cfg Config, client, own *rpc.Client) *gateway {
	requests := func(outcome string) *metrics.Count {
		return cfg.Metrics.Counter("gateway_requests_total", "Requests received.", "outcome", outcome)
	}
	g := &gateway{
		network:     cfg.Network,
		clock:       cfg.Host.NewClock(),
		transfers:   quota.NewPool(maxTransfers),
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
	g.offers = g.mirror.TakeOffers()
	g.forwarder = forward.New(cfg.Network, g.mirror.Table, client.Pool, cmp.Or(cfg.MaxRequests, 4096))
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
		pin := Pin(cfg.Seed)
		cfg.Metrics.Check("key", func() error { return checkPin(cfg.Network.Roster().Gateways, pin) })
	}
	return g
}

// slowestClient is how long a client may take to send a request. It can be generous,
// since slow clients are evicted as soon as their places are needed.
const slowestClient = time.Minute

func (g *gateway) httpServer(ctx context.Context) *http.Server {
	return &http.Server{
		Handler:        g,
		ReadTimeout:    slowestClient,
		WriteTimeout:   2 * slowestClient,
		IdleTimeout:    75 * time.Second,
		MaxHeaderBytes: 8 << 10,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          128,
			MaxReadFrameSize:              16 << 10,
			MaxReceiveBufferPerConnection: 2 * maxRequest,
			MaxReceiveBufferPerStream:     maxRequest,
		},
		ErrorLog:    log.New(io.Discard, "", 0), // it would name clients
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: withCaller,
	}
}
