package tunnel

import (
	"context"
	"io"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
)

// An attachment is the time that a resumable stream spends on one connection. It
// moves frames both ways, and notices silence. Apart from run, send and receive, its
// methods are called with the stream's lock held.
type attachment struct {
	conn   io.ReadWriter
	closer io.Closer // ends conn at once
	rhythm rhythm
	// These are set only at a client, which is the end that pings.
	hello     []byte        // goes before the first frame
	lateAfter time.Duration // how long an answer may take
	changed   chan struct{} // rings when its Status changes; may be nil

	stream   *resumable
	alive    context.Context // ends once the connection is lost
	end      context.CancelFunc
	wake     sync.Cond // for send
	before   uint64    // what earlier connections had delivered
	next     uint64    // the offset of the next byte to send
	sent     uint64    // bytes sent on this connection
	told     uint64    // the last consumed offset that was sent
	answered bool      // a frame has arrived
	late     bool
	leeway   time.Duration // added to lateAfter for false alarms
	ackNow   bool
	pingNow  bool

	// Each of these times is zero while there is no such deadline.
	ackAt, pingAt, lateAt, giveUpAt time.Time
	quiet                           time.Duration // the silence that calls for a ping
	timer                           *time.Timer
	due                             time.Time // when timer fires
}

func (a *attachment) atClient() bool { return a.lateAfter > 0 }
func (a *attachment) lost() bool     { return a.alive.Err() != nil }

func (a *attachment) start(r *resumable, offset uint64) {
	a.stream, a.wake.L, a.next, a.before = r, &r.mu, offset, r.delivered()
	a.alive, a.end = context.WithCancel(context.Background())
	// The last acknowledgements may have gone down with the last connection.
	a.pingNow = a.atClient() && r.turn > 0
	a.quiet = jitter(a.rhythm.firstPing)
	a.due, a.timer = time.Now().Add(portalPatience), time.AfterFunc(portalPatience, a.tick)
	a.restartSilence()
}

// run returns once the connection is lost and closed.
func (a *attachment) run() {
	var both sync.WaitGroup
	for _, direction := range []func(){a.send, a.receive} {
		both.Go(func() {
			direction()
			a.stream.mu.Lock()
			defer a.stream.mu.Unlock()
			a.lose()
		})
	}
	<-a.alive.Done()
	a.closer.Close()
	both.Wait()
}

func (a *attachment) lose() {
	if a.lost() {
		return
	}
	a.end()
	a.timer.Stop()
	a.wake.Signal()
	a.stream.orphan(a)
	host.Wake(a.changed)
}

func (a *attachment) sayFarewell() {
	a.setDeadline(&a.giveUpAt, farewell)
	a.wake.Signal()
}

func (a *attachment) send() {
	if _, err := a.conn.Write(a.hello); err != nil {
		return
	}
	for {
		buf, h, ok := a.awaitFrame()
		if !ok {
			return
		}
		_, err := a.conn.Write(buf[:frameHeaderSize+h.length])
		chunks.Put(buf)
		if err != nil || h.kind == frameClose || h.kind == frameFull {
			return
		}
	}
}

// hasData reports whether there are bytes to send now. A client that resumes cannot
// know what the portal already has until that answers, so it sends little till then.
func (a *attachment) hasData() bool {
	mayBeRepeating := a.atClient() && a.stream.turn > 0 && !a.answered
	return a.next < a.stream.out.end && !(mayBeRepeating && a.sent >= maxRepeated)
}

// awaitFrame takes the lock, waits until there is something to say, and encodes it.
func (a *attachment) awaitFrame() (*chunk, frameHeader, bool) {
	r := a.stream
	r.mu.Lock()
	defer r.mu.Unlock()
	for !a.lost() && r.err == nil && !a.hasData() && !a.ackNow && !a.pingNow {
		a.wake.Wait()
	}
	if a.lost() {
		return nil, frameHeader{}, false
	}
	buf := chunks.Get().(*chunk)
	if r.err == ErrPortalFull { // what is still unsent may be the very reason
		h := frameHeader{kind: frameFull}
		h.put(buf[:])
		return buf, h, true
	}
	room := buf[frameHeaderSize:][:nextPiece(a.sent)]
	h := frameHeader{consumed: r.in.start, offset: a.next, length: r.out.peek(room, a.next)}
	a.next, a.sent = a.next+uint64(h.length), a.sent+uint64(h.length)
	r.sent = max(r.sent, a.next)
	switch {
	case r.err != nil && a.next == r.out.end:
		h.kind = frameClose
	case a.pingNow:
		h.kind = framePing
	}
	h.put(buf[:])
	if h.length > 0 {
		a.quiet = jitter(a.rhythm.firstPing)
	}
	if h.length > 0 || a.pingNow {
		a.awaitAnswer()
	}
	a.told, a.ackNow, a.pingNow, a.ackAt = h.consumed, false, false, time.Time{}
	return buf, h, true
}

