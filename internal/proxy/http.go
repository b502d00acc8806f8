package proxy

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/tunnel"
)

const (
	// maxFirstHead bounds what is read of a request before the password is known to be right.
	maxFirstHead = 32 << 10

	// challenge comes with no text, which would tell a stranger whose proxy this is.
	challenge = `Basic realm="proxy"`
)

// noLog keeps package http from logging destinations.
var noLog = log.New(io.Discard, "", 0)

// explainAfter is how long a plain request waits for a tunnel that is not coming, before it gets a page that says why.
const explainAfter = 10 * time.Second

// dialOrExplain is dial, but gives up once there is an obstacle.
func (p Proxy) dialOrExplain(ctx context.Context, network, target string) (net.Conn, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go func() {
		for p.Obstacle != nil && host.Sleep(ctx, explainAfter) {
			if why := p.Obstacle(); why != "" {
				giveUp(fmt.Errorf("the proxy cannot reach its server: %s", why))
			}
		}
	}()
	conn, err := p.dial(ctx, network, target)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return conn, nil
}

// serveHTTP serves one connection's requests, and returns once it is closed.
func (p Proxy) serveHTTP(ctx context.Context, conn bufferedConn, origins http.RoundTripper, admitted func()) {
	// A web page can make its browser send a request for a path to this port. Any answer
	// would tell that page, which may be the censor's, that the user runs a proxy.
	if asksForPath(conn.in) {
		p.explain(errNoProxy)
		return
	}
	if p.Password != "" && !p.login(&conn) {
		return
	}
	admitted()
	conn.SetDeadline(time.Time{})
	serving, done := context.WithCancel(ctx)
	defer done()
	program := &programConn{bufferedConn: conn, markClosed: done}
	server := http.Server{
		ReadHeaderTimeout: handshakeTimeout, IdleTimeout: dialTimeout, ErrorLog: noLog,
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnState: func(_ net.Conn, state http.ConnState) {
			switch state {
			case http.StateIdle:
				program.head.restart()
				program.inRequest.Store(false)
			case http.StateHijacked:
				program.payload.Store(math.MaxInt64)
			}
		},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			program.payload.Store(r.ContentLength)
			switch {
			case !p.admits(proxyPassword(r)):
				w.Header().Set("Proxy-Authenticate", challenge)
				w.WriteHeader(http.StatusProxyAuthRequired)
			case r.Method == http.MethodConnect && r.URL.Port() != "":
				p.connect(ctx, w, r)
			case !r.ProtoAtLeast(1, 1) && program.head.sawCoding():
				w.Header().Set("Connection", "close") // What follows is its body.
				http.Error(w, errCodedHTTP10.Error(), http.StatusBadRequest)
			case r.URL.Scheme == "http":
				p.forward(serving, program, origins, w, r)
			default:
				http.Error(w, "This proxy takes CONNECT host:port, and requests for http:// URLs.", http.StatusBadRequest)
			}
		}),
	}
	server.Serve(&soleListener{conn: program, closed: serving.Done()})
}

// login reports whether a connection's first request has the password, and if so leaves that to be read again.
// An http.Server would let a stranger keep its connection, and a megabyte of headers.
func (p Proxy) login(conn *bufferedConn) bool {
	var head []byte
	for !endsHead(head) {
		b, err := conn.in.ReadByte()
		if err != nil || len(head) == maxFirstHead {
			return false
		}
		head = append(head, b)
	}
	parsable := bytes.ReplaceAll(head, []byte("%"), []byte("_")) // see holdFirstLine
	r, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(parsable)))
	if err != nil {
		return false
	}
	if p.admits(proxyPassword(r)) {
		conn.in = bufio.NewReader(io.MultiReader(bytes.NewReader(head), conn.in))
		return true
	}
	fmt.Fprintf(conn, "HTTP/1.1 407 Proxy Authentication Required\r\nProxy-Authenticate: %s\r\nConnection: close\r\nContent-Length: 0\r\n\r\n", challenge)
	conn.CloseWrite()
	io.Copy(io.Discard, conn) // Closing with a body unread would be a reset, which can overtake the answer.
	return false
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
		w.Header().Set("Connection", "close") // What follows was meant for the target, and is no request.
		p.answerError(w, err)
		return
	}
	conn, buffers, err := http.NewResponseController(w).Hijack()
	if err != nil {
		tunnel.Abort(target)
		return
	}
	io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n")
	p.join(ctx, bufferedConn{conn, buffers.Reader}, target)
}

