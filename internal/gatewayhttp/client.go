// Package gatewayhttp sends requests to a gateway. Each is one padded HTTPS POST with a
// browser's TLS handshake, so it can pass through the gateway's front: the CDN or
// reverse proxy whose name the censor sees.
//
// It trusts the gateway and its front with the caller's IP address and nothing else.
// Callers must verify whatever comes back, and a request may be delivered twice.
package gatewayhttp

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"example.com/hopscotch/internal/carrier/browser"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/schedule"
)

const (
	maxReply = 2 << 20
	// busyWait is the retry hint for a refusal that gives none.
	busyWait    = 2 * time.Second
	maxBusyWait = 30 * time.Second
)

// BusyAlert is what a gateway sends in place of a handshake when it is overloaded:
// a fatal TLS alert, internal_error.
const BusyAlert = "\x15\x03\x03\x00\x02\x02\x50"

// A Dialer opens a TCP connection, or something that behaves like one.
type Dialer = line.Dialer

// BusyError says that the gateway, or its front, refused the request because of overload.
type BusyError struct {
	RetryAfter time.Duration
	Stated     bool // the refusal gave that time. Otherwise it is a guess
	Doubtful   bool // the refusal is a front's, which may have lost its server, or only lack a connection for a moment: see [Doubt]
	Unproven   bool // it did not come inside TLS, so anyone on the way may have caused it
}

func (e *BusyError) Error() string {
	return fmt.Sprintf("the gateway is busy; retry after %v", e.RetryAfter)
}

// A kind is whom a Client is for.
type kind uint8

const (
	plain     kind = iota // someone who is not censored
	censored              // it may ask public resolvers, and says which ways it tried
	lifeline              // the same person, who does neither
	tunnelled             // the same person, through a portal
	kinds
)

// A Client sends requests to one gateway, reusing its connections. It is safe for
// concurrent use, and runs no goroutine while it has no connection.
type Client struct {
	kind       kind
	dial       Dialer
	experience *Experience
	target     schedule.Target // under that one's lock
	ctx        context.Context
	stop       context.CancelFunc
	dials      singleflight.Group
	passed     atomic.Pointer[time.Time]
	freed      host.Notifier // a request has ended
	doubt      Doubt

	mu     sync.Mutex
	fronts []record.Gateway
	conns  []*conn
	// session ends at the next Reset, and with it the connections and the dial.
	session    context.Context
	endSession context.CancelFunc
	// wanted ends with the session, or at the next Abandon, and with it the dial alone.
	wanted  context.Context
	abandon context.CancelFunc
}

// New returns a Client, which must be closed. It does not connect yet.
func New(g record.Gateway, dial Dialer) *Client { return NewPlain(g, dial, new(Experience)) }

// NewPlain is New for one of several Clients that share a scheduler.
func NewPlain(g record.Gateway, dial Dialer, e *Experience) *Client {
	return newClient(g, dial, e, plain)
}

// NewCensored is NewPlain for someone behind a censor. If all else fails it asks public resolvers.
func NewCensored(g record.Gateway, dial Dialer, e *Experience) *Client {
	return newClient(g, dial, e, censored)
}

// NewLifeline is NewPlain for that person's lifeline.
func NewLifeline(g record.Gateway, dial Dialer, e *Experience) *Client {
	return newClient(g, dial, e, lifeline)
}

// NewTunnelled is NewPlain for a dial that goes through a portal. It hangs up sooner.
func NewTunnelled(g record.Gateway, dial Dialer, e *Experience) *Client {
	return newClient(g, dial, e, tunnelled)
}

func newClient(g record.Gateway, dial Dialer, e *Experience, k kind) *Client {
	c := &Client{kind: k, dial: dial, experience: e}
	if k == censored {
		c.target.Gateway = g.URL
	}
	c.SetFronts([]record.Gateway{g})
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.session, c.endSession = context.WithCancel(c.ctx)
	c.wanted, c.abandon = context.WithCancel(c.session)
	return c
}

// Target is the Client as its scheduler knows it: see [Experience.Locked].
func (c *Client) Target() *schedule.Target { return &c.target }

// SetFronts replaces the fronts, and closes the connections to any others. There must be one.
func (c *Client) SetFronts(fronts []record.Gateway) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if slices.Equal(fronts, c.fronts) {
		return
	}
	var lookups []schedule.Method
	if c.experience.lookup != nil {
		lookups = append(lookups, schedule.ByLookup)
	}
	if c.kind == censored {
		lookups = append(lookups, schedule.ByHTTPS)
	}
	ways := schedule.Ways(fronts, lookups...)
	if c.kind == tunnelled {
		ways = schedule.ThroughTunnel(fronts)
	}
	c.fronts = fronts
	c.experience.Locked(func() { c.target.Ways = ways })
	c.conns = slices.DeleteFunc(c.conns, func(cn *conn) bool {
		if c.lacks(cn.way.Front) {
			go cn.Close()
		}
		return c.lacks(cn.way.Front)
	})
}

