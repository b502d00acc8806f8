// Package proxy is the port through which a user's programs enter the tunnel. It speaks
// SOCKS5, for TCP and UDP, and SOCKS4 and HTTP. It never resolves a name: that is for the portal,
// or for this machine if the name is on the [Direct] list.
//
// It trusts the programs of its own machine, unless it is told not to. Any other must be a neighbour, and give a password.
package proxy

import (
	"bufio"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proxy/flows"
	"example.com/hopscotch/internal/tunnel"
)

const (
	maxConns = 1024
	// maxStrangers bounds the connections that have yet to give the password. They have places of their own.
	maxStrangers = 512

	handshakeTimeout = 30 * time.Second
	// dialTimeout is how long a program is kept waiting for a tunnel.
	dialTimeout = 2 * time.Minute
)

// A DialFunc connects to a host:port over "tcp" or "udp".
type DialFunc = func(ctx context.Context, network, target string) (net.Conn, error)

// A Proxy serves SOCKS5 and HTTP on one port.
type Proxy struct {
	// Dial connects to a target. The program is told of success as
	// soon as Dial returns, so that its first bytes need not wait a round trip
	// for the portal. If the portal then refuses, the connection is reset.
	Dial DialFunc
	// Refused, if not nil, is called for each such refusal, since a reset
	// cannot give the program the reason.
	Refused func(tunnel.Refusal)
	// Mistaken, if not nil, is told why a program that is set up wrongly was not served.
	Mistaken func(error)
	// Obstacle, if not nil, says why no way to the network works, or returns "". A plain HTTP request is then not kept waiting.
	Obstacle func() string
	// Password, if not empty, must be given by each program, with any user name. Without one, Serve refuses a listener beyond loopback.
	Password string
	// SparesLoopback serves those that come by loopback without it, as if they had a listener of their own.
	SparesLoopback bool

	// readFile, if not nil, replaces os.ReadFile for the system's lists of sockets. Tests use it.
	readFile func(string) ([]byte, error)

	// These are set by Serve.
	flows     *flows.Table
	strangers *strangerList
	giveWay   chan struct{} // see waitingRoom
}

// Serve accepts connections until ctx ends. It then closes ln and every
// connection, and returns nil.
func (p Proxy) Serve(ctx context.Context, ln net.Listener) error {
	if p.Password == "" && !endOf(ln.Addr()).Addr().IsLoopback() {
		return errors.Join(errors.New("a proxy that listens beyond loopback needs a password"), ln.Close())
	}
	p.flows = &flows.Table{Dial: p.dial, Failed: p.report}
	defer p.flows.Wait()
	var conns sync.WaitGroup
	defer conns.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns.Go(func() { // This is waited for, so that the caller can listen at the same address again.
		<-ctx.Done()
		ln.Close()
	})
	p.strangers, p.giveWay = new(strangerList), make(chan struct{})
	origins := p.newTransport()
	defer origins.CloseIdleConnections()

	places := maxConns
	if p.Password != "" {
		places += maxStrangers
	}
	slots := make(chan struct{}, places)
	for {
		select {
		case slots <- struct{}{}:
		default:
			p.awaitSlot(slots)
		}
		conn, err := ln.Accept()
		switch {
		case err == nil && isFromAfar(endOf(conn.RemoteAddr()).Addr(), endOf(conn.LocalAddr()).Addr()):
			conn.Close()
			<-slots
			p.explain(errAfar)
		case err == nil:
			p := p
			if p.SparesLoopback && endOf(conn.RemoteAddr()).Addr().IsLoopback() {
				p.Password = ""
			}
			if p.Password != "" {
				p.strangers.add(conn)
			}
			conns.Go(func() {
				admitted := func() { p.strangers.remove(conn) }
				p.serve(ctx, conn, origins, admitted)
				p.strangers.remove(conn)
				<-slots
			})
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("serving the proxy: %w", err)
		default: // Most likely it is out of file descriptors, which is temporary.
			<-slots
			p.strangers.halve()
			time.Sleep(50 * time.Millisecond)
		}
	}
}

var errAfar = errors.New("a connection from the internet reached the proxy, which serves only your own network; give --socks this machine's address there")

// isFromAfar reports whether a connection has come over the internet. A wildcard address includes
// IPv6, where no NAT is in the way, and even a demand for the password would show a censor's scan what listens.
func isFromAfar(remote, local netip.Addr) bool {
	home, _ := local.Prefix(min(64, local.BitLen()))
	return host.IsPublic(remote) && !home.Contains(remote)
}

// awaitSlot takes one when all are in use. A connection that only waits for its program to read the last bytes gives way.
func (p Proxy) awaitSlot(slots chan<- struct{}) {
	select {
	case slots <- struct{}{}:
	case p.giveWay <- struct{}{}:
		slots <- struct{}{}
	}
}

// waitingRoom is a [tunnel.WaitingRoom].
func (p Proxy) waitingRoom(ctx context.Context, wait func(context.Context)) {
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	go func() {
		defer leave()
		host.Sleep(ctx, time.Second) // A program that is reading needs no longer.
		select {
		case <-p.giveWay:
		case <-ctx.Done():
		}
	}()
	wait(ctx)
}

