package resumable

import (
	"cmp"
	"context"
	"io"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
)

// maxRepeated is about the most that a resuming client sends before it hears how much
// the portal already has. It is enough for one request.
const maxRepeated = 2 << 10

// A Conn carries a stream's frames over one connection, and notices when the other end
// falls silent. Set the exported fields, and give it to one stream.
//
// Unexported methods are called with the stream's lock held, unless they say otherwise.
type Conn struct {
	Transport io.ReadWriter
	Closer    io.Closer // ends Transport at once
	Timing    Timing
	// These are set only at a client, which is the end that pings.
	LateAfter time.Duration // how long an answer may take
	LateLimit time.Duration // if not zero, the most that it may take after false alarms
	Changed   chan struct{} // signalled when Lost, Late or Answered changes in the Status; may be nil
	// Heard, if not nil, tells when bytes last arrived beneath Transport, which gives only whole records.
	Heard func() time.Time
	// MayFreeze says that silence is more likely a frozen connection than a queue at the relay.
	MayFreeze bool

	stream          *Stream
	hello           []byte          // a client sends it before the first frame
	alive           context.Context // ends once the connection is lost
	end             context.CancelFunc
	sendable        sync.Cond // wakes send
	deliveredBefore uint64    // by earlier connections
	next            uint64    // the offset of the next byte to send
	sent            uint64    // bytes sent on this connection
	acked           uint64    // the last consumed offset that was sent
	answered, late  bool      // see Status
	answeredAt      time.Time // when a frame last arrived, or the connection began
	inTurns         bool      // a frame has been overdue while its bytes were arriving
	ackNow, pingNow bool
	leeway          time.Duration // added to LateAfter because of false alarms
	pingAfter       time.Duration // the silence that calls for the next ping

	// Each deadline is zero while it is not set. One timer serves all four.
	ackAt, pingAt, lateAt, giveUpAt time.Time
	timer                           *time.Timer
	timerAt                         time.Time
}

func (c *Conn) atClient() bool { return c.LateAfter > 0 }
func (c *Conn) lost() bool     { return c.alive.Err() != nil }

func (c *Conn) start(s *Stream, offset uint64) {
	c.stream, c.sendable.L, c.next, c.deliveredBefore = s, &s.mu, offset, s.delivered()
	c.alive, c.end = context.WithCancel(context.Background())
	// The last acknowledgements may have been lost with the previous connection.
	c.pingNow = c.atClient() && s.turn > 0
	c.pingAfter = jitter(c.Timing.FirstPing)
	c.timerAt, c.timer = time.Now().Add(portalTimeout), time.AfterFunc(portalTimeout, c.onTimer)
	c.resetSilenceDeadlines()
}

// Context ends once the connection is lost. Call it only after Connect or Accept.
func (c *Conn) Context() context.Context { return c.alive }

// Ping has the other end answer at once. Call it only after Connect or Accept.
func (c *Conn) Ping() {
	c.stream.mu.Lock()
	defer c.stream.mu.Unlock()
	c.pingNow = true
	c.sendable.Signal()
}

// Run moves frames both ways, and returns once the connection is lost and closed.
func (c *Conn) Run() {
	var both sync.WaitGroup
	for _, direction := range []func(){c.send, c.receive} {
		both.Go(func() {
			direction()
			c.stream.mu.Lock()
			defer c.stream.mu.Unlock()
			c.lose()
		})
	}
	<-c.alive.Done()
	c.Closer.Close()
	both.Wait()
}

func (c *Conn) lose() {
	if c.lost() {
		return
	}
	c.end()
	c.timer.Stop()
	c.sendable.Signal()
	c.stream.expireUnlessResumed(c)
	host.Wake(c.Changed)
}

// send writes frames until the connection or the stream ends. It does not hold the lock.
func (c *Conn) send() {
	if _, err := c.Transport.Write(c.hello); err != nil {
		return
	}
	for {
		buf, h, ok := c.awaitFrame()
		if !ok {
			return
		}
		h.put(buf[:])
		_, err := c.Transport.Write(buf[:frameHeaderSize+h.length])
		chunks.Put(buf)
		if err != nil || h.kind == frameClose || h.kind == frameEvict {
			return
		}
	}
}

// hasData reports whether there are bytes to send now.
func (c *Conn) hasData() bool {
	mayBeRepeating := c.atClient() && c.stream.turn > 0 && !c.answered
	return c.next < c.stream.out.end && !(mayBeRepeating && c.sent >= maxRepeated)
}

