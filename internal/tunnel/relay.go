package tunnel

import (
	"bufio"
	"bytes"
	"context"
	"crypto/subtle"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"sync"

	"github.com/coder/websocket"

	"example.com/hopscotch/internal/door"
)

const (
	// earlyHeader holds the carrier's first bytes, the inner ClientHello. They
	// travel with the upgrade request, which saves a round trip.
	earlyHeader = "Early-Bytes"

	// maxStrangers bounds the connections that have not shown the secret. That
	// takes a client a round trip, which it gets under a flood of 3,000 a second
	// if its line takes less than 2.7 s.
	maxStrangers = 8192
	// maxStrangerBytes bounds what each may send. A client needs about 4 KiB.
	maxStrangerBytes = 8 << 10
)

// cheapCurves leaves out those that a stranger would choose to make a handshake dear.
var cheapCurves = []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256}

func bearer(secret [32]byte) string {
	return "Bearer " + base64.RawURLEncoding.EncodeToString(secret[:])
}

// RelayConfig configures [ServeRelay].
type RelayConfig struct {
	Key *RelayKey
	// Site is what anyone without the secret sees. Nil means a placeholder page.
	Site http.Handler
	// Admit, if not nil, says whether there is room for one more carrier from
	// the address remote. A client that is turned away gets [ErrRelayFull].
	Admit func(remote string) bool
	// Forward copies a carrier to and from the portal. It must return when ctx
	// ends. The carrier is closed then, or when Forward returns.
	Forward func(ctx context.Context, carrier net.Conn)
}

// ServeRelay accepts carriers on ln until ctx ends. It then closes ln and every
// carrier, waits for each Forward, and returns nil.
func ServeRelay(ctx context.Context, ln net.Listener, cfg RelayConfig) error {
	defer ln.Close()
	cert, err := cfg.Key.certificate()
	if err != nil {
		return fmt.Errorf("making the relay's certificate: %w", err)
	}
	if cfg.Site == nil {
		cfg.Site = cfg.Key.placeholder()
	}
	serving, stop := context.WithCancel(ctx)
	r := &relay{RelayConfig: cfg, ctx: serving}
	server := &http.Server{
		Handler:        r,
		ReadTimeout:    helloTimeout,
		MaxHeaderBytes: 8 << 10,
		ConnState:      releaseCarriers,
		ErrorLog:       log.New(io.Discard, "", 0), // its lines name clients
	}
	context.AfterFunc(serving, func() { server.Close() })
	entrance := door.New(ln, maxStrangers)
	entrance.StrangerBytes = maxStrangerBytes
	err = server.Serve(tls.NewListener(entrance, &tls.Config{
		CurvePreferences: cheapCurves,
		Certificates:     []tls.Certificate{cert},
		NextProtos:       []string{"http/1.1"},
	}))
	r.mu.Lock()
	stop()
	r.mu.Unlock()
	r.carriers.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("accepting carriers: %w", anonymous(err))
}

type relay struct {
	RelayConfig
	ctx      context.Context
	carriers sync.WaitGroup
	mu       sync.Mutex // orders additions to carriers with the end of ctx
}

// releaseCarriers takes a connection out of the door's count once it has shown
// the secret and become a carrier.
func releaseCarriers(conn net.Conn, state http.ConnState) {
	if state == http.StateHijacked {
		conn.(*tls.Conn).NetConn().(*door.Conn).Release()
	}
}

func (r *relay) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	shown, secret := req.Header.Get("Authorization"), bearer(r.Key.Secret)
	if subtle.ConstantTimeCompare([]byte(shown), []byte(secret)) != 1 {
		r.Site.ServeHTTP(w, req)
		return
	}
	early, err := base64.RawURLEncoding.DecodeString(req.Header.Get(earlyHeader))
	if err != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	if r.Admit != nil && !r.Admit(req.RemoteAddr) || !r.enter() {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	defer r.carriers.Done()
	ws, err := websocket.Accept(roomy{w}, req, nil)
	if err != nil {
		return
	}
	carrier := &relayed{
		Conn:  websocket.NetConn(context.Background(), ws, websocket.MessageBinary),
		ws:    ws,
		early: bytes.NewReader(early),
	}
	defer carrier.Close()
	defer context.AfterFunc(r.ctx, func() { carrier.Close() })()
	r.Forward(r.ctx, carrier)
}

// enter counts a carrier in, unless the relay is already waiting for the last.
func (r *relay) enter() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() != nil {
		return false
	}
	r.carriers.Add(1)
	return true
}

// roomy gives a hijacked connection a write buffer that holds a whole message.
// With net/http's, each would leave as two TLS records, the first always 4 KiB.
type roomy struct{ http.ResponseWriter }

func (w roomy) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err == nil {
		buffers.Writer = bufio.NewWriterSize(conn, chunkSize)
	}
	return conn, buffers, err
}

// relayed is a carrier as the relay sees it.
type relayed struct {
	net.Conn
	ws    *websocket.Conn
	early *bytes.Reader
}

func (c *relayed) Read(p []byte) (int, error) {
	if c.early.Len() > 0 {
		return c.early.Read(p)
	}
	return c.Conn.Read(p)
}

// Close skips WebSocket's closing handshake, which would wait for the client.
func (c *relayed) Close() error { return c.ws.CloseNow() }