// A strangerList has the connections that have yet to give the password, the oldest first.
// A program gives it at once, so the oldest are closed to make room. Those of the proxy's own process
// are spared, and before any other user's, so are those of its own user, where the system tells.
type strangerList struct {
	mu    sync.Mutex
	conns []stranger
}

type stranger struct {
	net.Conn
	known bool
	kin   kinship
}

type kinship int

const (
	unrelated kinship = iota
	sameUser
	sameProcess
)

func (l *strangerList) add(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conns = append(l.conns, stranger{Conn: conn})
	l.keep(maxStrangers)
}

func (l *strangerList) remove(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conns = slices.DeleteFunc(l.conns, func(other stranger) bool { return other.Conn == conn })
}

func (l *strangerList) halve() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keep(len(l.conns) / 2)
}

// keep closes all but n. It is called with the lock held.
func (l *strangerList) keep(n int) {
	for len(l.conns) > n {
		older := l.conns[:(len(l.conns)+1)/2]
		i := slices.Index(older, slices.MinFunc(older, func(a, b stranger) int { return int(a.kin - b.kin) }))
		if !l.conns[i].known { // One look at the descriptors serves for all, so a flood causes few.
			own, users := ownConnections(), usersConnections()
			for j, s := range l.conns {
				switch program := (ends{endOf(s.RemoteAddr()), endOf(s.LocalAddr())}); {
				case own[program]:
					s.kin = sameProcess
				case users[program] && s.kin == unrelated:
					s.kin = sameUser
				}
				l.conns[j].known, l.conns[j].kin = true, s.kin
			}
			continue
		}
		l.conns[i].Close()
		l.conns = slices.Delete(l.conns, i, i+1)
	}
}

// ends are those of a TCP connection.
type ends struct{ local, remote netip.AddrPort }

func endOf(addr net.Addr) netip.AddrPort {
	tcp, _ := addr.(*net.TCPAddr)
	return netip.AddrPortFrom(tcp.AddrPort().Addr().Unmap(), tcp.AddrPort().Port())
}

// serve tells the protocols apart by their first byte. It calls admitted once the program has given any password needed.
func (p Proxy) serve(ctx context.Context, raw net.Conn, origins http.RoundTripper, admitted func()) {
	raw = tunnel.LingerForProgram(tunnel.Guard(raw), p.waitingRoom)
	defer context.AfterFunc(ctx, func() { tunnel.Abort(raw) })()
	defer func() {
		if ctx.Err() != nil {
			tunnel.Abort(raw)
		}
		raw.Close()
	}()
	raw.SetDeadline(time.Now().Add(handshakeTimeout))
	conn := bufferedConn{raw, bufio.NewReader(raw)}
	switch first, err := conn.in.Peek(1); {
	case err != nil:
	case first[0] == version:
		p.serveSOCKS(ctx, conn, admitted)
	case first[0] == version4:
		p.serveSOCKS4(ctx, conn, admitted)
	case 'A' <= first[0] && first[0] <= 'Z':
		p.serveHTTP(ctx, conn, origins, admitted)
	case first[0] == tlsHandshake:
		p.explain(errTLS)
	default:
		p.explain(errNoProxy)
	}
}

const tlsHandshake = 22

// These get no answer, since a web page can cause them, and would learn that there is a proxy.
var (
	errTLS     = errors.New("a program spoke TLS to the proxy; in its settings, begin the proxy's address with http:// and not https://")
	errNoProxy = errors.New("a program used the proxy's port as if it were a site's; set it as that program's SOCKS5 or HTTP proxy")
)

func (p Proxy) explain(mistake error) {
	if p.Mistaken != nil {
		p.Mistaken(mistake)
	}
}

func (p Proxy) admits(password string) bool {
	return p.Password == "" || subtle.ConstantTimeCompare([]byte(password), []byte(p.Password)) == 1
}

func (p Proxy) dial(ctx context.Context, network, target string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := p.Dial(ctx, network, target)
	return tunnel.Guard(conn), err
}

// join copies between a program and its target until either ends, or ctx does.
func (p Proxy) join(ctx context.Context, program, target net.Conn) {
	defer context.AfterFunc(ctx, func() { tunnel.Abort(target) })()
	p.report(tunnel.Join(program, target))
}

// report passes err on if it is the portal's refusal.
func (p Proxy) report(err error) {
	if refusal, ok := errors.AsType[tunnel.Refusal](err); ok && p.Refused != nil {
		p.Refused(refusal)
	}
}

// A bufferedConn is a program's connection, some of whose bytes have been read ahead.
type bufferedConn struct {
	net.Conn
	in *bufio.Reader
}

func (c bufferedConn) Read(p []byte) (int, error)   { return c.in.Read(p) }
func (c bufferedConn) Abort()                       { tunnel.Abort(c.Conn) }
func (c bufferedConn) Fate() tunnel.Fate            { return tunnel.FateOf(c.Conn) }
func (c bufferedConn) CloseWrite() error            { return tunnel.CloseWrite(c.Conn) }
func (c bufferedConn) Flush(patience time.Duration) { tunnel.Flush(c.Conn, patience) }
