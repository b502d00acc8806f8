package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/limit/admission"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/server/listener"
)

// A client passes the gate before its TLS handshake, and again for each request.
// Requests have priority, so that a handshake that has been paid for is not wasted.

func priorityOf(conn net.Conn, admitted bool) admission.Priority {
	from, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	return admission.Priority{Known: admitted, Owner: quota.ByAddress(from.Addr())}
}

// maxRefusals is how many requests in a row are refused on one connection before it is
// closed. Refusing a request takes a fifth of the time of serving it, and refusing a
// connection far less.
const maxRefusals = 8

// A caller is an admitted connection: a client's, or a front's.
type caller struct {
	conn     *listener.Conn
	priority admission.Priority
	secure   bool
	refusals atomic.Int32
}

type callerKey struct{}

func withCaller(ctx context.Context, conn net.Conn) context.Context {
	t, secure := conn.(*tls.Conn)
	if secure {
		conn = t.NetConn()
	}
	return context.WithValue(ctx, callerKey{}, &caller{conn: conn.(*listener.Conn), priority: priorityOf(conn, true), secure: secure})
}

// turnAway answers a request with a retry hint. A plain gateway never hangs up, since
// it does not refuse connections: its front should limit the rate.
func (g *gateway) turnAway(w http.ResponseWriter, c *caller) {
	g.shed.Inc()
	if c.secure && c.refusals.Add(1) >= maxRefusals {
		w.Header().Set("Connection", "close")
	}
	w.Header().Set("Retry-After", strconv.Itoa(int(admission.Hint().Round(time.Second).Seconds())))
	w.WriteHeader(http.StatusServiceUnavailable)
}

// For this error, as for any from GetConfigForClient, package tls sends gatewayhttp.BusyAlert.
var errBusy = errors.New("the gateway is busy")

// admitHello comes before a handshake's key exchange.
func (g *gateway) admitHello(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if !g.gate.Admit(hello.Context(), priorityOf(hello.Conn, false)) {
		g.shed.Inc()
		return nil, errBusy
	}
	return nil, nil
}