// awaitFrame takes the lock, and waits until there is a frame to send. It returns the
// header, and a buffer that holds the payload after room for that header.
func (c *Conn) awaitFrame() (*chunk, frameHeader, bool) {
	s := c.stream
	s.mu.Lock()
	defer s.mu.Unlock()
	for !c.lost() && s.err == nil && !c.hasData() && !c.ackNow && !c.pingNow {
		c.sendable.Wait()
	}
	if c.lost() {
		return nil, frameHeader{}, false
	}
	buf := chunks.Get().(*chunk)
	if s.err == ErrEvicted { // Unsent bytes are dropped: they may be why the portal is full.
		return buf, frameHeader{kind: frameEvict}, true
	}
	payload := buf[frameHeaderSize:][:NextWriteSize(c.sent)]
	h := frameHeader{consumed: s.in.start, offset: c.next, length: s.out.peek(payload, c.next)}
	c.next, c.sent = c.next+uint64(h.length), c.sent+uint64(h.length)
	s.sent = max(s.sent, c.next)
	switch {
	case s.err != nil && c.next == s.out.end:
		h.kind = frameClose
	case c.pingNow:
		h.kind = framePing
	}
	if h.length > 0 {
		c.pingAfter = jitter(c.Timing.FirstPing)
	}
	if h.length > 0 || c.pingNow {
		c.expectAnswer()
	}
	c.acked, c.ackNow, c.pingNow, c.ackAt = h.consumed, false, false, time.Time{}
	return buf, h, true
}

// receive reads frames until the connection or the stream ends. It does not hold the lock.
func (c *Conn) receive() {
	var header [frameHeaderSize]byte
	for ok := true; ok; {
		_, err := io.ReadFull(c.Transport, header[:])
		h, valid := parseFrameHeader(&header)
		if err != nil || !valid {
			return
		}
		buf := chunks.Get().(*chunk)
		_, err = io.ReadFull(c.Transport, buf[:h.length])
		if h.kind > frameEvict { // A kind from a later revision counts as an empty frame of data.
			h.kind, h.length = frameData, 0
		}
		ok = err == nil && c.handleFrame(h, buf[:h.length])
		chunks.Put(buf)
	}
}

// handleFrame takes the lock, and reports whether to read on. It never waits, since the
// window guarantees room, so acknowledgements and pings get past a stalled reader.
func (c *Conn) handleFrame(h frameHeader, payload []byte) bool {
	s := c.stream
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.lost() || s.err != nil {
		return !c.lost() // An ended stream keeps its connection until frameClose has been sent.
	}
	end := h.offset + uint64(len(payload))
	acksUnsent, leavesGap, overflows := h.consumed > s.sent, h.offset > s.in.end, end > s.in.start+Window
	if acksUnsent || leavesGap || overflows {
		s.fail(errProtocol)
		return false
	}
	s.out.discard(h.consumed)
	s.writable.Broadcast()
	c.next = max(c.next, h.consumed)
	if end > s.in.end {
		s.in.push(payload[s.in.end-h.offset:]) // The rest came on an earlier connection.
		s.readable.Broadcast()
	}
	if len(payload) > 0 {
		c.pingAfter = jitter(c.Timing.FirstPing)
		c.scheduleAck()
	}
	c.noteAnswer()
	switch h.kind {
	case framePing:
		c.ackNow = true
		c.sendable.Signal()
	case frameClose:
		s.fail(ErrPeerClosed)
	case frameEvict:
		s.fail(ErrEvicted)
	}
	return s.err == nil
}

// noteAnswer records that a frame has arrived.
func (c *Conn) noteAnswer() {
	if c.late {
		c.noteFalseAlarm()
	} else if !c.lateAt.IsZero() {
		c.leeway -= c.leeway / 4
	}
	if !c.answered || c.late {
		c.answered, c.late = true, false
		c.sendable.Signal()
		host.Wake(c.Changed)
	}
	c.resetSilenceDeadlines()
}

// resetSilenceDeadlines sets what happens if nothing more arrives: a client pings, and a portal gives up.
func (c *Conn) resetSilenceDeadlines() {
	if c.atClient() {
		c.answeredAt, c.lateAt, c.giveUpAt = time.Now(), time.Time{}, time.Time{}
		c.setDeadline(&c.pingAt, c.pingAfter)
	} else {
		c.setDeadline(&c.giveUpAt, portalTimeout)
	}
}

