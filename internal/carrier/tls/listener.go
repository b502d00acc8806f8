package tls

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"strings"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/stream"
	"example.com/hopscotch/internal/carrier/tls/site"
)

// closeWait is how long Close tries to send TLS's last alert.
const closeWait = 100 * time.Millisecond

type listener struct {
	*carrier.Listener
	cfg     carrier.ListenConfig
	name    string
	hints   hints
	filter  *carrier.ReplayFilter
	knocks  knocks
	plain   *stream.Server
	budgets budgets
	page    http.Handler
	// These have an entry for each hello that is being answered: a client's, or a stranger's.
	// Strangers have one processor, so they fare as at a Caddy that has no more.
	processors, forStrangers chan struct{}
}

// Listen serves the site that follows from the key's secret.
func (Carrier) Listen(cfg carrier.ListenConfig) (net.Listener, error) {
	if cfg.Sockets.ListenTCP == nil {
		return nil, carrier.ErrNoSocket
	}
	socket, err := cfg.Sockets.ListenTCP(cfg.Addr)
	if err != nil {
		return nil, err
	}
	secret := cfg.Key.Secret
	addr, _ := netip.ParseAddrPort(socket.Addr().String())
	l := &listener{
		Listener:     carrier.NewListener(socket.Addr(), cfg.Key, socket.Close),
		cfg:          cfg,
		name:         site.NameOf(secret),
		hints:        hintsFor(secret, inHello),
		filter:       cfg.NewReplayFilter(),
		knocks:       knocksFor(secret),
		plain:        stream.NewServer(cfg),
		budgets:      newBudgets(secret),
		processors:   make(chan struct{}, runtime.GOMAXPROCS(0)),
		forStrangers: make(chan struct{}, 1),
	}
	cover := site.New(l.name, secret, addr.Port())
	l.page, cover.Handler = cover.Handler, l
	cover.TLS.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, hello.Conn.(*visitor).awaitTurn(hello)
	}
	l.Go(func(context.Context) { cover.Serve(visitors{socket, l}) })
	return l, nil
}

// ServeHTTP opens a stream for a request that shows the secret, and leaves any other to the site.
func (l *listener) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	v := site.ConnOf(r).(*visitor)
	t, binding, ok := l.authenticate(r)
	if !ok {
		if r.ProtoMajor == 1 {
			r.Header = nil
			v.holdRequest(r)
		}
		l.page.ServeHTTP(w, r)
		return
	}
	secured, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	c, err := l.answer(v, secured, buffered.Reader, t, binding)
	if err != nil || !v.keep() {
		v.Close()
		return
	}
	defer v.release()
	l.Deliver(v.pending, c)
}

func (l *listener) authenticate(r *http.Request) (t token, binding []byte, ok bool) {
	if r.TLS == nil || r.TLS.Version != tls.VersionTLS13 || r.ProtoMajor != 1 {
		return t, nil, false
	}
	binding, err := r.TLS.ExportKeyingMaterial(bindingLabel, nil, bindingSize)
	if err != nil {
		return t, nil, false
	}
	// A long header is cut, or the time taken to decode it would show which one is read.
	text := strings.TrimPrefix(r.Header.Get(tokenHeader), tokenScheme)
	sealed, _ := encoding.DecodeString(text[:min(len(text), encoding.EncodedLen(carrier.BoxOverhead+binary.Size(t)))])
	plain, err := l.cfg.Key.Secret.Box(tokenPurpose).Open(sealed, binding)
	if err == nil {
		_, err = binary.Decode(plain, binary.BigEndian, &t)
	}
	return t, binding, err == nil && t.Pause <= t.First && t.First <= carrier.MaxFirst
}

// answer proves the listener's key, and reads the dialer's first bytes.
func (l *listener) answer(v *visitor, secured net.Conn, buffered *bufio.Reader, t token, binding []byte) (*conn, error) {
	v.recognise()
	carrier.DisableKeepAlive(v.socket)
	early, _ := buffered.Peek(buffered.Buffered())
	c := &conn{Conn: promptClose{secured, v}, in: io.MultiReader(bytes.NewReader(early), secured), out: &v.batcher, sizes: newSizes(t.Shape, carrier.Listening)}
	if err := c.writeFrame(nil, ed25519.Sign(l.cfg.Key.Private, proof(binding)), c.sizes.opening(leastAnswer, moreAnswer)); err != nil {
		return nil, err
	}
	first := make([]byte, t.First)
	if t.Pause > 0 {
		if _, err := io.ReadFull(c, first[:t.Pause]); err != nil {
			return nil, err
		}
		if _, err := c.Write([]byte{0}); err != nil {
			return nil, err
		}
	}
	_, err := io.ReadFull(c, first[t.Pause:])
	c.first = first
	return c, err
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
