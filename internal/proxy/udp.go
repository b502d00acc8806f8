package proxy

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/hopscotch/internal/tunnel"
)

const (
	// maxFlows bounds the flows of all associations together. Each takes one of the 256
	// streams that a portal allows a client. A further one ends the flow that sent least recently.
	maxFlows = 128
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
	program netip.AddrPort // a port of 0 gives way to that of the first datagram
	secret  *secret        // nil unless that datagram needs a password
	running sync.WaitGroup
}

// A flow is what one association sends to one target.
type flow struct {
	from   *association
	target string
	queue  chan []byte // what waits to be sent
	end    context.CancelFunc
}

// A flowList has all of a proxy's flows. The one that sent most recently is last.
type flowList struct {
	mu   sync.Mutex
	open []*flow
}

// remove is called with the lock held.
func (l *flowList) remove(f *flow) {
	l.open = slices.DeleteFunc(l.open, func(other *flow) bool { return other == f })
}

// associate carries datagrams for as long as the connection that asked for that is open.
//
// A datagram has no password. So where one is needed, only the port that the request names may
// send. If it names none, the socket is at a [secret] address.
func (p Proxy) associate(ctx context.Context, control net.Conn, named string) {
	local, remote := control.LocalAddr().(*net.TCPAddr), control.RemoteAddr().(*net.TCPAddr)
	port := 0
	if p.Password != "" {
		_, digits, _ := net.SplitHostPort(named)
		port, _ = strconv.Atoi(digits)
	}
	a := &association{proxy: p, program: netip.AddrPortFrom(remote.AddrPort().Addr().Unmap(), uint16(port))}
	err := errUnsupported
	if p.Password == "" || port != 0 {
		a.socket, err = net.ListenUDP("udp", &net.UDPAddr{IP: local.IP, Zone: local.Zone})
	} else if local.IP.IsLoopback() && local.IP.To4() != nil {
		a.socket, a.secret, err = listenInSecret(p.readFile)
	}
	if err != nil {
		reply(control, generalFailure)
		return
	}
	if a.secret != nil {
		defer a.secret.close()
	}
	replyFrom(control, succeeded, a.socket.LocalAddr().(*net.UDPAddr).AddrPort())
	ctx, cancel := context.WithCancel(ctx)
	a.running.Go(func() { a.readProgram(ctx) })
	io.Copy(io.Discard, control)
	cancel()
	a.socket.Close()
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
		case a.queueFor(ctx, target, header) <- slices.Clone(data):
		default:
		}
	}
}

func (a *association) isProgram(from netip.AddrPort) bool {
	from = netip.AddrPortFrom(from.Addr().Unmap(), from.Port())
	if a.program.Port() == 0 && from.Addr() == a.program.Addr() && (a.secret == nil || a.secret.isApp(from)) {
		if a.program = from; a.secret != nil {
			a.secret.close()
		}
	}
	return from == a.program
}

// queueFor returns a target's queue, starting its flow if need be.
func (a *association) queueFor(ctx context.Context, target string, header []byte) chan<- []byte {
	flows := a.proxy.flows
	flows.mu.Lock()
	defer flows.mu.Unlock()
	if i := slices.IndexFunc(flows.open, func(f *flow) bool { return f.from == a && f.target == target }); i >= 0 {
		f := flows.open[i]
		flows.remove(f)
		flows.open = append(flows.open, f)
		return f.queue
	}
	if len(flows.open) == maxFlows {
		flows.open[0].end()
		flows.remove(flows.open[0])
	}
	ctx, end := context.WithCancel(ctx)
	f, header := &flow{a, target, make(chan []byte, flowQueue), end}, slices.Clone(header)
	flows.open = append(flows.open, f)
	a.running.Go(func() {
		defer end()
		a.carry(ctx, target, header, f.queue)
		flows.mu.Lock()
		defer flows.mu.Unlock()
		flows.remove(f)
	})
	return f.queue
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
