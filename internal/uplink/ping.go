package uplink

import (
	"math"
	"net"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
)

// An uplink has no heartbeat, which would cost an idle portal most of its work and
// show the volunteer's ISP a rhythm. Either end pings when it has reason to, and
// otherwise seldom, at the pace of the relay's shape. So silence means nothing
// unless an answer is owed.
const (
	// Quiet is how long an answer must be owed before either end doubts the uplink.
	Quiet = 1500 * time.Millisecond
	// abandonAfter is how long it must be owed before the uplink is closed.
	abandonAfter = 30 * time.Second
	// replyWait is, at the usual pace, how long a relay that has sent something
	// waits to hear anything before it pings.
	replyWait = 400 * time.Millisecond
	// usualKeepAlive is the middle of the range of [carrier.Shape.KeepAlive].
	usualKeepAlive = 16 * time.Second

	// MaxLag keeps a relay that stalls on purpose from putting off its decision for long.
	MaxLag = time.Second
)

// Timing is how an uplink tells its owner of its pings.
type Timing struct {
	Lag *Lag // notes their round trips
	// Overdue, if not nil, is nudged when an answer has taken Margin more than the lag.
	Overdue chan struct{}
	Margin  time.Duration
}

// A ping is one that has not been answered yet.
type ping struct {
	owed     time.Duration // since when an answer has been owed, counted from the uplink's start
	answered chan struct{}
}

// Pace scales a usual interval by a factor between 0.5 and about 1.5. The factor follows
// from the relay's shape, and varies a little with each call. Use it for all that recurs
// on an uplink, so that no rhythm is common to all relays.
func (t *Uplink) Pace(usual time.Duration) time.Duration {
	return time.Duration(float64(usual) * float64(t.shape.KeepAlive()) / float64(usualKeepAlive))
}

// Ping asks the other end for a sign of life, unless it has been asked already.
// It returns at once, with a channel that is closed if the answer comes.
func (t *Uplink) Ping() <-chan struct{} { return t.ping(t.conn.age()) }

func (t *Uplink) ping(owed time.Duration) <-chan struct{} {
	fresh := &ping{owed, make(chan struct{})}
	for !t.pending.CompareAndSwap(nil, fresh) {
		if pending := t.pending.Load(); pending != nil {
			return pending.answered
		}
	}
	go t.await(fresh)
	return fresh.answered
}

// await sends a ping until it is answered or the uplink closes.
func (t *Uplink) await(p *ping) {
	alarm := time.AfterFunc(t.timing.Lag.Worst()+t.timing.Margin, func() { host.Wake(t.timing.Overdue) })
	defer alarm.Stop()
	for t.Silence() < abandonAfter {
		if took, err := t.mux.Ping(); err == nil {
			t.timing.Lag.Note(took)
			t.pending.Store(nil)
			close(p.answered)
			return
		}
	}
	t.Close()
}

// Silence returns how long an answer has been owed with nothing arriving, which
// is zero if none is. An uplink that is closed, or nil, has been silent for ever.
func (t *Uplink) Silence() time.Duration {
	if t == nil || t.mux.IsClosed() {
		return math.MaxInt64
	}
	pending := t.pending.Load()
	if pending == nil {
		return 0
	}
	return t.conn.age() - max(pending.owed, t.conn.lastRead())
}

// Deaf reports whether the other end goes on sending, well after it should have answered a ping.
func (t *Uplink) Deaf() bool {
	if t == nil {
		return false
	}
	pending := t.pending.Load()
	return pending != nil && t.conn.lastRead()-pending.owed > Quiet
}

// Heard returns when anything last arrived, or zero if the uplink is nil.
func (t *Uplink) Heard() time.Time {
	if t == nil {
		return time.Time{}
	}
	return t.conn.began.Add(t.conn.lastRead())
}

// keepAlive pings whenever the uplink has been idle for a while, until it closes.
func (t *Uplink) keepAlive() {
	for idle := t.shape.KeepAlive(); ; {
		wait := idle - time.Since(t.Heard())
		if wait < time.Second { // not worth waking again for
			t.Ping()
			idle = t.shape.KeepAlive()
			wait = idle
		}
		if !t.sleep(wait) {
			return
		}
	}
}

// expectReplies pings when a relay has sent something and has heard nothing since.
// So it leaves a silent portal as soon as it has a client or a registration to carry.
func (t *Uplink) expectReplies() {
	for {
		select {
		case <-t.conn.sent:
		case <-t.Done():
			return
		}
		sent := time.Duration(t.conn.lastSent.Load())
		unanswered := func() bool { return t.conn.lastRead() <= sent }
		wait := sent + t.Pace(replyWait) - t.conn.age()
		if unanswered() && t.sleep(wait) && unanswered() {
			t.ping(sent)
		}
	}
}

// sleep reports whether the uplink is still open.
func (t *Uplink) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-t.Done():
		return false
	}
}

// A timedConn notes when it was last used. Any byte is a sign of life, so an
// answer that is stuck behind clients' traffic is not taken for silence.
type timedConn struct {
	net.Conn
	began          time.Time
	read, lastSent atomic.Int64  // since began
	sent           chan struct{} // nudged with lastSent
}

func (c *timedConn) age() time.Duration      { return time.Since(c.began) }
func (c *timedConn) lastRead() time.Duration { return time.Duration(c.read.Load()) }

func (c *timedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.read.Store(int64(c.age()))
	}
	return n, err
}

// Write is given one yamux frame at a time. Only those of streams count as sent,
// or each answer to a ping would call for another ping.
func (c *timedConn) Write(frame []byte) (int, error) {
	ofAStream := len(frame) >= headerSize && frame[1] <= typeWindowUpdate // data, or a window update
	if ofAStream {
		c.lastSent.Store(int64(c.age()))
		host.Wake(c.sent)
	}
	return c.Conn.Write(frame)
}

// A Lag is the worst of a path's last few round trips, up to MaxLag. The zero Lag
// has seen none. It is safe for concurrent use.
type Lag struct{ worst atomic.Int64 }

// Note records a round trip, and lets the earlier ones fade.
func (l *Lag) Note(d time.Duration) {
	l.worst.Store(int64(max(min(d, MaxLag), l.Worst()*7/8)))
}

// Worst returns the lag.
func (l *Lag) Worst() time.Duration { return time.Duration(l.worst.Load()) }
