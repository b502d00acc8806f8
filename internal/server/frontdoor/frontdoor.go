// Package frontdoor is the HTTPS side of a server that clients reach through a front: a gateway or a
// lifeline. It is the other end of package gatewayhttp. It bounds the connections, the memory and the
// handshakes that strangers can cause, and sheds what the processors cannot take.
//
// It trusts nobody, and keeps and logs no client's address.
package frontdoor

import (
	"context"
	"crypto/tls"
	"net"
	"net/url"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/limit/admission"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/listener"
)

const (
	// maxConns are from clients or the front. Three quarters can be kept, so record.MaxGateways hold 786,432 people.
	maxConns = 1 << 14
	// slowestClient is how long a client may take to send a request. It can be generous,
	// since slow clients are evicted as soon as their places are needed.
	slowestClient = time.Minute
	// keepIdle outlasts the 900 s for which Cloudflare reuses a connection. A request that
	// meets one as it is being closed fails, so it is the front that should close them.
	keepIdle = 1000 * time.Second
)

// A Job serves a request that has been admitted, and returns the body of its answer.
type Job = func(context.Context) []byte

// Config sets up a door.
type Config struct {
	Role    string      // begins the name of its metric
	Seed    record.Seed // its TLS key derives from this: see [Pin]
	Plain   bool        // serve HTTP without TLS
	Host    *host.Host
	Metrics *metrics.Registry
	Panics  *metrics.Panics
	// Fronts, if not nil, returns those by which clients are told to come. The server is unhealthy while none passes its requests on.
	Fronts func() []record.Gateway
	// Listed, if not nil, returns the roster's entries, of which one may pin its key. Without that it offers no HTTP/2: see [door.isShared].
	Listed func() []record.Gateway

	// Parse decodes a request's body. It comes before admission, so it must be cheap.
	Parse func(body []byte) (Job, error)
	// Opens, if not nil, reports whether a request begins a series. The rest of a series goes before it: see [admission.Priority].
	Opens func(body []byte) bool
	// OnShed is called for each connection or request that the gate turns away, and OnJunk for each that is malformed.
	OnShed, OnJunk func()
	// OnQuery, if not nil, is called for each admitted request whose URL has a query.
	OnQuery func(url.Values)
}

type door struct {
	Config
	gate      admission.Gate
	transfers *quota.Pool // for requests and replies that wait for their clients
	parts     parts
	probe     *probe
	pin       record.Hash
	http1Only *tls.Config
}

// Serve answers requests on ln until ctx ends, and closes it.
func Serve(ctx context.Context, ln net.Listener, cfg Config) error {
	defer ln.Close()
	secure, err := tlsConfig(cfg)
	if err != nil {
		return err
	}
	d := &door{Config: cfg, transfers: quota.NewPool(maxTransfers), probe: newProbe()}
	d.gate.MakeRoom(admission.Room{Jobs: maxTransfers, Wait: room.Wait})
	d.gate.MakeRoomForStrangers(room)
	entrance := listener.New(intakeListener{line.CorkAll(ln), quota.NewPool(maxIntake)}, maxConns)
	cfg.Metrics.GaugeFunc(cfg.Role+"_connections", "Connections open.", func() int64 { return int64(entrance.Len()) })

	var tasks sync.WaitGroup
	defer tasks.Wait()
	running, cancel := context.WithCancel(ctx)
	defer cancel()
	if cfg.Fronts != nil {
		cfg.Metrics.Check("front", d.checkFronts)
		tasks.Go(func() { d.watchFronts(running) })
	}
	serve := func(ln net.Listener, http2 bool) error {
		server := d.httpServer(running, http2)
		tasks.Go(func() {
			<-running.Done()
			server.Close()
		})
		return server.Serve(ln)
	}
	if cfg.Plain {
		err = serve(entrance, false)
	} else {
		d.pin, d.http1Only = Pin(cfg.Seed), secure.Clone() // It names no protocol, so a front that offers only HTTP/2 can fall back too.

		secure.GetConfigForClient, secure.NextProtos = d.admitHello, []string{"h2", "http/1.1"}
		http1 := handedListener{entrance, make(chan net.Conn), running.Done()}
		http2 := handedListener{entrance, make(chan net.Conn), running.Done()}
		tasks.Go(func() {
			defer cancel()
			d.admitConnections(running, entrance, secure, http1, http2)
		})
		http2Ended := make(chan error, 1)
		go func() { http2Ended <- serve(http2, true) }()
		err = serve(http1, false)
		cancel()
		<-http2Ended
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}
