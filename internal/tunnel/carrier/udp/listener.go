package udp

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"

	"github.com/apernet/quic-go"

	"example.com/hopscotch/internal/tunnel/carrier"
)

// A listener sorts datagrams into flows. The flows are bounded by the limit on
// pending peers, and beyond that by how many streams its caller keeps open.
type listener struct {
	*carrier.Listener
	socket net.PacketConn
	secret carrier.Secret
	cert   tls.Certificate
	filter *carrier.ReplayFilter
	unread *backlog

	mu    sync.Mutex
	flows map[carrier.FlightID]*flow
}

func (l *listener) Close() error {
	l.Listener.Close()
	return l.socket.Close()
}

func (l *listener) readDatagrams(ctx context.Context) {
	box := boxFrom(l.secret, carrier.Dialing)
	buf := make([]byte, maxLimit)
	for ctx.Err() == nil {
		n, from, err := l.socket.ReadFrom(buf)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		d, ok := openDatagram(box, buf[:n])
		if !ok {
			continue
		}
		l.mu.Lock()
		f := l.flows[d.flow]
		l.mu.Unlock()
		if f == nil && d.open != nil && l.filter.Admit(d.flow, d.open.stamp) {
			f = l.start(d, from)
		}
		if f != nil {
			f.receive(d)
		}
	}
}

// start opens a flow, which only ever sends to the address that opened it.
func (l *listener) start(d datagram, from net.Addr) *flow {
	f := newFlow(d.flow, l.secret, d.open.shape, carrier.Listening)
	f.local, f.remote = l.Addr(), from
	f.send = func(datagram []byte) { l.socket.WriteTo(datagram, from) }
	l.mu.Lock()
	l.flows[f.id] = f
	l.mu.Unlock()
	pending, done := l.Pending(from)
	l.Go(func(ctx context.Context) {
		transport := &quic.Transport{Conn: f, DisableVersionNegotiationPackets: true}
		unread := l.unread.open(func() { f.Close() })
		defer unread.release()
		c, ok := l.greet(pending, transport, d.open.shape, unread)
		done()
		if ok {
			l.await(ctx, c)
		}
		l.mu.Lock()
		delete(l.flows, f.id)
		l.mu.Unlock()
		f.Close()
		transport.Close()
	})
	return f
}

// greet yields a flow's stream, and reports whether the handshake then ended,
// which shows that the peer's address is its own.
func (l *listener) greet(ctx context.Context, transport *quic.Transport, shape carrier.Shape, unread *account) (*conn, bool) {
	c, err := acceptQUIC(ctx, transport, l.cert, shape, unread)
	if err != nil {
		return nil, false
	}
	l.Yield(ctx, c)
	select {
	case <-c.quic.HandshakeComplete():
		return c, true
	case <-c.quic.Context().Done():
	case <-ctx.Done():
	}
	return nil, false
}

// await returns once a stream's connection has ended.
func (l *listener) await(ctx context.Context, c *conn) {
	defer c.end()
	select {
	case <-c.quic.Context().Done():
	case <-ctx.Done():
	case <-c.closed.Done():
		// Our caller no longer counts the stream, so it lingers as a pending peer.
		lingering, done := l.Pending(c.RemoteAddr())
		defer done()
		select {
		case <-c.quic.Context().Done():
		case <-lingering.Done():
		}
	}
}
