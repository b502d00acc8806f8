package tls

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/limit/quota"
)

// Estimates of the memory that a visitor can make the site keep. None is given back until it leaves.
const (
	freeBytes     = 4 << 10 // of what it sends: enough for a hello, so a client is known before it needs room
	byteCost      = 48      // for each byte after those, since one byte of HTTP/2 can be a whole header
	handshakeCost = 48 << 10
	requestCost   = 24 << 10
)

var errNoRoom = errors.New("strangers have had their share")

// budgets bound what all who lack the secret can cost a volunteer.
type budgets struct {
	memory     *quota.Pool
	handshakes *quota.Rate // each is a turn of handshakeTurn
	sent       *quota.Rate // bytes
}

const handshakeTurn = 1 << 10

// newBudgets returns from one to one and a half times each bound. A scanner can find
// them by filling them, so they differ between relays.
func newBudgets(secret carrier.Secret) budgets {
	r := secret.Shape().Rand("the budgets for strangers")
	about := func(n int64) int64 { return n + r.Int64N(n/2) }
	return budgets{
		memory:     quota.NewPool(about(64 << 20)),
		handshakes: quota.NewRateWithBurst(about(100*handshakeTurn), about(200*handshakeTurn)),
		sent:       quota.NewRateWithBurst(about(2<<10), about(64<<20)),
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

	head [helloHead]byte // its first bytes
	read int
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
	v := &visitor{l: vs.l, socket: socket, owner: quota.ByAddress(from.Addr())}
	v.Conn = carrier.Paid(socket, v.pay)
	v.pending, v.release = vs.l.TrackPending(socket.RemoteAddr())
	v.memory = vs.l.budgets.memory.Open(slices.Concat(quota.Owner{"strangers"}, v.owner), v.release)
	v.keep = context.AfterFunc(v.pending, func() { v.Conn.Close() })
	context.AfterFunc(v.pending, v.memory.Close)
	return v, nil
}

func (v *visitor) Read(p []byte) (int, error) {
	n, err := v.Conn.Read(p)
	if v.pending.Err() == nil {
		copy(v.head[min(v.read, helloHead):], p[:n])
		if v.read += n; v.read > freeBytes {
			v.hold(min(n, v.read-freeBytes) * byteCost)
		}
	}
	return n, err
}

// hold counts memory against a visitor, and drops it if there is none.
func (v *visitor) hold(bytes int) {
	if !v.memory.Grow(int64(bytes)) {
		v.Close()
	}
}

// awaitTurn returns when a hello may be answered.
func (v *visitor) awaitTurn() error {
	if id, timestamp, ok := openHint(v.l.cfg.Key.Secret, &v.head); ok && v.l.hints.Admit(id, timestamp) {
		v.recognise()
		v.hold(handshakeCost)
		select {
		case <-time.After(v.l.hints.Early(timestamp)):
		case <-v.pending.Done():
		}
		return v.pending.Err()
	}
	v.hold(handshakeCost)
	if err := v.l.budgets.handshakes.Wait(v.pending, v.owner, handshakeTurn); err != nil {
		return err
	}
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
	if pay := v.meter.Load(); pay != nil {
		return (*pay)(ctx, bytes)
	}
	if !v.l.budgets.sent.Allow(bytes) {
		return errNoRoom
	}
	return nil
}

func (v *visitor) Close() error {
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
	if tcp, ok := v.socket.(*net.TCPConn); ok {
		return tcp.SetKeepAliveConfig(cfg)
	}
	return errors.ErrUnsupported
}
