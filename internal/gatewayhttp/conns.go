package gatewayhttp

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	utls "github.com/refraction-networking/utls"

	"example.com/hopscotch/internal/carrier/browser"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/schedule"
)

const (
	dialTimeout = 15 * time.Second // for TCP's handshake, which shows no progress until it is over
	minIdle     = 25 * time.Second // see idleTimeout
	maxIdle     = 45 * time.Second // shorter than a gateway's, a CDN's or a NAT's
	// A stream through a tunnel holds one of a portal's sockets, so it is kept only between the requests of one task.
	minTunnelledIdle, maxTunnelledIdle = timing.AskEvery + time.Second, timing.AskEvery + 4*time.Second

	maxConns = 16 // more than one are needed only if the front speaks HTTP/1.1

	// A connection that has brought nothing back for this long, and for so many round
	// trips, when a request on it fails, may be silently blocked. It takes no further requests until it has.
	stalledAfter = 2 * time.Second
	stalledRTTs  = 5

	// On a line that freezes, a connection takes one request at a time, and none once it has carried so many bytes.
	spentAfter = 9_000
)

// idleTimeout is how long an unused connection is kept. It is random, so that an observer cannot use it as a fingerprint.
func (c *Client) idleTimeout() time.Duration {
	if c.kind == tunnelled {
		return minTunnelledIdle + rand.N(maxTunnelledIdle-minTunnelledIdle)
	}
	return minIdle + rand.N(maxIdle-minIdle)
}

// A conn is one connection to the front.
type conn struct {
	*http.ClientConn
	way      schedule.Way
	rtt      time.Duration // estimated from its handshakes
	padding  Padding
	progress line.Progress
	idle     *time.Timer // closes it, unless a request is under way
	left     atomic.Bool // for another way
	silent   atomic.Pointer[silence]
	used     atomic.Bool
	tried    atomic.Pointer[url.Values]
}

// A silence is held against a connection only for as long as it lasts.
type silence struct {
	of       *conn
	received int64 // when it was noted
}

func (cn *conn) silence() silence {
	received, _ := cn.progress.Bytes()
	return silence{cn, received}
}

func (s *silence) lasts() bool { return s != nil && s.of != nil && s.of.silence() == *s }

// isSpent reports whether a line that freezes might stop it during another request.
func (cn *conn) isSpent() bool {
	received, sent := cn.progress.Bytes()
	return cn.used.Load() && received+sent > spentAfter
}

// Connect returns once a request would not have to wait for a handshake. A dial that
// it begins goes on even if ctx ends, until [Client.Abandon].
func (c *Client) Connect(ctx context.Context) error { return c.connectAs(ctx, false) }

// ConnectWide is Connect for a gateway beyond the usual few. It waits for room in the scheduler's budget, and leaves no dial running.
func (c *Client) ConnectWide(ctx context.Context) error { return c.connectAs(ctx, true) }

func (c *Client) connectAs(ctx context.Context, wide bool) error {
	cn, err := c.reserve(ctx, wide)
	if err == nil {
		cn.Release()
	}
	return err
}

