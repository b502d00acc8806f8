package frontdoor

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/limit/admission"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/server/listener"
)

// A client passes the gate three times: when it connects, before its TLS handshake,
// and for each request. The first is where a crowd is refused, at the least cost. The
// other two have priority over it. They keep a client from opening connections while
// the server is idle, and then using them all at once.

// room lets a wave wait its turn. It takes a second or two to work off, and whoever is refused only comes back, after longer.
var room = admission.Room{Jobs: 8192, Wait: timing.DoorWait}

const (
	// maxRefusals is how many requests in a row are refused on one connection before it is closed, since refusing a connection costs less.
	maxRefusals = 4 * maxStreams
	// To take a connection and refuse it costs an eighth of a handshake, so a flood could take every processor. No more are
	// taken for so many times as long as refusing took. The kernel drops the rest, whose senders try again after a second.
	restPerRefusal, maxRest = 12, 20 * time.Millisecond
)

// A caller is a connection: a client's, or a front's.
type caller struct {
	conn      *listener.Conn
	peer      netip.AddrPort
	owner     quota.Owner
	refusals  atomic.Int32
	unhandled chan struct{} // see pacedConn; nil for HTTP/1
	replying  atomic.Bool   // a reply has been left to package http since the connection was last idle
}

func newCaller(conn *listener.Conn) *caller {
	peer, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	return &caller{conn: conn, peer: peer, owner: sender{peer: peer}.owner()}
}

// turnAway notes that the gate has refused a request. A server that serves plain HTTP never
// hangs up, since its connections are its front's, and the front should limit the rate.
func (d *door) turnAway(w http.ResponseWriter, c *caller) {
	d.OnShed()
	if !d.Plain && c.refusals.Add(1) >= maxRefusals {
		w.Header().Set("Connection", "close")
	}
}

// askAgain gives a retry hint, and returns the status that goes with it.
func (d *door) askAgain(w http.ResponseWriter) (status int) {
	w.Header().Set("Retry-After", strconv.Itoa(int(d.gate.Hint(true).Round(time.Second).Seconds())))
	return http.StatusServiceUnavailable
}

// admitConnections shakes hands with those that pass the gate, until ln is closed. It hands each to the listener for its version of HTTP.
func (d *door) admitConnections(ctx context.Context, ln net.Listener, secure *tls.Config, http1, http2 handedListener) {
	var rest atomic.Int64 // that refusals have earned, as a time.Duration
	cores := time.Duration(runtime.GOMAXPROCS(0))
	for {
		if rest.Load() >= int64(time.Millisecond) {
			time.Sleep(min(time.Duration(rest.Swap(0)), maxRest))
		}
		conn, err := ln.Accept()
		if err != nil {
			return
		}
		c := newCaller(conn.(*listener.Conn))
		d.gate.Submit(admission.Priority{Owner: c.owner}, func() { d.shakeHands(ctx, c, secure, http1, http2) }, func() {
			d.OnShed()
			began := time.Now()
			refuseConnection(conn)
			rest.Add(int64(restPerRefusal * min(time.Since(began), time.Millisecond/10) / cores))
		})
	}
}

func (d *door) shakeHands(ctx context.Context, c *caller, secure *tls.Config, http1, http2 handedListener) {
	c.conn.SetDeadline(time.Now().Add(slowestClient)) // until the protocol sets its own
	conn := line.TLSServer(c.conn, secure)
	err := conn.HandshakeContext(ctx)
	// HTTP without TLS is answered in the bytes of any Go server, so that a scan does not single gateways out.
	if bad, ok := errors.AsType[tls.RecordHeaderError](err); ok && bad.Conn != nil {
		if slices.Contains([]string{"GET /", "HEAD ", "POST ", "PUT /", "OPTIO"}, string(bad.RecordHeader[:])) {
			c.conn.Write([]byte("HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n"))
		}
	}
	switch {
	case err != nil:
		c.conn.Close()
	case conn.ConnectionState().NegotiatedProtocol == "h2":
		http2.hand(secureConn{pace(conn, c), c})
	default:
		http1.hand(secureConn{conn, c})
	}
}

func refuseConnection(conn net.Conn) {
	conn.Write([]byte(gatewayhttp.BusyAlert)) // A new socket's buffer is empty, so this cannot block.
	conn.Close()
}

// For this error, as for any from GetConfigForClient, package tls sends gatewayhttp.BusyAlert.
var errBusy = errors.New("the server is busy")

// admitHello comes before a handshake's key exchange.
func (d *door) admitHello(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	peer, _ := netip.ParseAddrPort(hello.Conn.RemoteAddr().String())
	if !d.gate.Admit(hello.Context(), admission.Priority{Known: true, Owner: sender{peer: peer}.owner()}) {
		d.OnShed()
		return nil, errBusy
	}
	if d.isShared() {
		return d.http1Only, nil
	}
	return nil, nil
}
