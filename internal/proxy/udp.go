package proxy

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/tunnel"
)

const (
	// maxFlows bounds the targets that one association sends to at a time. Each takes
	// one of the 256 streams that a portal allows a client.
	maxFlows = 64
	// flowQueue is how many datagrams may wait for the tunnel. More are dropped.
	flowQueue = 64
	// flowIdle is the silence, both ways, that ends a flow. The next datagram starts
	// another, from a new port, as it would through a NAT.
	flowIdle = time.Minute
	// maxHeader is the longest that a datagram's SOCKS header can be.
	maxHeader = 3 + 2 + 255 + 2
)

// An association carries one program's datagrams (UDP ASSOCIATE, in RFC 1928).
type association struct {
	proxy   Proxy
	socket  *net.UDPConn
	program netip.AddrPort // its port is that of the first datagram
	running sync.WaitGroup

	mu    sync.Mutex
	flows map[string]chan []byte // what waits to be sent, by target
}

// associate carries datagrams for as long as the connection that asked for that is open.
func (p Proxy) associate(ctx context.Context, control net.Conn) {
	local, remote := control.LocalAddr().(*net.TCPAddr), control.RemoteAddr().(*net.TCPAddr)
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: local.IP, Zone: local.Zone})
	if err != nil {
		reply(control, generalFailure)
		return
	}
	replyFrom(control, succeeded, socket.LocalAddr().(*net.UDPAddr).AddrPort())
	a := &association{proxy: p, socket: socket, program: netip.AddrPortFrom(remote.AddrPort().Addr().Unmap(), 0), flows: map[string]chan []byte{}}
	ctx, cancel := context.WithCancel(ctx)
	a.running.Go(func() { a.readProgram(ctx) })
	io.Copy(io.Discard, control)
	cancel()
	socket.Close()
	a.running.Wait()
}

// readProgram passes each of the program's datagrams to its flow, until the socket is closed.
func (a *association) readProgram(ctx context.Context) {
	buf := make([]byte, maxHeader+tunnel.MaxDatagram+1)
	for ctx.Err() == nil {
		n, from, err := a.socket.ReadFromUDPAddrPort(buf)
		rest := bytes.NewReader(buf[:max(n, 0)])
		r := &reader{r: rest}
		head := r.bytes(4) // two reserved bytes, number of the fragment, type of address
		target, known := r.address(head[3])
		if err != nil || r.err != nil || !known || head[2] != 0 || rest.Len() > tunnel.MaxDatagram || !a.isProgram(from) {
			continue
		}
		header, data := buf[:n-rest.Len()], buf[n-rest.Len():n]
		select {
		case a.flow(ctx, target, header) <- slices.Clone(data):
		default:
		}
	}
}

func (a *association) isProgram(from netip.AddrPort) bool {
	from = netip.AddrPortFrom(from.Addr().Unmap(), from.Port())
	if a.program.Port() == 0 && from.Addr() == a.program.Addr() {
		a.program = from
	}
	return from == a.program
}

// flow returns a target's queue, starting its flow if need be. It returns nil if there are too many.
func (a *association) flow(ctx context.Context, target string, header []byte) chan<- []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.flows[target] == nil && len(a.flows) < maxFlows {
		queue, header := make(chan []byte, flowQueue), slices.Clone(header)
		a.flows[target] = queue
		a.running.Go(func() {
			a.carry(ctx, target, header, queue)
			a.mu.Lock()
			defer a.mu.Unlock()
			delete(a.flows, target)
		})
	}
	return a.flows[target]
}

// carry sends a queue to its target, and the answers to the program with header before each.
func (a *association) carry(ctx context.Context, target string, header []byte, queue <-chan []byte) {
	conn, err := a.proxy.dial(ctx, "udp", target)
	if err != nil {
		return
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { conn.Close() })
	idle := time.AfterFunc(flowIdle, end)
	defer idle.Stop()
	a.running.Go(func() {
		for {
			select {
			case datagram := <-queue:
				idle.Reset(flowIdle)
				conn.Write(datagram) // If the flow has broken, Read says so too.
			case <-ctx.Done():
				return
			}
		}
	})
	buf := slices.Concat(header, make([]byte, tunnel.MaxDatagram+1))
	for {
		n, err := conn.Read(buf[len(header):])
		if err != nil {
			a.proxy.report(err)
			return
		}
		idle.Reset(flowIdle)
		if n <= tunnel.MaxDatagram {
			a.socket.WriteToUDPAddrPort(buf[:len(header)+n], a.program)
		}
	}
}