// reserve returns a connection with room held for one request. Callers that find none share a dial.
func (c *Client) reserve(ctx context.Context, wide bool) (*conn, error) {
	for waits := false; c.ctx.Err() == nil; waits = true {
		freed, freezes := c.freed.Next(), c.MayFreeze()
		if !freezes { // Otherwise the next answer may disprove that, and a busy front is slowest at handshakes.
			freed = nil
		}
		c.mu.Lock()
		cn, busy := c.takeConn(freezes)
		if cn != nil {
			c.mu.Unlock()
			return cn, nil
		}
		if busy >= maxConns {
			c.mu.Unlock()
			return nil, &BusyError{RetryAfter: busyWait, Unproven: true}
		}
		if !waits {
			defer c.await(wide)()
		}
		session, wanted := c.session, c.wanted
		dialed := c.dials.DoChan("", func() (any, error) { return nil, c.addConn(session, wanted) })
		c.mu.Unlock()
		select {
		case result := <-dialed:
			if result.Err != nil {
				return nil, fmt.Errorf("connecting to the gateway: %w", result.Err)
			}
		case <-freed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, net.ErrClosed
}

// takeConn reserves a connection. If there is none it returns how many are only busy. The lock must be held.
func (c *Client) takeConn(freezes bool) (_ *conn, busy int) {
	c.conns = slices.DeleteFunc(c.conns, func(cn *conn) bool { return cn.Err() != nil || cn.left.Load() })
	for _, cn := range c.conns {
		switch {
		case cn.silent.Load().lasts(), freezes && cn.isSpent():
		case freezes && cn.InFlight() > 0, cn.Reserve() != nil:
			busy++
		default:
			cn.used.Store(true)
			return cn, 0
		}
	}
	return nil, busy
}

func (c *Client) addConn(session, wanted context.Context) error {
	cn, fault, err := c.connect(wanted)
	c.mu.Lock()
	defer c.mu.Unlock()
	if wanted.Err() != nil || err == errDropped || err == nil && c.lacks(cn.way.Front) { // That is no fault of the gateway's, so the callers dial again.
		if err == nil {
			go cn.Close()
		}
		return nil
	} else if fault == schedule.Overloaded {
		return &BusyError{RetryAfter: busyWait, Unproven: true}
	} else if err != nil {
		return err
	}
	forget := context.AfterFunc(session, func() { cn.Close() })
	cn.idle = time.AfterFunc(c.idleTimeout(), func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if cn.Err() == nil && cn.InFlight() > 0 {
			cn.idle.Reset(c.idleTimeout())
			return
		}
		forget()
		cn.Close()
	})
	c.conns = append(c.conns, cn)
	return nil
}

// isBusyAlert matches the error's text, since package utls does not export its alerts.
func isBusyAlert(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "remote error" && op.Err.Error() == "tls: internal error"
}

// open completes a connection, and speaks whichever HTTP the front chose: a
// browser's handshake offers both, so both must work. It calls reached after TCP's handshake.
func (c *Client) open(session context.Context, cn *conn, reached func(at netip.Addr)) error {
	began, addr := time.Now(), cn.way.Front.DialAddr()
	if _, port, _ := net.SplitHostPort(addr); cn.way.Addr.IsValid() {
		addr = net.JoinHostPort(cn.way.Addr.String(), port)
	}
	dialing, cancel := context.WithTimeout(session, dialTimeout)
	defer cancel()
	raw, err := c.dial(dialing, addr)
	if err != nil {
		return err
	}
	far, _ := raw.RemoteAddr().(*net.TCPAddr)
	reached(far.AddrPort().Addr().Unmap())
	raw = line.Cork(cn.progress.Conn(raw))
	patience := max(dialTimeout, line.Patience(time.Since(began)))
	ctx, cancel := cn.progress.Watch(session, patience)
	defer cancel()
	secure, err := browser.Handshake(ctx, raw, c.tlsConfig(cn.way.Front), browser.Fetch)
	if err != nil {
		raw.Close()
		return cmp.Or(context.Cause(ctx), err)
	}
	http2 := secure.ConnectionState().NegotiatedProtocol == "h2"

	// net/http takes the connection for a plain one, as TLS is already done.
	t := &http.Transport{
		DialContext:            func(context.Context, string, string) (net.Conn, error) { return secure, nil },
		Protocols:              new(http.Protocols),
		DisableCompression:     true,
		MaxResponseHeaderBytes: 16 << 10,
	}
	t.Protocols.SetHTTP1(!http2)
	t.Protocols.SetUnencryptedHTTP2(http2)
	if cn.ClientConn, err = t.NewClientConn(ctx, "http", cn.way.Front.DialAddr()); err != nil {
		raw.Close()
		return err
	}
	cn.rtt = time.Since(began) / 2
	return nil
}

var errWrongKey = errors.New("the server does not hold the key that the network lists for it")

func (c *Client) tlsConfig(front record.Gateway) *utls.Config {
	if front.Pin == [32]byte{} {
		return browser.Trusting(front.ServerName(), nil, *cmp.Or(c.passed.Load(), new(time.Now())), c.experience.now())
	}
	return &utls.Config{ServerName: front.ServerName(), InsecureSkipVerify: true, VerifyConnection: func(s utls.ConnectionState) error {
		if len(s.PeerCertificates) == 0 || sha256.Sum256(s.PeerCertificates[0].RawSubjectPublicKeyInfo) != front.Pin {
			return errWrongKey
		}
		return nil
	}}
}
