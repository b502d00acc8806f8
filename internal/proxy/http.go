package proxy

import (
	"bufio"
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"time"

	"example.com/hopscotch/internal/tunnel"
)

// originIdleTimeout is how long a connection to a web server is kept for another request.
const originIdleTimeout = 30 * time.Second

// noLog keeps package http from logging destinations.
var noLog = log.New(io.Discard, "", 0)

// newTransport returns what makes plain requests of web servers.
func (p Proxy) newTransport() *http.Transport {
	return &http.Transport{DialContext: p.dial, DisableCompression: true, MaxIdleConns: 16, IdleConnTimeout: originIdleTimeout}
}

// serveHTTP serves one connection's requests, and returns once it is closed.
func (p Proxy) serveHTTP(ctx context.Context, conn bufferedConn, origins http.RoundTripper) {
	// A web page can make its browser send a request for a path to this port. Any answer
	// would tell that page, which may be the censor's, that the user runs a proxy.
	if asksForPath(conn.in) {
		return
	}
	conn.SetDeadline(time.Time{})
	plain := &httputil.ReverseProxy{
		// ReverseProxy drops the parts of a query that it cannot parse.
		Rewrite:   func(r *httputil.ProxyRequest) { r.Out.URL.RawQuery = r.In.URL.RawQuery },
		Transport: origins, FlushInterval: -1, ErrorLog: noLog, ErrorHandler: p.answerError,
	}
	serving, done := context.WithCancel(ctx)
	defer done()
	server := http.Server{
		ReadHeaderTimeout: handshakeTimeout, IdleTimeout: dialTimeout, ErrorLog: noLog,
		BaseContext: func(net.Listener) context.Context { return ctx },
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case !p.admits(proxyPassword(r)):
				w.Header().Set("Proxy-Authenticate", `Basic realm="proxy"`)
				http.Error(w, "This proxy needs its password.", http.StatusProxyAuthRequired)
			case r.Method == http.MethodConnect && r.URL.Port() != "":
				p.connect(ctx, w, r)
			case r.URL.Scheme == "http":
				w.Header()["Content-Type"] = nil // or package http would guess one
				plain.ServeHTTP(w, r)
			default:
				http.Error(w, "This proxy takes CONNECT host:port, and requests for http:// URLs.", http.StatusBadRequest)
			}
		}),
	}
	server.Serve(&soleConn{bufferedConn: conn, closed: serving.Done(), markClosed: done})
}

// asksForPath reports, without consuming it, whether a request is not a proxy's. Its method may have any length.
func asksForPath(request *bufio.Reader) bool {
	for n := 2; ; n++ {
		if start, err := request.Peek(n); err != nil || start[n-2] == ' ' {
			return err != nil || start[n-1] == '/'
		}
	}
}

func proxyPassword(r *http.Request) string {
	credentials := http.Request{Header: http.Header{"Authorization": r.Header["Proxy-Authorization"]}}
	_, password, _ := credentials.BasicAuth()
	return password
}

func (p Proxy) connect(ctx context.Context, w http.ResponseWriter, r *http.Request) {
	target, err := p.dial(ctx, "tcp", r.URL.Host)
	if err != nil {
		p.answerError(w, r, err)
		return
	}
	conn, buffers, err := http.NewResponseController(w).Hijack()
	if err != nil {
		target.Close()
		return
	}
	io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n")
	p.join(ctx, bufferedConn{conn, buffers.Reader}, target)
}

func (p Proxy) answerError(w http.ResponseWriter, _ *http.Request, err error) {
	p.report(err)
	http.Error(w, tunnel.WithoutAddress(err).Error(), http.StatusBadGateway)
}

// A soleConn is a connection, and also the listener by which an http.Server is given it.
// The second Accept waits until it is closed, so Serve lasts as long as the connection.
type soleConn struct {
	bufferedConn
	accepted   bool
	closed     <-chan struct{}
	markClosed func()
}

func (c *soleConn) Accept() (net.Conn, error) {
	if c.accepted {
		<-c.closed
		return nil, net.ErrClosed
	}
	c.accepted = true
	return c, nil
}

func (c *soleConn) Addr() net.Addr { return c.LocalAddr() }

func (c *soleConn) Close() error {
	defer c.markClosed()
	return c.Conn.Close()
}
