package proxy

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"

	"example.com/hopscotch/internal/tunnel"
)

// At most maxIdleOrigins connections to web servers are kept for another request, each for originIdleTimeout.
const maxIdleOrigins, originIdleTimeout = 16, 30 * time.Second

// An originPool makes plain requests of web servers. An http.Transport would write
// what a site sends beyond its answer to the log, and let nobody mend a head before it is parsed.
type originPool struct {
	dial  DialFunc
	large largeHeads

	mu   sync.Mutex
	idle []*siteConn // the oldest first
}

func (p Proxy) newTransport() *originPool { return &originPool{dial: p.dialOrExplain} }

// RoundTrip implements http.RoundTripper.
func (o *originPool) RoundTrip(r *http.Request) (*http.Response, error) {
	target, err := httpguts.PunycodeHostPort(net.JoinHostPort(r.URL.Hostname(), cmp.Or(r.URL.Port(), "80")))
	if err != nil || r.URL.Hostname() == "" {
		return nil, errors.New("the request names no site")
	}
	if site := o.take(func(c *siteConn) bool { return c.target == target }); site != nil {
		answer, err := o.ask(site, r)
		if err == nil || site.answered || !mayRepeat(r) { // Otherwise the site closed the connection just as it was taken.
			return answer, err
		}
	}
	conn, err := o.dial(r.Context(), "tcp", target)
	if err != nil {
		return nil, err
	}
	site := &siteConn{Conn: conn, target: target, in: bufio.NewReader(conn)}
	site.listen()
	return o.ask(site, r)
}

func mayRepeat(r *http.Request) bool {
	return r.Context().Err() == nil && r.Body == nil && slices.Contains([]string{http.MethodGet, http.MethodHead, http.MethodOptions, http.MethodTrace}, r.Method)
}

// ask makes one request. The connection is kept or closed when the answer or the request's context ends.
func (o *originPool) ask(site *siteConn, r *http.Request) (*http.Response, error) {
	if trace := httptrace.ContextClientTrace(r.Context()); trace != nil && trace.GotConn != nil {
		trace.GotConn(httptrace.GotConnInfo{Conn: site})
	}
	stillOpen := context.AfterFunc(r.Context(), func() { site.Close() })
	answer, err := site.exchange(r, sync.OnceValue(func() bool { return o.large.take(r.Context(), r.URL.Hostname()) }), func(reusable bool) {
		if stillOpen() && reusable {
			o.keep(site)
		} else {
			site.Close()
		}
	})
	if err == nil && answer.StatusCode == http.StatusSwitchingProtocols {
		stillOpen() // It is now the caller's.
	}
	return answer, err
}

// keep holds a connection until it is taken, or grows old, or its site sends anything.
func (o *originPool) keep(site *siteConn) {
	idle, stop := context.WithTimeout(context.Background(), originIdleTimeout)
	stirred := site.listen()
	o.mu.Lock()
	site.taken, o.idle = stop, append(o.idle, site)
	o.mu.Unlock()
	o.closeIdle(func(c *siteConn) bool { return len(o.idle) > maxIdleOrigins && c == o.idle[0] })
	go func() {
		select {
		case <-idle.Done():
		case <-stirred:
		case <-tunnel.Moved(site.Conn): // or a new request could wait for a dead portal
		}
		o.closeIdle(func(c *siteConn) bool { return c.stirred == stirred })
	}()
}

// take removes and returns the newest idle connection that matches, or nil. It holds the lock while it asks.
func (o *originPool) take(matches func(*siteConn) bool) *siteConn {
	o.mu.Lock()
	defer o.mu.Unlock()
	for i, site := range slices.Backward(o.idle) {
		if matches(site) {
			o.idle = slices.Delete(o.idle, i, i+1)
			site.taken()
			return site
		}
	}
	return nil
}

func (o *originPool) closeIdle(matches func(*siteConn) bool) {
	for site := o.take(matches); site != nil; site = o.take(matches) {
		site.Close()
	}
}

// CloseIdleConnections is that of an http.Transport.
func (o *originPool) CloseIdleConnections() { o.closeIdle(func(*siteConn) bool { return true }) }