// expectAnswer starts a client's wait for an answer, unless it is waiting already. At a
// portal it does nothing, since giveUpAt is always set there.
func (c *Conn) expectAnswer() {
	if c.giveUpAt.IsZero() {
		c.pingAt = time.Time{}
		c.setDeadline(&c.lateAt, min(c.LateAfter+c.leeway, cmp.Or(c.LateLimit, clientTimeout)))
		c.setDeadline(&c.giveUpAt, clientTimeout)
	}
}

// judgeLateness is called while an answer is overdue. Part of a frame ends an alarm as a whole one does.
func (c *Conn) judgeLateness() {
	left := c.queuedFor()
	if late := left <= 0; late != c.late {
		if c.late = late; !late {
			c.noteFalseAlarm()
		}
		host.Wake(c.Changed)
	}
	switch c.lateAt = (time.Time{}); {
	case left > 0:
		c.setDeadline(&c.lateAt, left)
	case c.Heard != nil && c.owed() < c.LateLimit:
		c.setDeadline(&c.lateAt, listenEvery)
	}
}

func (c *Conn) noteFalseAlarm() { c.leeway = min(c.leeway+c.LateAfter, maxFalseAlarms*c.LateAfter) }

// queuedFor returns how much longer an answer that is overdue may just be behind a large
// frame, in either direction, at a relay that is at its cap on rate. A new connection would
// get no larger a share. The relay can pretend this, so it never goes past LateLimit.
func (c *Conn) queuedFor() time.Duration {
	var left time.Duration
	allowed, owed := c.LateAfter+c.leeway, c.owed()
	if !c.MayFreeze {
		// Nothing shows how far the client's own frame has got, so it is allowed the least share.
		// The relay's reads need not end with a frame, so it may pay for two before the portal has one.
		ahead := int(min(c.next-c.stream.out.start, 2*maxPayload)) - smallFrame
		left = allowed + time.Duration(ahead)*time.Second/leastShare - owed
	}
	if c.Heard != nil {
		if heard := c.Heard(); heard.After(c.answeredAt) {
			if c.inTurns = c.inTurns || time.Since(heard) < allowed; c.inTurns && !c.MayFreeze {
				allowed += turnGap
			}
			left = max(left, time.Until(heard.Add(allowed)))
		}
	}
	return min(left, cmp.Or(c.LateLimit, clientTimeout)-owed)
}

func (c *Conn) owed() time.Duration {
	if !c.atClient() || c.giveUpAt.IsZero() {
		return 0
	}
	return clientTimeout - time.Until(c.giveUpAt)
}

// scheduleAck acknowledges at once if much has been read, and otherwise after a delay.
func (c *Conn) scheduleAck() {
	switch {
	case c.stream.in.start-c.acked >= Window/8:
		c.ackNow = true
		c.sendable.Signal()
	case c.ackAt.IsZero():
		c.setDeadline(&c.ackAt, jitter(c.Timing.AckDelay))
	}
}

func (c *Conn) setDeadline(deadline *time.Time, after time.Duration) {
	*deadline = time.Now().Add(after)
	c.wakeBy(*deadline)
}

// wakeBy makes sure that onTimer runs no later than t.
func (c *Conn) wakeBy(t time.Time) {
	if !t.IsZero() && t.Before(c.timerAt) && !c.lost() {
		c.timerAt = t
		c.timer.Reset(time.Until(t))
	}
}

// onTimer takes the lock, and acts on whichever deadlines have passed.
func (c *Conn) onTimer() {
	c.stream.mu.Lock()
	defer c.stream.mu.Unlock()
	now := time.Now()
	passed := func(deadline time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }
	if passed(c.ackAt) {
		c.ackNow, c.ackAt = true, time.Time{}
	}
	if passed(c.pingAt) {
		c.pingNow, c.pingAt = true, time.Time{}
		c.pingAfter = jitter(min(4*c.pingAfter, c.Timing.IdlePing))
		c.expectAnswer() // even if send is stuck in a write
	}
	if passed(c.lateAt) {
		c.judgeLateness()
	}
	if passed(c.giveUpAt) {
		c.lose()
	}
	c.sendable.Signal()
	c.timerAt = now.Add(2 * portalTimeout) // later than any deadline
	for _, deadline := range []time.Time{c.ackAt, c.pingAt, c.lateAt, c.giveUpAt} {
		c.wakeBy(deadline)
	}
}
