package tls

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/limit/quota"
)

// Estimates of the memory that a visitor can make the site keep. A server's own limits
// bound most of them, so that a visitor is not dropped merely for having sent much.
const (
	freeBytes     = 4 << 10 // of what it sends: enough for a hello, so a client is known before it needs room
	handshakeCost = 48 << 10

	freeNames       = 4 << 10 // a request's method, host and path may be so long at no further cost
	trailerNameCost = 128     // for each that it announces
)

// A tariff is what each byte of a request's head may become, and the most that all can.
type tariff struct{ each, most int }

var (
	http1Tariff = tariff{24, 25 << 20}
	http2Tariff = tariff{48, 10 << 20} // One byte can be a whole field.
	helloTariff = tariff{12, 1 << 20}  // Two bytes can be a whole protocol's name.
)

var errNoRoom = errors.New("strangers have had their share")

// budgets bound what all who lack the secret can cost a volunteer. Whoever fills one can tell a relay from
// Caddy, so a scanner, who lacks the name too, is charged only for a hello of unusual size. It gets one short answer.
type budgets struct {
	memory *quota.Pool
	sent   *quota.Rate // bytes
}

// newBudgets returns from one to one and a half times each bound. A scanner can find
// them by filling them, so they differ between relays.
func newBudgets(secret carrier.Secret) budgets {
	r := secret.Shape().Rand("the budgets for strangers")
	about := func(n int64) int64 { return n + r.Int64N(n/2) }
	return budgets{
		memory: quota.NewPool(about(64 << 20)),
		sent:   quota.NewRateWithBurst(about(2<<10), about(64<<20)),
	}
}

// A visitor is a connection to the site. It is a stranger's until it is recognised.
type visitor struct {
	batcher
	l      *listener
	socket net.Conn
	owner  quota.Owner

	pending context.Context // ends if it is dropped to make room
	keep    func() bool     // stops that from closing it, and reports whether that was in time
	release func()          // ends pending, and gives back its memory
	memory  *quota.Claim
	meter   atomic.Pointer[carrier.Pay] // set once it is recognised

	named   atomic.Bool // its hello has asked for the site's name
	knocked atomic.Bool // it is no longer the site's to close: see plain.go

	head [helloHead]byte // its first bytes
	read int

	ahead chan byteAhead         // see watchForHangUp
	yield atomic.Pointer[func()] // set once it has a processor

	mu                   sync.Mutex
	tariff               tariff
	forBytes, forStreams int // what it has been charged for
}

// visitors is the socket, as the site sees it.
type visitors struct {
	net.Listener
	l *listener
}

func (vs visitors) Accept() (net.Conn, error) {
	socket, err := vs.Listener.Accept()
	if err != nil {
		return nil, err
	}
	from, _ := netip.ParseAddrPort(socket.RemoteAddr().String())
	v := &visitor{l: vs.l, socket: socket, owner: quota.ByAddress(from.Addr()), tariff: helloTariff}
	v.Conn = carrier.Paid(socket, v.pay)
	v.pending, v.release = vs.l.TrackPending(socket.RemoteAddr())
	v.memory = vs.l.budgets.memory.Open(slices.Concat(quota.Owner{"strangers"}, v.owner), v.release)
	v.keep = context.AfterFunc(v.pending, func() { v.Conn.Close() })
	context.AfterFunc(v.pending, v.memory.Close)
	return v, nil
}

func (v *visitor) Read(p []byte) (int, error) {
	n, err := v.readNext(p)
	if v.read == 0 && n > 0 && v.pending.Err() == nil {
		if h, rest, ok := v.l.knocks.open(p[:n]); ok && v.l.filter.Admit(h.id, h.timestamp) {
			v.l.servePlain(v, rest)
			return 0, io.EOF
		}
	}
	if v.pending.Err() == nil {
		copy(v.head[min(v.read, helloHead):], p[:n])
		if v.read += n; v.read > freeBytes {
			v.holdBytes(min(n, v.read-freeBytes))
		}
	}
	return n, err
}

func (v *visitor) holdBytes(n int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	cost := max(0, min(n*v.tariff.each, v.tariff.most-v.forBytes))
	v.forBytes += cost
	v.hold(cost)
}

// holdRequest counts a stranger's request by HTTP/1, whose fields have been dropped. It is all that is left of what came before.
func (v *visitor) holdRequest(r *http.Request) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.memory.Shrink(int64(v.forBytes))
	v.forBytes = 3*max(0, len(r.Method)+len(r.Host)+len(r.RequestURI)-freeNames) + len(r.Trailer)*trailerNameCost
	v.hold(v.forBytes)
}

// HoldStreams implements [site.Holder].
func (v *visitor) HoldStreams(bytes int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if more := bytes - v.forStreams; more > 0 {
		v.hold(more)
	} else {
		v.memory.Shrink(int64(-more))
	}
	v.forStreams = bytes
}

// hold counts memory against a visitor, and drops it if there is none.
func (v *visitor) hold(bytes int) {
	if !v.memory.Grow(int64(bytes)) {
		v.memory.Close()
		v.Close()
	}
}

// awaitTurn returns when a hello may be answered.
func (v *visitor) awaitTurn(hello *tls.ClientHelloInfo) error {
	if !strings.EqualFold(hello.ServerName, v.l.name) {
		v.awaitProcessor(v.l.forStrangers)
		return v.pending.Err()
	}
	v.named.Store(true)
	v.mu.Lock()
	if v.tariff = http1Tariff; slices.Contains(hello.SupportedProtos, "h2") {
		v.tariff = http2Tariff
	}
	v.mu.Unlock()
	if h, ok := v.l.hints.open(v.head[randomAt:], v.head[sessionIDAt:]); ok && v.l.filter.Admit(h.id, h.timestamp) {
		v.recognise()
		v.hold(handshakeCost)
		select {
		case <-time.After(v.l.filter.Early(h.timestamp)):
			v.awaitProcessor(v.l.processors)
		case <-v.pending.Done():
		}
		return v.pending.Err()
	}
	v.hold(handshakeCost)
	v.awaitProcessor(v.l.forStrangers)
	return v.pending.Err()
}

// recognise has a visitor that has shown the secret counted as a client from now on.
func (v *visitor) recognise() {
	if v.meter.Load() != nil {
		return
	}
	var pay carrier.Pay = func(context.Context, int) error { return nil }
	if v.l.cfg.Meter != nil {
		pay = v.l.cfg.Meter(v.RemoteAddr())
	}
	v.meter.Store(&pay)
	v.memory.Move(slices.Concat(quota.Owner{"clients"}, v.owner))
}

func (v *visitor) pay(ctx context.Context, bytes int) error {
	v.yieldProcessor()
	if pay := v.meter.Load(); pay != nil {
		return (*pay)(ctx, bytes)
	}
	if v.named.Load() && !v.l.budgets.sent.Allow(bytes) {
		return errNoRoom
	}
	return nil
}

func (v *visitor) Close() error {
	if v.knocked.Load() {
		return nil
	}
	v.release()
	return v.Conn.Close()
}

// CloseWrite and SetKeepAliveConfig let the site treat the socket as a web server does.

func (v *visitor) CloseWrite() error {
	if half, ok := v.socket.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}

func (v *visitor) SetKeepAliveConfig(cfg net.KeepAliveConfig) error {
	if tcp, ok := v.socket.(interface {
		SetKeepAliveConfig(net.KeepAliveConfig) error
	}); ok {
		return tcp.SetKeepAliveConfig(cfg)
	}
	return errors.ErrUnsupported
}
