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

// ackEvery bytes are acknowledged without delay.
const ackEvery = 256 << 10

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
	// LateMargin, if not zero, has an answer be late sooner: that long after twice the quickest acknowledgement.
	LateMargin time.Duration
	Changed    chan struct{} // signalled when Lost, Late, Answered or Crawls changes in the Status; may be nil
	// Heard, if not nil, tells when bytes last arrived beneath Transport, which gives only whole records.
	Heard func() time.Time
	// MayFreeze says that silence is more likely a frozen connection than a queue at the relay.
	MayFreeze bool
	// AcksAsk has a delayed acknowledgement ask for an answer if no bytes have been sent since the last.
	// That is a download, and one that has just stalled looks like one that has finished.
	AcksAsk bool
	// ByRequests says that the portal's frames must be fetched, so that one which is sent alone holds the next up for
	// a round trip. A client that resumes with bytes to repeat then pings only if it must hear before it can send more.
	ByRequests bool
	// Nested says that Transport is a stream of another session. That ends it if the path fails, and may hold
	// an answer up for any time. So the client does not give it up, and pings on so that the portal does not.
	Nested bool

	stream          *Stream
	hello           []byte          // a client sends it before the first frame
	alive           context.Context // ends once the connection is lost
	end             context.CancelFunc
	sendable        chan struct{} // wakes send
	deliveredBefore uint64        // by earlier connections
	next            uint64        // the offset of the next byte to send
	sent            uint64        // bytes sent on this connection
	acked           uint64        // the last received offset that was sent
	sentByAck       uint64        // as sent was at the last delayed acknowledgement
	answered, late  bool          // see Status
	answeredAt      time.Time     // when a frame last arrived, or the connection began
	unheard         time.Time     // when a portal sent the first bytes since a frame last came; zero if it has sent none
	inTurns         bool          // a frame has been overdue while its bytes were arriving
	crawls          int           // see Status
	timed           mark          // a frame whose acknowledgement is awaited, if it has a time
	quickest        time.Duration // of those; zero until one has come
	ahead           int           // bytes that were unacknowledged when the present answer fell due
	share           int           // bytes a second, as the last of them for more than a small frame showed
	lag             lag
	flight          *flight // nil unless a call is under way
	ackNow, pingNow bool
	leeway          time.Duration // added to LateAfter because of false alarms
	arrears         time.Duration // how far frames that came in turns have overrun LateLimit
	pingAfter       time.Duration // the silence that calls for the next ping

	// Each deadline is zero while it is not set. One timer serves all four.
	ackAt, pingAt, lateAt, giveUpAt time.Time
	timer                           *time.Timer
	timerAt                         time.Time
}

func (c *Conn) atClient() bool { return c.LateAfter > 0 }
func (c *Conn) lost() bool     { return c.alive.Err() != nil }

// resuming reports whether a client has yet to hear how much the portal has.
func (c *Conn) resuming() bool { return c.atClient() && c.stream.turn > 0 && !c.answered }

// mustHear reports whether it may send no more until it has.
func (c *Conn) mustHear() bool { return c.resuming() && c.sent >= maxRepeated }

func (c *Conn) start(s *Stream, offset uint64) {
	c.stream, c.sendable, c.next, c.deliveredBefore = s, make(chan struct{}, 1), offset, s.delivered()
	s.sendable.Store(c.sendable)
	c.lag.limit = firstAhead
	c.alive, c.end = context.WithCancel(context.Background())
	// The last acknowledgements may have been lost with the previous connection.
	c.pingNow = c.resuming() && (!c.ByRequests || s.out.len() == 0)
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
	host.Wake(c.sendable)
}

// Run moves frames both ways, and returns once the connection is lost and closed.
func (c *Conn) Run() {
	lose := func() {
		c.stream.mu.Lock()
		defer c.stream.mu.Unlock()
		c.lose()
	}
	var others sync.WaitGroup
	defer others.Wait()
	others.Add(1)
	context.AfterFunc(c.alive, func() {
		defer others.Done()
		c.Closer.Close()
	})
	others.Go(func() {
		defer lose()
		c.send()
	})
	defer lose()
	c.receive()
}

func (c *Conn) lose() {
	if c.lost() {
		return
	}
	c.end()
	c.timer.Stop()
	host.Wake(c.sendable)
	c.stream.expireUnlessResumed(c)
	c.stream.news.Notify()
	host.Wake(c.Changed)
}

// send writes frames until the connection or the stream ends. It does not hold the lock.
func (c *Conn) send() {
	if _, err := c.Transport.Write(c.hello); err != nil {
		return
	}
	for {
		buf := chunks.Get().(*chunk)
		h, ok := c.nextFrame(buf[frameHeaderSize:])
		var err error
		if ok {
			h.put(buf[:])
			_, err = c.Transport.Write(buf[:frameHeaderSize+h.length])
		}
		if chunks.Put(buf); err == nil && h.kind == frameEvict && !c.atClient() {
			// The client has closeTimeout to hang up. Otherwise its next write could fail before it had read why.
			<-c.alive.Done()
		}
		if err != nil || h.kind == frameClose || h.kind == frameEvict || c.lost() {
			return
		}
		if !ok {
			<-c.sendable
		}
	}
}

