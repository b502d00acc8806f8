package tls

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/tls/site"
)

// closeWait is how long Close tries to send TLS's last alert.
const closeWait = 100 * time.Millisecond

var errMalformed = errors.New("the peer broke the carrier's protocol")

type listener struct {
	*carrier.Listener
	cfg     carrier.ListenConfig
	hints   *carrier.ReplayFilter
	budgets budgets
	page    http.Handler
}

// Listen serves the site that follows from the key's secret.
func (Carrier) Listen(cfg carrier.ListenConfig) (net.Listener, error) {
	if cfg.Sockets.ListenTCP == nil {
		return nil, carrier.ErrNoSocket
	}
	// Making a key can take seconds, and a real site's port is not open meanwhile.
	cover, err := site.New(site.LookOf(cfg.Key.Secret), cfg.Key.Secret, 0)
	if err != nil {
		return nil, err
	}
	socket, err := cfg.Sockets.ListenTCP(cfg.Addr)
	if err != nil {
		return nil, err
	}
	hints := cfg.NewReplayFilter()
	addr, _ := netip.ParseAddrPort(socket.Addr().String())
	cover.Port = addr.Port()
	l := &listener{carrier.NewListener(socket.Addr(), cfg.Key, socket.Close), cfg, hints, newBudgets(cfg.Key.Secret), cover.Handler}
	cover.Handler = l
	cover.TLS.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, site.Accepted(hello.Conn).(*visitor).awaitTurn()
	}
	l.Go(func(context.Context) { cover.Serve(visitors{socket, l}) })
	return l, nil
}

// ServeHTTP opens a stream for a request that shows the secret, and leaves any other to the site.
func (l *listener) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	v := site.ConnOf(r).(*visitor)
	shape, binding, ok := l.authenticate(r)
	if !ok {
		clear(r.Header) // HTTP/2 joins cookies, so a kilobyte sent can be a megabyte here.
		v.hold(requestCost)
		l.page.ServeHTTP(w, r)
		return
	}
	secured, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	c, err := l.answer(v, secured, buffered.Reader, shape, binding)
	if err != nil || !v.keep() {
		v.Close()
		return
	}
	defer v.release()
	l.Deliver(v.pending, c)
}

func (l *listener) authenticate(r *http.Request) (shape carrier.Shape, binding []byte, ok bool) {
	if r.TLS == nil || r.TLS.Version != tls.VersionTLS13 || r.ProtoMajor != 1 {
		return shape, nil, false
	}
	binding, err := r.TLS.ExportKeyingMaterial(bindingLabel, nil, bindingSize)
	if err != nil {
		return shape, nil, false
	}
	// A long header is cut, or the time taken to decode it would show which one is read.
	text := strings.TrimPrefix(r.Header.Get(tokenHeader), tokenScheme)
	token, _ := encoding.DecodeString(text[:min(len(text), encoding.EncodedLen(carrier.BoxOverhead+len(shape)))])
	plain, err := l.cfg.Key.Secret.Box(tokenPurpose).Open(token, binding)
	if err != nil || len(plain) != len(shape) {
		return shape, nil, false
	}
	return carrier.Shape(plain), binding, true
}

// answer reads the dialer's first bytes, and proves the listener's key.
func (l *listener) answer(v *visitor, secured net.Conn, buffered *bufio.Reader, shape carrier.Shape, binding []byte) (*conn, error) {
	v.recognise()
	carrier.DisableKeepAlive(v.socket)
	early, _ := buffered.Peek(buffered.Buffered())
	c := &conn{Conn: promptClose{secured, v}, in: io.MultiReader(bytes.NewReader(early), secured), out: &v.batcher, sizer: shape.Sizer(carrier.Listening)}
	if err := c.findPayload(); err != nil || c.payload > carrier.MaxFirst {
		return nil, errMalformed
	}
	first := make([]byte, c.payload)
	if _, err := io.ReadFull(c, first); err != nil {
		return nil, err
	}
	c.first = first
	return c, c.writeFrame(nil, ed25519.Sign(l.cfg.Key.Private, proof(binding)))
}

// promptClose is TLS whose Close does not wait long for a peer that is not reading.
type promptClose struct {
	net.Conn
	under io.Closer
}

func (c promptClose) Close() error {
	defer time.AfterFunc(closeWait, func() { c.under.Close() }).Stop()
	return c.Conn.Close()
}