// lacks reports whether a front is not one of the gateway's. The lock must be held.
func (c *Client) lacks(front record.Gateway) bool {
	return !slices.ContainsFunc(c.fronts, func(f record.Gateway) bool { return f.AsFront() == front })
}

// SetPassed gives a time that has certainly come, or zero: see [browser.Trusting]. Until it is called the date is believed.
func (c *Client) SetPassed(t time.Time) { c.passed.Store(&t) }

// SetTime is SetPassed for a server, which has the network's time.
func (c *Client) SetTime(t time.Time) {
	c.SetPassed(t)
	c.experience.SetClock(func() time.Time { return t })
}

// SetFreezes is [Experience.SetFreezes].
func (c *Client) SetFreezes(freezes bool) { c.experience.SetFreezes(freezes) }

// NoteStall says that an answer is overdue. If a connection has stopped where a line that freezes
// would stop it, the experience has that for some minutes, or until the connection goes on.
func (c *Client) NoteStall() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, cn := range c.conns {
		if cn.InFlight() > 0 && cn.progress.LooksFrozen() {
			c.experience.noteFrozen(c.kind, cn)
		}
	}
}

// MayFreeze reports whether a request and its reply must keep to a few kilobytes.
func (c *Client) MayFreeze() bool { return c.experience.mayFreeze(c.kind) }

// Close ends all dials and connections, and fails the requests on them.
func (c *Client) Close() { c.stop() }

// Reset gives up all dials and connections, as when they are on a network that the device has left. Requests go on over new ones.
func (c *Client) Reset() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endSession()
	c.session, c.endSession = context.WithCancel(c.ctx)
	c.wanted, c.abandon = context.WithCancel(c.session)
	c.conns = nil
}

// Abandon ends the dial that is under way, unless some caller still waits for it.
func (c *Client) Abandon() {
	c.mu.Lock()
	defer c.mu.Unlock()
	var callers int
	c.experience.Locked(func() { callers = c.target.Callers })
	if callers == 0 {
		c.abandon()
		c.wanted, c.abandon = context.WithCancel(c.session)
	}
}

// Ask sends a request and returns the gateway's reply, which is unverified.
// It waits for as long as the gateway may still be at work, or its answer
// is arriving. If the gateway is overloaded the error is a *BusyError.
func (c *Client) Ask(ctx context.Context, r message.Request) (reply message.Reply, err error) {
	limit := maxReply
	if r.Kind() == message.KindDirectory || r.Kind() == message.KindDraft {
		limit += message.MaxBody
	}
	b, err := c.request(ctx, wire.Marshal(message.Encode(r)), message.MaxDeadline, limit)
	if err == nil {
		err = wire.Unmarshal(b, &reply)
	}
	return reply, err
}

// Post is like Ask, for a request and a reply that stay encoded. Work is the
// longest that the gateway should take over it.
func (c *Client) Post(ctx context.Context, body []byte, work time.Duration) ([]byte, error) {
	return c.request(ctx, body, work, maxReply)
}

func (c *Client) request(ctx context.Context, body []byte, work time.Duration, limit int) ([]byte, error) {
	if c.kind == lifeline { // It parks nothing, and its refusals are weighed across Clients.
		return c.send(ctx, body, work, limit)
	}
	reply, err := Claiming(ctx, body, work, func(body []byte, work time.Duration) ([]byte, error) { return c.send(ctx, body, work, limit) })
	return reply, c.doubt.Weigh(err)
}