// nextBytes returns how many bytes it has put in payload: those that the last connection may have lost, or else new ones.
func (c *Conn) nextBytes(payload []byte) int {
	s := c.stream
	switch {
	case c.mustHear() && s.err == nil:
		return 0
	case c.next < s.out.end:
		return s.out.peek(payload, c.next)
	case c.waitsToHear() && s.err == nil:
		return 0
	}
	return s.pull(payload, c.fill)
}

// waitsToHear reports whether a portal holds back new bytes. The client takes any frame for an answer, so
// a download or a chat would hide a block of the other direction. What has been sent keeps a slow line busy meanwhile.
func (c *Conn) waitsToHear() bool { return !c.unheard.IsZero() && time.Since(c.unheard) > maxUnheard }

// nextFrame takes the lock. If there is a frame to send it returns its header, and puts its bytes in payload.
func (c *Conn) nextFrame(payload []byte) (frameHeader, bool) {
	s := c.stream
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.lost() {
		return frameHeader{}, false
	}
	if s.err == ErrEvicted { // Unsent bytes are dropped: they may be why the portal is full.
		return frameHeader{kind: frameEvict}, true
	}
	h := frameHeader{received: s.received, offset: c.next, length: c.nextBytes(payload[:NextWriteSize(c.sent)])}
	if h.length == 0 && s.err == nil && !c.ackNow && !c.pingNow {
		return frameHeader{}, false
	}
	c.next, c.sent = c.next+uint64(h.length), c.sent+uint64(h.length)
	if c.ByRequests && h.length > 0 && c.mustHear() {
		c.pingNow = true
	}
	fresh := c.next > s.sent // so no other connection has delivered it
	s.sent = max(s.sent, c.next)
	switch {
	case s.err != nil && c.next == s.out.end:
		h.kind = frameClose
	case c.flight != nil && h.length > 0 && c.flight.sent(time.Now(), s.out.start, c.next), c.pingNow:
		h.kind = framePing
	}
	if h.length > 0 {
		if !c.atClient() && c.unheard.IsZero() {
			c.unheard = time.Now()
		}
		if fresh {
			c.mark()
		}
		c.lag.sent(c.next, int(c.next-s.out.start))
		c.pingAfter = jitter(c.Timing.FirstPing)
	}
	if h.length > 0 || c.pingNow {
		c.expectAnswer()
	}
	c.acked, c.ackNow, c.pingNow, c.ackAt = h.received, false, false, time.Time{}
	return h, true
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

// handleFrame takes the lock, and reports whether to read on. It never waits,
// so acknowledgements and pings get past a stalled reader.
func (c *Conn) handleFrame(h frameHeader, payload []byte) bool {
	s := c.stream
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.lost() || s.err != nil {
		return !c.lost() // An ended stream keeps its connection until frameClose has been sent.
	}
	end := h.offset + uint64(len(payload))
	if acksUnsent, leavesGap := h.received > s.sent, h.offset > s.received; acksUnsent || leavesGap {
		s.fail(errProtocol)
		return false
	}
	if c.flight != nil {
		c.flight.acked(time.Now(), h.received)
	}
	if c.flight != nil || s.out.len() > c.lag.limit-chunkSize || c.waitsToHear() {
		host.Wake(c.sendable)
	}
	c.unheard = time.Time{}
	before := s.delivered()
	c.lag.acked(h.received)
	c.noteAck(h.received)
	s.out.discard(h.received)
	c.next = max(c.next, h.received)
	if end > s.received {
		fresh := payload[s.received-h.offset:] // The rest came on an earlier connection.
		if s.received = end; s.payload.Receive(fresh) != nil {
			s.fail(errProtocol)
			return false
		}
	}
	if len(payload) > 0 {
		c.pingAfter = jitter(c.Timing.FirstPing)
		c.scheduleAck()
	}
	c.noteCrawl(s.delivered() - before)
	c.noteArrears(len(payload))
	c.noteAnswer()
	if c.next > s.out.start { // The frame may have crossed those bytes on the way, and their answer is still owed.
		c.expectAnswer()
	}
	switch h.kind {
	case framePing:
		c.ackNow = true
		host.Wake(c.sendable)
	case frameClose:
		s.fail(ErrPeerClosed)
	case frameEvict:
		s.fail(ErrEvicted)
	}
	return s.err == nil
}

// mark times the frame that is leaving, unless an earlier one is being timed.
func (c *Conn) mark() {
	if c.timed.at.IsZero() {
		c.timed = mark{acked: c.stream.out.start, end: c.next, at: time.Now()}
	}
}

// noteAck is called for each frame, with the offset that it acknowledges.
func (c *Conn) noteAck(offset uint64) {
	m := c.timed
	if m.at.IsZero() || offset < m.end {
		return
	}
	took := max(time.Since(m.at), time.Millisecond)
	c.quickest, c.timed = min(took, cmp.Or(c.quickest, took)), mark{}
	if bytes := offset - m.acked; bytes >= smallFrame {
		c.share = int(min(float64(bytes)/took.Seconds(), Window))
	}
}

// noteCrawl is called for each frame, with the bytes that it brought or acknowledged.
func (c *Conn) noteCrawl(bytes uint64) {
	if bytes >= smallFrame && c.owed() > max(turnGap, time.Duration(bytes)*time.Second/leastShare) {
		c.crawls++
		host.Wake(c.Changed)
	}
}

// noteArrears is called for each frame. If even a small one overruns the limit, the next will be larger and slower still.
func (c *Conn) noteArrears(size int) {
	over := c.owed() - c.queueLimit()
	if c.arrears = 0; c.inTurns && size <= maxPayload/2 {
		c.arrears = min(max(over, 0), maxArrears)
	}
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
		c.stream.news.Notify()
		host.Wake(c.sendable)
		host.Wake(c.Changed)
	}
	c.resetSilenceDeadlines()
	c.stream.lastHeard = c.answeredAt
}

