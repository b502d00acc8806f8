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
		if f != nil && sameAddr(f.remote, from) {
			f.receive(d)
		}
	}
}

func sameAddr(a, b net.Addr) bool {
	x, xIsUDP := a.(*net.UDPAddr)
	y, yIsUDP := b.(*net.UDPAddr)
	if xIsUDP && yIsUDP {
		return x.AddrPort() == y.AddrPort()
	}
	return a.String() == b.String()
}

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
		conn := l.greet(pending, transport, d.open.shape)
		done()
		if conn != nil {
			select {
			case <-conn.Context().Done():
			case <-ctx.Done():
				conn.CloseWithError(0, "")
			}
		}
		l.mu.Lock()
		delete(l.flows, f.id)
		l.mu.Unlock()
		f.Close()
		transport.Close()
	})
	return f
}

// greet yields a flow's stream, and returns its connection once the handshake
// has ended, which shows that the peer's address is its own. It returns nil if
// that does not happen.
func (l *listener) greet(ctx context.Context, transport *quic.Transport, shape carrier.Shape) *quic.Conn {
	c, err := acceptQUIC(ctx, transport, l.cert, shape)
	if err != nil {
		return nil
	}
	l.Yield(ctx, c)
	select {
	case <-c.quic.HandshakeComplete():
		return c.quic
	case <-c.quic.Context().Done():
		return nil
	case <-ctx.Done():
		return nil
	}
}