func (c *Client) post(ctx context.Context, body []byte, work time.Duration, limit int) ([]byte, error) {
	for retried, resent := false, false; ; {
		cn, err := c.reserve(ctx, false)
		if err != nil {
			return nil, err
		}
		start := time.Now()
		watched, cancel := cn.progress.Watch(ctx, work+line.Patience(cn.rtt))
		resp, reply, err := c.exchange(watched, cn, body, limit, cn.padding)
		givenUp := watched.Err() != nil
		cancel()
		silent := err != nil && cn.progress.Silence(start) > max(stalledAfter, stalledRTTs*cn.rtt)+c.experience.slack()
		if silent {
			cn.silent.Store(new(cn.silence()))
		}
		c.freed.Notify()
		if c.MayFreeze() && cn.isSpent() { // A lifeline would otherwise have a hundred of them open.
			cn.idle.Reset(0)
		} else {
			cn.idle.Reset(c.idleTimeout())
		}
		if err == nil {
			reply, err = interpret(resp, reply)
			switch busy, _ := errors.AsType[*BusyError](err); {
			case err == nil || busy != nil:
				c.noteAnswer(cn, busy, start)
			case isStray(resp) && !resent:
				resent = true
				continue
			case c.shun(cn) && !retried:
				retried = true
				continue
			default:
				c.experience.tell(func(s *schedule.Scheduler, now time.Time) { s.NotPassedOn(&c.target, start, now) })
			}
			return reply, err
		}
		if silent && cn.progress.LooksFrozen() && c.kind == censored {
			c.experience.noteFrozen(c.kind, cn)
		}
		if silent || retried && !givenUp {
			c.shun(cn)
		}
		if retried || givenUp {
			return nil, fmt.Errorf("sending a request to the gateway: %w", err)
		}
		retried = true // That covers a connection that the front closed while it was idle.
	}
}

// isStray reports whether a front may only have used a connection that its server had just closed.
func isStray(resp *http.Response) bool {
	return resp.StatusCode == http.StatusBadGateway || resp.StatusCode == 520 // Cloudflare's
}

// shun puts last a way that shakes hands and then fails. It reports whether the connection has been left, for that or before.
func (c *Client) shun(cn *conn) (left bool) {
	c.experience.tell(func(s *schedule.Scheduler, _ time.Time) {
		cn.left.CompareAndSwap(false, s.Shun(&c.target, cn.way))
	})
	return cn.left.Load()
}

// noteAnswer takes nil for one that was no refusal.
func (c *Client) noteAnswer(cn *conn, busy *BusyError, asked time.Time) {
	c.experience.tell(func(s *schedule.Scheduler, now time.Time) {
		if busy != nil && (busy.Doubtful || cn.way.Front.Pin == record.Hash{}) { // Only a pin proves whose refusal it is.
			cn.left.CompareAndSwap(false, s.FrontIsBusy(&c.target, cn.way, !busy.Doubtful, asked, now))
		} else {
			cn.left.CompareAndSwap(false, s.Answered(&c.target, cn.way, busy != nil, now))
		}
	})
}

func (c *Client) exchange(ctx context.Context, cn *conn, body []byte, limit int, padding Padding) (*http.Response, []byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, cn.target(), bytes.NewReader(padding.pad(body)))
	if err != nil {
		cn.Release()
		return nil, nil, err
	}
	req.Header.Set("Content-Type", "application/octet-stream")
	req.Header.Set("User-Agent", browser.UserAgent)
	req.Header.Set(paddingHeader, filler(padding.requestHead))
	resp, err := cn.RoundTrip(req)
	if err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(http.MaxBytesReader(nil, resp.Body, int64(limit+preambleSize+maxPadding)))
	return resp, reply, err
}

// retryAfter returns the wait that a response asks for, if that is above zero. A date is
// measured against the response's own, since this machine's may be wrong.
func retryAfter(h http.Header) time.Duration {
	until, notDate := http.ParseTime(h.Get("Retry-After"))
	now, undated := http.ParseTime(h.Get("Date"))
	if notDate == nil && undated == nil {
		return until.Sub(now)
	}
	seconds, _ := strconv.ParseUint(h.Get("Retry-After"), 10, 8)
	return time.Duration(seconds) * time.Second
}

// interpret returns the message in a response's body. A gateway's own refusal, or a lifeline's, is a 503 with a wait and no body.
// A front's other errors from 500 up say that its server has failed. It cannot know for how long, so their wait is ignored.
func interpret(resp *http.Response, body []byte) ([]byte, error) {
	reply, padding := Unpad(body)
	switch code, wait := resp.StatusCode, retryAfter(resp.Header); {
	case code == http.StatusServiceUnavailable && wait > 0:
		return nil, &BusyError{RetryAfter: min(wait, maxBusyWait), Stated: true, Doubtful: len(body) > 0}
	case code/100 == 4 && wait > 0:
		return nil, &BusyError{RetryAfter: min(wait, maxBusyWait), Stated: true, Doubtful: true}
	case code == http.StatusServiceUnavailable || code == http.StatusTooManyRequests:
		return nil, &BusyError{RetryAfter: busyWait, Doubtful: true}
	case code != http.StatusOK:
		return nil, fmt.Errorf("the gateway answered %d %s", code, http.StatusText(code))
	case padding == (Padding{}) && wire.Unmarshal(reply, new(message.Reply)) != nil:
		return nil, errors.New("the front answered with a page of its own")
	}
	return reply, nil
}