// resetSilenceDeadlines sets what happens if nothing more arrives: a client pings, and a portal gives up.
func (c *Conn) resetSilenceDeadlines() {
	if c.atClient() {
		c.answeredAt, c.lateAt, c.giveUpAt, c.ahead = time.Now(), time.Time{}, time.Time{}, 0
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
		c.setDeadline(&c.lateAt, min(c.allowed(), cmp.Or(c.LateLimit, clientTimeout)))
		c.setDeadline(&c.giveUpAt, clientTimeout)
	}
}

// allowed returns how long an answer may take. LateAfter follows from one dial, which may have been slow by chance.
func (c *Conn) allowed() time.Duration {
	if c.LateMargin == 0 || c.quickest == 0 {
		return c.LateAfter + c.leeway
	}
	return min(c.LateAfter, c.LateMargin+2*c.quickest) + c.leeway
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
	allowed, owed := c.allowed(), c.owed()
	if !c.MayFreeze {
		// Nothing shows how far the client's own frame has got, so it is allowed the share that the last had.
		// The relay's reads need not end with a frame, so it may pay for two before the portal has one.
		// What is sent after the answer was due holds nothing up.
		c.ahead = cmp.Or(c.ahead, int(min(c.next-c.stream.out.start, 2*maxPayload)))
		left = allowed + time.Duration(c.ahead-smallFrame)*time.Second/time.Duration(max(c.share, leastShare)) - owed
	}
	if c.Heard != nil {
		if heard := c.Heard(); heard.After(c.answeredAt) {
			if c.inTurns = c.inTurns || time.Since(heard) < allowed; c.inTurns && !c.MayFreeze {
				allowed += turnGap
			}
			left = max(left, time.Until(heard.Add(allowed)))
		}
	}
	return min(left, c.queueLimit()-owed)
}

// queueLimit is less after a frame that overran it, or each frame of a trickle would begin the wait afresh.
func (c *Conn) queueLimit() time.Duration { return cmp.Or(c.LateLimit, clientTimeout) - c.arrears }

func (c *Conn) owed() time.Duration {
	if !c.atClient() || c.giveUpAt.IsZero() {
		return 0
	}
	return clientTimeout - time.Until(c.giveUpAt)
}

// scheduleAck acknowledges at once if much has come, and otherwise after a delay.
func (c *Conn) scheduleAck() {
	switch {
	case c.stream.received-c.acked >= ackEvery:
		c.ackNow = true
		host.Wake(c.sendable)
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
		c.pingNow, c.sentByAck = c.pingNow || c.AcksAsk && c.sent == c.sentByAck, c.sent
	}
	if passed(c.pingAt) {
		c.pingNow, c.pingAt = true, time.Time{}
		c.pingAfter = jitter(min(4*c.pingAfter, c.Timing.IdlePing))
		c.expectAnswer() // even if send is stuck in a write
	}
	if passed(c.lateAt) {
		c.judgeLateness()
	}
	if passed(c.giveUpAt) && c.Nested && c.stream.err == nil {
		c.pingNow, c.giveUpAt = true, now.Add(clientTimeout)
	} else if passed(c.giveUpAt) {
		c.lose()
	}
	host.Wake(c.sendable)
	c.timerAt = now.Add(2 * portalTimeout) // later than any deadline
	for _, deadline := range []time.Time{c.ackAt, c.pingAt, c.lateAt, c.giveUpAt} {
		c.wakeBy(deadline)
	}
}