func (a *attachment) receive() {
	var header [frameHeaderSize]byte
	for {
		if _, err := io.ReadFull(a.conn, header[:]); err != nil {
			return
		}
		h, ok := parseFrameHeader(&header)
		if !ok {
			return
		}
		buf := chunks.Get().(*chunk)
		_, err := io.ReadFull(a.conn, buf[:h.length])
		if h.kind > frameFull { // A kind from a later revision counts as an empty frame of data.
			h.kind, h.length = frameData, 0
		}
		ok = err == nil && a.deliver(h, buf[:h.length])
		chunks.Put(buf)
		if !ok {
			return
		}
	}
}

// deliver takes the lock and acts on a frame. It never waits, since the window
// guarantees room, so acknowledgements and pings pass a reader that has stalled.
func (a *attachment) deliver(h frameHeader, payload []byte) bool {
	r := a.stream
	r.mu.Lock()
	defer r.mu.Unlock()
	if a.lost() || r.err != nil {
		return !a.lost() // An ended stream reads on, so that its farewell can leave.
	}
	end := h.offset + uint64(len(payload))
	if h.consumed > r.sent || h.offset > r.in.end || end > r.in.start+window {
		r.fail(errProtocol)
		return false
	}
	r.out.discard(h.consumed)
	r.writable.Broadcast()
	a.next = max(a.next, h.consumed)
	if end > r.in.end {
		r.in.push(payload[r.in.end-h.offset:]) // the rest came on an earlier connection
		r.readable.Broadcast()
	}
	if len(payload) > 0 {
		a.quiet = jitter(a.rhythm.firstPing)
		a.oweAck()
	}
	if a.late {
		a.leeway = min(a.leeway+a.lateAfter, maxFalseAlarms*a.lateAfter)
	} else if !a.lateAt.IsZero() {
		a.leeway -= a.leeway / 4
	}
	if !a.answered || a.late {
		a.answered, a.late = true, false
		a.wake.Signal()
		host.Wake(a.changed)
	}
	a.restartSilence()
	switch h.kind {
	case framePing:
		a.ackNow = true
		a.wake.Signal()
	case frameClose:
		r.fail(errPeerClosed)
	case frameFull:
		r.fail(ErrPortalFull)
	}
	return r.err == nil
}

// restartSilence sets what happens if nothing arrives from now on.
func (a *attachment) restartSilence() {
	if a.atClient() {
		a.lateAt, a.giveUpAt = time.Time{}, time.Time{}
		a.setDeadline(&a.pingAt, a.quiet)
	} else {
		a.setDeadline(&a.giveUpAt, portalPatience)
	}
}

// awaitAnswer starts a client's wait for an answer, unless one is running. At a portal it
// does nothing, since giveUpAt is always set there.
func (a *attachment) awaitAnswer() {
	if a.giveUpAt.IsZero() {
		a.pingAt = time.Time{}
		a.setDeadline(&a.lateAt, a.lateAfter+a.leeway)
		a.setDeadline(&a.giveUpAt, clientPatience)
	}
}

func (a *attachment) oweAck() {
	switch {
	case a.stream.in.start-a.told >= window/8:
		a.ackNow = true
		a.wake.Signal()
	case a.ackAt.IsZero():
		a.setDeadline(&a.ackAt, jitter(a.rhythm.ack))
	}
}

func (a *attachment) setDeadline(deadline *time.Time, after time.Duration) {
	*deadline = time.Now().Add(after)
	a.tickBy(*deadline)
}

// tickBy makes sure that tick runs no later than t.
func (a *attachment) tickBy(t time.Time) {
	if !t.IsZero() && t.Before(a.due) && !a.lost() {
		a.due = t
		a.timer.Reset(time.Until(t))
	}
}

// tick takes the lock and acts on whichever deadlines have passed.
func (a *attachment) tick() {
	a.stream.mu.Lock()
	defer a.stream.mu.Unlock()
	now := time.Now()
	passed := func(deadline time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }
	if passed(a.ackAt) {
		a.ackNow, a.ackAt = true, time.Time{}
	}
	if passed(a.pingAt) {
		a.pingNow, a.pingAt = true, time.Time{}
		a.quiet = jitter(min(4*a.quiet, a.rhythm.idlePing))
		a.awaitAnswer() // even if send is stuck in a write
	}
	if passed(a.lateAt) {
		a.late, a.lateAt = true, time.Time{}
		host.Wake(a.changed)
	}
	if passed(a.giveUpAt) {
		a.lose()
	}
	a.wake.Signal()
	a.due = now.Add(2 * portalPatience) // later than any deadline
	for _, deadline := range []time.Time{a.ackAt, a.pingAt, a.lateAt, a.giveUpAt} {
		a.tickBy(deadline)
	}
}