func (p Proxy) answerError(w http.ResponseWriter, err error) {
	p.report(err)
	http.Error(w, tunnel.WithoutAddress(err).Error(), http.StatusBadGateway)
}

// A programConn is the connection that an http.Server is given.
type programConn struct {
	bufferedConn
	markClosed func()
	midAnswer  atomic.Bool // An answer may end with its connection, so Close must now be a reset.
	broken     atomic.Bool // a read has failed
	head       headScanner
	payload    atomic.Int64 // if positive, how many of the next bytes are known not to be a head
	muted      atomic.Bool  // see withholdContinue
	held       []byte       // read from the program, but not yet by package http
	inRequest  atomic.Bool  // its first line has been looked at
	barePath   string       // see holdFirstLine
}

// Read never passes the end of a head or of a body. Package http asks for more only once it needs it,
// or for one byte, so each head is looked at after the request before has been answered.
func (c *programConn) Read(p []byte) (n int, err error) {
	if !c.inRequest.Swap(true) {
		if err := c.holdFirstLine(p); err != nil {
			return 0, err
		}
	}
	if len(c.held) > 0 {
		n = copy(p, c.held[:c.readable(c.held)])
		c.held = c.held[n:]
	} else if n, err = c.bufferedConn.Read(p); err == nil {
		read := p[:n]
		n = c.readable(read)
		c.held = bytes.Clone(read[n:])
	} else if err != io.EOF && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.broken.Store(true)
	}
	if c.payload.Load() > 0 {
		c.payload.Add(-int64(n))
	}
	c.head.scan(p[:n])
	return n, err
}

// readable returns the length of p, or of its part that may end a head or a body. One in chunks ends as a head does.
func (c *programConn) readable(p []byte) int {
	if payload := c.payload.Load(); payload > 0 {
		return int(min(payload, int64(len(p))))
	}
	n := 0
	for line := range bytes.Lines(p) {
		if n += len(line); string(line) == "\n" || string(line) == "\r\n" {
			break
		}
	}
	return n
}

// withholdContinue leaves it to the site to ask for a request's body. Package http would do so
// at the first read, unless it believes that it has already.
func (c *programConn) withholdContinue(w http.ResponseWriter) {
	c.muted.Store(true)
	defer c.muted.Store(false)
	w.WriteHeader(http.StatusContinue)
}

func (c *programConn) Write(p []byte) (int, error) {
	if c.muted.Load() {
		return len(p), nil
	}
	return c.bufferedConn.Write(p)
}

func (c *programConn) Close() error {
	defer c.markClosed()
	if c.midAnswer.Load() {
		tunnel.AbortAfterAnswer(c.Conn)
	}
	return c.Conn.Close()
}

// A soleListener gives an http.Server one connection. The second Accept
// waits until that is closed, so Serve lasts as long as the connection.
type soleListener struct {
	conn     net.Conn
	accepted bool
	closed   <-chan struct{}
}

func (l *soleListener) Accept() (net.Conn, error) {
	if l.accepted {
		<-l.closed
		return nil, net.ErrClosed
	}
	l.accepted = true
	return l.conn, nil
}

func (l *soleListener) Addr() net.Addr { return l.conn.LocalAddr() }
func (l *soleListener) Close() error   { return nil }
