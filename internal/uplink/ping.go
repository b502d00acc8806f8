package uplink

import (
	"context"
	"math"
	"net"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
)

// An uplink has no regular heartbeat, which would be most of an idle portal's work, and
// which the volunteer's ISP could recognise. Either end pings when it has a reason to, and
// otherwise every 8 to 25 s. So silence is a bad sign only while an answer is owed.
const (
	// Quiet is how long an answer must be owed before either end suspects that the uplink has failed.
	Quiet = 1500 * time.Millisecond
	// abandonAfter is how long it must be owed before the uplink is closed.
	abandonAfter = 30 * time.Second
	// replyWait is, at the usual pace, how long a relay that has sent something
	// waits to hear anything before it pings.
	replyWait = 400 * time.Millisecond
	// lull is how long a relay may have been silent before whatever its portal sends it carries a ping.
	lull = 200 * time.Millisecond
	// usualKeepAlive is the middle of the range of [carrier.Shape.KeepAlive].
	usualKeepAlive = 16 * time.Second
)

// A ping is one that has not been answered yet.
type ping struct {
	owed     time.Duration // since when an answer has been owed, counted from the uplink's start
	answered chan struct{}
}

// Pace scales a usual interval by a factor between 0.5 and about 1.5. The factor follows
// from the relay's shape, and varies a little with each call. Use it for all that recurs
// on an uplink, so that no period is common to all relays.
func (u *Uplink) Pace(usual time.Duration) time.Duration {
	return time.Duration(float64(usual) * float64(u.shape.KeepAlive()) / float64(usualKeepAlive))
}

// Ping asks the other end for a sign of life, unless it has been asked already.
// It returns at once, with a channel that is closed if the answer comes.
func (u *Uplink) Ping() <-chan struct{} { return u.ping(u.conn.age()) }

func (u *Uplink) ping(owed time.Duration) <-chan struct{} {
	fresh := &ping{owed, make(chan struct{})}
	for !u.pending.CompareAndSwap(nil, fresh) {
		if pending := u.pending.Load(); pending != nil {
			return pending.answered
		}
	}
	go u.await(fresh, u.mux.Ping())
	return fresh.answered
}

// await waits until a ping is answered or the uplink closes.
func (u *Uplink) await(p *ping, answered <-chan struct{}) {
	for silence := u.Silence(); silence < abandonAfter; silence = u.Silence() {
		select {
		case <-answered:
			u.pending.Store(nil)
			close(p.answered)
			return
		case <-time.After(abandonAfter - silence):
		case <-u.Done():
		}
	}
	u.Close()
}

// AwaitSign pings, and reports whether anything then arrives before the uplink closes or ctx ends.
func (u *Uplink) AwaitSign(ctx context.Context) bool {
	arrived := u.conn.arrived.Next()
	u.conn.awaited.Store(true)
	select {
	case <-arrived:
		return true
	case <-u.Ping():
		return true
	case <-u.Done():
	case <-ctx.Done():
	}
	return false
}

// Open reports whether u is neither nil nor closed.
func (u *Uplink) Open() bool { return u != nil && !u.closing.Load() }

// Silence returns how long an answer has been owed with nothing arriving, which
// is zero if none is. An uplink that is closed, or nil, has been silent for ever.
func (u *Uplink) Silence() time.Duration {
	if !u.Open() {
		return math.MaxInt64
	}
	pending := u.pending.Load()
	if pending == nil {
		return 0
	}
	return u.conn.age() - max(pending.owed, u.conn.lastRead())
}

// IsOwed reports whether a ping has yet to be answered.
func (u *Uplink) IsOwed() bool { return u.pending.Load() != nil }

// Heard returns when anything last arrived, or zero if the uplink is nil.
func (u *Uplink) Heard() time.Time {
	if u == nil {
		return time.Time{}
	}
	return u.conn.began.Add(u.conn.lastRead())
}

// CloseWatch is the longest that WatchClosely leaves an uplink idle.
const CloseWatch = 2500 * time.Millisecond

// WatchClosely pings after 0.8 to 2.5 s of idleness, until the uplink closes. A relay behind NAT does so. Nobody can
// reach it once its router has forgotten the uplink, so its portal cannot take it for dead until it would have noticed.
func (u *Uplink) WatchClosely() { u.keepAlive(usualKeepAlive / 10) }

// keepAlive pings whenever the uplink has been idle for a while, until it closes.
func (u *Uplink) keepAlive(usual time.Duration) {
	for idle := u.Pace(usual); ; {
		wait := idle - time.Since(u.Heard())
		if wait < usual/16 { // not worth waking again for
			u.Ping()
			idle = u.Pace(usual)
			wait = idle
		}
		if !u.sleep(wait) {
			return
		}
	}
}

// PingWithTraffic has a ping go with whatever is sent after a lull, so that the first bytes which the other end
// leaves unanswered date its silence. That takes no packet of its own, and nothing on an idle uplink.
func (u *Uplink) PingWithTraffic() { u.pingsWithTraffic.Store(true) }

func (u *Uplink) pingIsDue() bool {
	return u.pingsWithTraffic.Load() && !u.IsOwed() && u.conn.age()-u.conn.lastRead() >= lull
}

// pingWhenUnanswered pings when a relay has sent something and has heard nothing since.
// So it notices a silent portal as soon as it has a client or a registration to carry.
func (u *Uplink) pingWhenUnanswered() {
	for {
		select {
		case <-u.conn.sent:
		case <-u.Done():
			return
		}
		sent := time.Duration(u.conn.lastSent.Load())
		unanswered := func() bool { return u.conn.lastRead() <= sent }
		wait := sent + u.Pace(replyWait) - u.conn.age()
		if unanswered() && u.sleep(wait) && unanswered() {
			u.ping(sent)
		}
	}
}

// sleep reports whether the uplink is still open.
func (u *Uplink) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-u.Done():
		return false
	}
}

// A timedConn notes when it was last used. Any byte is a sign of life, so an
// answer that is stuck behind clients' traffic is not taken for silence.
type timedConn struct {
	net.Conn
	began          time.Time
	read, lastSent atomic.Int64  // since began
	sent           chan struct{} // signalled with lastSent
	awaited        atomic.Bool   // spares most reads the notifier's lock
	arrived        host.Notifier
}

func (c *timedConn) age() time.Duration      { return time.Since(c.began) }
func (c *timedConn) lastRead() time.Duration { return time.Duration(c.read.Load()) }

func (c *timedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.read.Store(int64(c.age()))
		if c.awaited.Load() && c.awaited.Swap(false) {
			c.arrived.Notify()
		}
	}
	return n, err
}

func (c *timedConn) noteSent() {
	c.lastSent.Store(int64(c.age()))
	host.Wake(c.sent)
}
