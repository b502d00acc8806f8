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
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	utls "github.com/refraction-networking/utls"

	"example.com/hopscotch/internal/carrier/browser"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
)

const (
	dialTimeout = 15 * time.Second // for TCP's handshake, which shows no progress until it is over
	minIdle     = 25 * time.Second // see idleTimeout
	maxIdle     = 45 * time.Second // shorter than a gateway's, a CDN's or a NAT's
	// A stream through a tunnel holds one of a portal's sockets, so it is kept only between the requests of one task.
	minTunnelledIdle, maxTunnelledIdle = timing.AskEvery + time.Second, timing.AskEvery + 4*time.Second

	maxConns = 16 // more than one are needed only if the front speaks HTTP/1.1

	// A connection that has brought nothing back for this long, and for so many round
	// trips, when a request on it fails, may be silently blocked. It takes no further requests.
	stalledAfter = 2 * time.Second
	stalledRTTs  = 5

	// On a line that freezes, a connection takes one request at a time, and none once it has carried so many bytes.
	spentAfter = 9_000
)

// idleTimeout is how long an unused connection is kept. It is random, so that an observer cannot use it as a fingerprint.
func (c *Client) idleTimeout() time.Duration { return c.minIdle + rand.N(c.maxIdle-c.minIdle) }

// A conn is one connection to the front.
type conn struct {
	*http.ClientConn
	way      Way
	rtt      time.Duration // estimated from its handshakes
	padding  Padding
	progress line.Progress
	idle     *time.Timer // closes it, unless a request is under way
	stalled  atomic.Bool
	used     atomic.Bool
	tried    atomic.Pointer[url.Values]
}

// isSpent reports whether a line that freezes might stop it during another request.
func (cn *conn) isSpent() bool {
	received, sent := cn.progress.Bytes()
	return cn.used.Load() && received+sent > spentAfter
}

// A Dial is the state of a connection attempt. It outlives the request that began it.
type Dial struct {
	Began   time.Time
	Reached time.Time // when TCP's handshake ended; zero if it has not
}

// Dialing returns the dial that is under way, or the zero Dial.
func (c *Client) Dialing() Dial { return *c.dialing.Load() }

// Connect returns once a request would not have to wait for a handshake. A dial that
// it begins goes on even if ctx ends, until [Client.Abandon].
func (c *Client) Connect(ctx context.Context) error {
	cn, err := c.reserve(ctx)
	if err == nil {
		cn.Release()
	}
	return err
}

// reserve returns a connection with room held for one request. Callers that find none share a dial.
func (c *Client) reserve(ctx context.Context) (*conn, error) {
	c.waiting.Add(1)
	defer c.waiting.Add(-1)
	for c.ctx.Err() == nil {
		freezes := c.experience.MayFreeze()
		c.mu.Lock()
		c.conns = slices.DeleteFunc(c.conns, func(cn *conn) bool {
			return cn.Err() != nil || cn.stalled.Load() || freezes && cn.isSpent()
		})
		for _, cn := range c.conns {
			if unfit := freezes && (cn.InFlight() > 0 || cn.isSpent()); !unfit && cn.Reserve() == nil {
				cn.used.Store(true)
				c.mu.Unlock()
				return cn, nil
			}
		}
		if len(c.conns) >= maxConns {
			c.mu.Unlock()
			return nil, &BusyError{RetryAfter: busyWait, Unproven: true}
		}
		session, wanted := c.session, c.wanted
		dialed := c.dials.DoChan("", func() (any, error) { return nil, c.addConn(session, wanted) })
		c.mu.Unlock()
		select {
		case result := <-dialed:
			if result.Err != nil {
				return nil, fmt.Errorf("connecting to the gateway: %w", result.Err)
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, net.ErrClosed
}

func (c *Client) addConn(session, wanted context.Context) error {
	cn, err := c.connect(wanted)
	c.mu.Lock()
	defer c.mu.Unlock()
	if wanted.Err() != nil || err == nil && c.lacks(cn.way.Front) { // That is no fault of the gateway's, so the callers dial again.
		if err == nil {
			go cn.Close()
		}
		return nil
	} else if isBusyAlert(err) {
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

// open completes a trial's connection, and speaks whichever HTTP the front chose: a
// browser's handshake offers both, so both must work. It calls reached after TCP's handshake.
func (c *Client) open(session context.Context, trial *trial, reached func()) error {
	cn, began := trial.conn, trial.began
	dialing, cancel := context.WithTimeout(session, dialTimeout)
	defer cancel()
	raw, err := c.reach(dialing, cn.way)
	if err != nil {
		return err
	}
	trial.reached.Store(new(time.Now()))
	reached()
	raw = line.Cork(cn.progress.Conn(raw))
	patience := max(dialTimeout, line.Patience(time.Since(began)))
	ctx, cancel := cn.progress.Watch(session, patience)
	defer cancel()
	secure, err := browser.Handshake(ctx, raw, c.tlsConfig(cn.way.Front), browser.Fetch)
	if err != nil {
		raw.Close()
		return err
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
		return browser.Trusting(front.ServerName(), nil, *cmp.Or(c.passed.Load(), new(time.Now())))
	}
	return &utls.Config{ServerName: front.ServerName(), InsecureSkipVerify: true, VerifyConnection: func(s utls.ConnectionState) error {
		if len(s.PeerCertificates) == 0 || sha256.Sum256(s.PeerCertificates[0].RawSubjectPublicKeyInfo) != front.Pin {
			return errWrongKey
		}
		return nil
	}}
}
