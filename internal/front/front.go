// Package front is the client's side of a gateway: one HTTPS POST of bytes
// that looks like a browser's, and that any CDN can carry.
//
// It trusts the gateway with the caller's address and nothing else. Callers
// must verify whatever comes back, and a post may be delivered twice.
package front

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"
)

const (
	// MaxReply is the most bytes that a post can bring back.
	MaxReply = 4 << 20
	// MaxHint is the longest wait that a gateway can ask for.
	MaxHint = time.Minute

	defaultHint = 2 * time.Second
	userAgent   = "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/133.0.0.0 Safari/537.36"
)

// A Dialer opens a TCP connection, or something that behaves like one. Its
// context bounds only the dialing.
type Dialer func(ctx context.Context, addr string) (net.Conn, error)

// An Endpoint says how to reach a gateway.
type Endpoint struct {
	// URL is where to post. Its host travels only inside TLS, as the Host header.
	URL string
	// Front is the name shown in the TLS handshake, and the one the
	// certificate must bear. If empty, it is the URL's host.
	Front string
	// Addr is the host:port to dial. If empty, it is Front at the URL's port.
	Addr string
	// Pin, if not zero, is the SHA-256 of the SubjectPublicKeyInfo that the
	// server must hold, and replaces the system's certificate authorities.
	Pin [32]byte
}

// BusyError says that the gateway, or the front before it, shed the post.
type BusyError struct{ RetryAfter time.Duration }

func (e *BusyError) Error() string {
	return fmt.Sprintf("the gateway is busy; retry after %v", e.RetryAfter)
}

// A Client posts to one gateway, reusing its connections. It is safe for
// concurrent use, and costs nothing while it has none.
type Client struct {
	endpoint Endpoint
	dial     Dialer
	ctx      context.Context
	stop     context.CancelFunc
	dials    sync.WaitGroup

	mu      sync.Mutex
	conns   []*conn
	pending *attempt // the dial that the next post would share
	serial  bool     // the front speaks HTTP/1.1, so posts cannot share a dial
}

// New returns a Client, which must be closed. It does not connect yet.
func New(e Endpoint, dial Dialer) (*Client, error) {
	u, err := url.Parse(e.URL)
	if err != nil || u.Scheme != "https" || u.Hostname() == "" {
		return nil, fmt.Errorf("gateway URL %q is not of the form https://host/path", e.URL)
	}
	if e.Front == "" {
		e.Front = u.Hostname()
	}
	if e.Addr == "" {
		port := u.Port()
		if port == "" {
			port = "443"
		}
		e.Addr = net.JoinHostPort(e.Front, port)
	}
	c := &Client{endpoint: e, dial: dial}
	c.ctx, c.stop = context.WithCancel(context.Background())
	return c, nil
}

// Post sends body to the gateway and returns its answer. It waits for as long
// as ctx allows. If the gateway is overloaded the error is a *BusyError.
func (c *Client) Post(ctx context.Context, body []byte) ([]byte, error) {
	for retried := false; ; retried = true {
		cn, err := c.reserve(ctx)
		if err != nil {
			return nil, err
		}
		start := time.Now()
		resp, reply, err := c.exchange(ctx, cn, body)
		c.release(cn, start, err == nil)
		if err == nil {
			return interpret(resp, reply)
		}
		// The front may have closed the connection while it was idle.
		if retried || ctx.Err() != nil {
			return nil, fmt.Errorf("posting to the gateway: %w", err)
		}
	}
}

func (c *Client) exchange(ctx context.Context, cn *conn, body []byte) (*http.Response, []byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, c.endpoint.URL, bytes.NewReader(body))
	if err != nil {
		cn.Release()
		return nil, nil, err
	}
	req.Header.Set("Content-Type", "application/octet-stream")
	req.Header.Set("User-Agent", userAgent)
	resp, err := cn.RoundTrip(req)
	if err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(resp.Body, MaxReply+1))
	return resp, reply, err
}

func interpret(resp *http.Response, reply []byte) ([]byte, error) {
	switch code := resp.StatusCode; {
	case code == http.StatusServiceUnavailable || code == http.StatusTooManyRequests:
		return nil, &BusyError{parseHint(resp.Header.Get("Retry-After"))}
	case code != http.StatusOK:
		return nil, fmt.Errorf("the gateway answered %d %s", code, http.StatusText(code))
	case len(reply) > MaxReply:
		return nil, errors.New("the gateway's answer is too long")
	}
	return reply, nil
}

// parseHint reads Retry-After as seconds. Its other form, a date, is of no use
// to a client whose clock may be wrong.
func parseHint(s string) time.Duration {
	seconds, err := strconv.ParseUint(s, 10, 32)
	if err != nil || seconds == 0 {
		return defaultHint
	}
	return min(time.Duration(seconds)*time.Second, MaxHint)
}
