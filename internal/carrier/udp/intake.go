package udp

import (
	"context"
	"errors"
	"net"
	"runtime"
	"time"

	"example.com/hopscotch/internal/carrier"
)

// One goroutine empties the socket, and another gives QUIC the datagrams as fast as it gets through them.
// So in a busy process they queue here, where the wait can be seen, and not in the kernel.
const (
	maxArrivals = 2048
	// While datagrams wait for longer than maxLag, most new flights are refused, and beyond hopelessLag all are.
	maxLag, hopelessLag = 100 * time.Millisecond, time.Second
	// After routedInTurn datagrams QUIC may catch up. Packets that wait in its
	// queues may grow thirtyfold when it gets to them, and cannot be taken back.
	routedInTurn = 32
)

type arrival struct {
	datagram
	from   net.Addr
	source []byte // see [readerOf]
	at     time.Time
}

type reader func(buf []byte) (n int, from net.Addr, source []byte, _ error)

func plainReader(socket net.PacketConn) reader {
	return func(buf []byte) (int, net.Addr, []byte, error) {
		n, from, err := socket.ReadFrom(buf)
		return n, from, nil, err
	}
}

func (l *listener) readDatagrams(ctx context.Context) {
	box := boxFrom(l.key.Secret, carrier.Dialing)
	var gate gate
	var porch porch
	for buf := make([]byte, readSize); ctx.Err() == nil; {
		n, from, source, err := l.read(buf)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // Windows gives the start of an oversize datagram with an error, and no address.
			continue
		}
		d, ok := openDatagram(box, buf[:n])
		if !ok {
			continue
		}
		a := &arrival{d, from, source, time.Now()}
		if d.open == nil || l.flow(d.flow) != nil {
			offer(l.arrivals, a)
			continue
		}
		for _, a := range porch.pass(a, n) {
			if a.at = time.Now(); l.refused != nil && l.refuses(a.datagram, &gate) {
				offer(l.refusals, a)
			} else {
				offer(l.arrivals, a)
			}
		}
	}
}

func offer(queue chan<- *arrival, a *arrival) {
	select {
	case queue <- a:
	default:
	}
}

// refuses reports whether d opens a flight for which there is no time. That then counts as answered.
func (l *listener) refuses(d datagram, g *gate) bool {
	var lag time.Duration
	if oldest := l.routing.Load(); oldest != nil {
		lag = time.Since(oldest.at)
	}
	return l.flow(d.flow) == nil && !g.lets(d.flow, lag) && l.filter.Early(d.open.timestamp) == 0 && l.filter.Admit(d.flow, d.open.timestamp)
}

// A gate lets a few flights through however busy the listener is, or downloads that fill its processor would keep everyone else out.
type gate struct {
	last carrier.FlightID
	at   time.Time
}

func (g *gate) lets(flight carrier.FlightID, lag time.Duration) bool {
	if lag <= maxLag || lag < hopelessLag && time.Since(g.at) > lag/4 {
		g.last, g.at = flight, time.Now()
	}
	return flight == g.last
}

func (l *listener) flow(id carrier.FlightID) *flow {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.flows[id]
}

func (l *listener) routeDatagrams(ctx context.Context) {
	for count := 1; ; count++ {
		select {
		case <-ctx.Done():
			return
		case a := <-l.arrivals:
			l.routing.Store(a)
			if opened := l.route(a); opened || count%routedInTurn == 0 {
				runtime.Gosched()
			}
			l.routing.Store(nil)
		}
	}
}

func (l *listener) route(a *arrival) (opened bool) {
	l.intake.Lock()
	defer l.intake.Unlock()
	f := l.flow(a.flow)
	if opened = f == nil && a.open != nil && l.filter.Admit(a.flow, a.open.timestamp); opened {
		f = l.start(a.datagram, a.from, a.source)
	}
	if f != nil {
		f.receive(a.datagram)
	}
	return opened
}
