package front

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"time"

	utls "github.com/refraction-networking/utls"

	"example.com/hopscotch/internal/browser"
	"example.com/hopscotch/internal/line"
)

const (
	dialTimeout = 15 * time.Second // for TCP's handshake, which shows no progress until it is over
	minIdle     = 25 * time.Second // see idleTimeout
	maxIdle     = 45 * time.Second // shorter than a gateway's, a CDN's or a NAT's
	maxConns    = 16
	redialGap   = 250 * time.Millisecond // after a BusyAlert

	// A connection that has brought nothing back for this long, and for so many round
	// trips, when a post on it fails, may be silently blocked. It takes no further posts.
	suspectAfter = 2 * time.Second
	suspectRTTs  = 5
)

// idleTimeout is how long an unused connection is kept. A watcher can time that, so it varies.
func idleTimeout() time.Duration { return minIdle + rand.N(maxIdle-minIdle) }

// A conn is one connection to the front. Client.mu guards its fields.
type conn struct {
	*http.ClientConn
	rtt      time.Duration // as its handshakes found it; never changes
	padding  Padding       // never changes
	posts    int
	answered time.Time
	retired  bool
	idle     *time.Timer
}

// An attempt is a dial, which outlives the post that started it.
type attempt struct {
	done chan struct{}
	err  error
}

// Connect returns once a post would not have to wait for a handshake. A dial that
// it begins goes on even if ctx ends.
func (c *Client) Connect(ctx context.Context) error {
	cn, err := c.reserve(ctx)
	if err == nil {
		cn.Release()
		c.release(cn, time.Now(), false)
	}
	return err
}

// Close closes all connections and fails the posts on them.
func (c *Client) Close() {
	c.mu.Lock()
	c.stop()
	c.mu.Unlock()
	c.dials.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.conns) > 0 {
		c.drop(c.conns[0])
	}
}

// reserve returns a connection with room held for one post.
func (c *Client) reserve(ctx context.Context) (*conn, error) {
	for {
		cn, a, err := c.tryReserve()
		if a == nil {
			return cn, err
		}
		select {
		case <-a.done:
			if a.err != nil {
				return nil, fmt.Errorf("connecting to the gateway: %w", a.err)
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (c *Client) tryReserve() (*conn, *attempt, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return nil, nil, net.ErrClosed
	}
	for _, cn := range slices.Clone(c.conns) {
		if cn.Err() != nil {
			c.drop(cn)
		} else if !cn.retired && cn.Reserve() == nil {
			cn.posts++
			return cn, nil, nil
		}
	}
	if len(c.conns) >= maxConns || time.Since(c.refusedAt) < redialGap {
		return nil, nil, &BusyError{defaultHint}
	}
	if c.pending == nil || c.serial {
		c.startDial()
	}
	return nil, c.pending, nil
}

func (c *Client) release(cn *conn, started time.Time, answered bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	cn.posts--
	if answered {
		cn.answered = time.Now()
	} else if cn.silentSince(started) {
		cn.retired = true
	}
	if cn.posts > 0 {
		return
	}
	if cn.retired || !slices.Contains(c.conns, cn) {
		c.drop(cn)
	} else {
		cn.idle.Reset(idleTimeout())
	}
}

// silentSince reports whether cn has brought nothing back since a post began on it,
// for long enough that it may be blocked.
func (cn *conn) silentSince(started time.Time) bool {
	return cn.answered.Before(started) && time.Since(started) > max(suspectAfter, suspectRTTs*cn.rtt)
}

func (c *Client) drop(cn *conn) {
	c.conns = slices.DeleteFunc(c.conns, func(other *conn) bool { return other == cn })
	cn.idle.Stop()
	cn.Close()
}

func (c *Client) startDial() {
	a := &attempt{done: make(chan struct{})}
	c.pending = a
	c.dials.Go(func() {
		defer close(a.done)
		cn, serial, err := c.connect()
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.pending == a {
			c.pending = nil
		}
		a.err = err
		if err == nil {
			c.serial = serial
			c.adopt(cn)
		} else if isBusyAlert(err) {
			c.refusedAt, a.err = time.Now(), &BusyError{defaultHint}
		}
	})
}

// isBusyAlert goes by the text, since package utls does not export its alerts.
func isBusyAlert(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "remote error" && op.Err.Error() == "tls: internal error"
}

func (c *Client) adopt(cn *conn) {
	c.conns = append(c.conns, cn)
	cn.idle = time.AfterFunc(idleTimeout(), func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if cn.posts == 0 {
			c.drop(cn)
		}
	})
}

// connect opens a connection and speaks whichever HTTP the front chose: a
// browser's handshake offers both, so both must work.
func (c *Client) connect() (cn *conn, serial bool, err error) {
	began := time.Now()
	dialing, cancel := context.WithTimeout(c.ctx, dialTimeout)
	defer cancel()
	raw, err := c.dial(dialing, c.gateway.DialAddr())
	if err != nil {
		return nil, false, err
	}
	c.progress.Note()
	raw = line.Cork(c.progress.Conn(raw))
	patience := max(dialTimeout, line.Patience(time.Since(began)))
	ctx, cancel := c.progress.Watch(c.ctx, func() time.Duration { return patience })
	defer cancel()
	secure, err := browser.Handshake(ctx, raw, c.tlsConfig(), browser.Fetch)
	if err != nil {
		raw.Close()
		return nil, false, err
	}
	serial = secure.ConnectionState().NegotiatedProtocol != "h2"

	// net/http takes the connection for a plain one, as TLS is already done.
	t := &http.Transport{
		DialContext:            func(context.Context, string, string) (net.Conn, error) { return secure, nil },
		Protocols:              new(http.Protocols),
		DisableCompression:     true,
		MaxResponseHeaderBytes: 16 << 10,
	}
	t.Protocols.SetHTTP1(serial)
	t.Protocols.SetUnencryptedHTTP2(!serial)
	cc, err := t.NewClientConn(ctx, "http", c.gateway.DialAddr())
	if err != nil {
		raw.Close()
		return nil, false, err
	}
	return &conn{ClientConn: cc, rtt: time.Since(began) / 2, padding: newPadding()}, serial, nil
}

var errWrongKey = errors.New("the server does not hold the key that the network lists for it")

func (c *Client) tlsConfig() *utls.Config {
	cfg := &utls.Config{ServerName: c.gateway.ServerName()}
	if c.gateway.Pin != [32]byte{} {
		cfg.InsecureSkipVerify = true
		cfg.VerifyConnection = func(s utls.ConnectionState) error {
			if len(s.PeerCertificates) == 0 || sha256.Sum256(s.PeerCertificates[0].RawSubjectPublicKeyInfo) != c.gateway.Pin {
				return errWrongKey
			}
			return nil
		}
	}
	return cfg
}
