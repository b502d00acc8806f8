package tunnel

import (
	"context"
	"io"
	"sync"
	"time"
)

// A leg is the part of a pipe's life that it spends on one carrier. It moves
// frames both ways and decides when the carrier is dead. Apart from run, send
// and receive, its methods are called with the pipe's lock held.
type leg struct {
	conn     io.ReadWriter
	closer   io.Closer // ends conn at once
	pings    bool      // only the client's end does
	patience time.Duration
	rhythm   rhythm
	greeting []byte // goes before the first frame
	lost     chan struct{}

	pipe    *pipe
	wake    sync.Cond // for send
	isLost  bool
	before  uint64 // what earlier carriers had delivered
	first   uint64 // the offset of the first byte sent on this carrier
	sent    uint64 // the offset of the next byte to send
	told    uint64 // the last consumed offset that was sent
	ackNow  bool
	pingNow bool

	timer  *time.Timer
	due    time.Time     // when timer fires
	ackBy  time.Time     // zero if no answer is owed
	giveUp time.Time     // zero if no answer is awaited
	heard  time.Time     // the last frame's arrival
	quiet  time.Duration // the silence that calls for a ping

	endDoubt context.CancelFunc // set while the carrier is in doubt
}

func (l *leg) start(p *pipe, offset uint64) {
	l.pipe, l.first, l.sent, l.lost = p, offset, offset, make(chan struct{})
	l.wake.L, l.before = &p.mu, p.delivered()
	// The last acknowledgement may have gone down with the last carrier.
	l.ackNow = p.in.start > 0
	l.quiet = jitter(l.rhythm.firstPing)
	l.due = time.Now().Add(l.quiet)
	l.timer = time.AfterFunc(l.quiet, l.tick)
	l.hear()
}

// run returns once the carrier is lost and closed.
func (l *leg) run() {
	var both sync.WaitGroup
	for _, direction := range []func(){l.send, l.receive} {
		both.Go(func() {
			direction()
			l.pipe.mu.Lock()
			defer l.pipe.mu.Unlock()
			l.lose()
		})
	}
	<-l.lost
	l.closer.Close()
	both.Wait()
}

func (l *leg) lose() {
	if l.isLost {
		return
	}
	l.isLost = true
	close(l.lost)
	l.timer.Stop()
	l.wake.Signal()
	l.pipe.orphan(l)
}

func (l *leg) sayFarewell() {
	l.giveUp = time.Now().Add(farewell)
	l.tickBy(l.giveUp)
	l.wake.Signal()
}

func (l *leg) send() {
	if _, err := l.conn.Write(l.greeting); err != nil {
		return
	}
	for {
		buf, h, ok := l.awaitFrame()
		if !ok {
			return
		}
		_, err := l.conn.Write(buf[:frameHeaderSize+h.length])
		chunks.Put(buf)
		if err != nil || h.kind == frameClose || h.kind == frameFull {
			return
		}
	}
}

// awaitFrame takes the lock, waits until there is something to say, and
// encodes it.
func (l *leg) awaitFrame() (*chunk, frameHeader, bool) {
	p := l.pipe
	p.mu.Lock()
	defer p.mu.Unlock()
	for !l.isLost && p.err == nil && l.sent == p.out.end && !l.ackNow && !l.pingNow {
		l.wake.Wait()
	}
	if l.isLost {
		return nil, frameHeader{}, false
	}
	buf := chunks.Get().(*chunk)
	if p.err == errPortalFull { // what is still unsent may be the very reason
		h := frameHeader{kind: frameFull}
		h.put(buf[:])
		return buf, h, true
	}
	room := buf[frameHeaderSize:][:nextPiece(l.sent-l.first)]
	h := frameHeader{consumed: p.in.start, length: p.out.peek(room, l.sent)}
	l.sent += uint64(h.length)
	switch {
	case p.err != nil && l.sent == p.out.end:
		h.kind = frameClose
	case l.pingNow:
		h.kind = framePing
	}
	h.put(buf[:])
	l.told, l.ackNow, l.pingNow, l.ackBy = h.consumed, false, false, time.Time{}
	if h.length > 0 {
		l.quiet = jitter(l.rhythm.firstPing)
		l.awaitAnswer()
	}
	return buf, h, true
}

func (l *leg) receive() {
	var header [frameHeaderSize]byte
	for {
		if _, err := io.ReadFull(l.conn, header[:]); err != nil {
			return
		}
		h, ok := parseFrameHeader(&header)
		if !ok {
			return
		}
		buf := chunks.Get().(*chunk)
		_, err := io.ReadFull(l.conn, buf[:h.length])
		ok = err == nil && l.deliver(h, buf[:h.length])
		chunks.Put(buf)
		if !ok {
			return
		}
	}
}

// deliver takes the lock and acts on a frame. It never waits, since the window
// guarantees room, so acknowledgements and pings pass a reader that has stalled.
func (l *leg) deliver(h frameHeader, payload []byte) bool {
	p := l.pipe
	p.mu.Lock()
	defer p.mu.Unlock()
	if l.isLost || p.err != nil {
		return !l.isLost
	}
	if h.consumed > l.sent || p.in.len()+len(payload) > window {
		p.fail(errProtocol)
		return false
	}
	p.out.discard(h.consumed)
	p.writable.Broadcast()
	if len(payload) > 0 {
		p.in.push(payload)
		p.readable.Broadcast()
		l.quiet = jitter(l.rhythm.firstPing)
		l.oweAck()
	}
	l.hear()
	switch h.kind {
	case framePing:
		l.ackNow = true
		l.wake.Signal()
	case frameClose:
		p.fail(errPeerClosed)
		return false
	case frameFull:
		p.fail(errPortalFull)
		return false
	}
	return true
}

func (l *leg) dropDoubt() {
	if l.endDoubt != nil {
		l.endDoubt()
		l.endDoubt = nil
	}
}

func (l *leg) hear() {
	l.heard = time.Now()
	l.dropDoubt()
	if l.pings {
		l.giveUp = time.Time{}
		l.tickBy(l.heard.Add(l.quiet))
	} else {
		l.giveUp = l.heard.Add(l.patience)
	}
}

func (l *leg) awaitAnswer() {
	if l.giveUp.IsZero() {
		l.giveUp = time.Now().Add(l.patience)
		l.tickBy(l.nextDeadline())
	}
}

// nextDeadline returns when an awaited answer will be doubted or, after that, given up.
func (l *leg) nextDeadline() time.Time {
	mayDoubt := l.pings && l.endDoubt == nil && l.patience >= basePatience && l.pipe.err == nil
	if mayDoubt && !l.giveUp.IsZero() {
		return l.giveUp.Add(-doubtLead)
	}
	return l.giveUp
}

// doubt tells the session's owner that the carrier is late. It replaces any earlier
// doubt that the owner has not read.
func (l *leg) doubt() {
	var doubt context.Context
	doubt, l.endDoubt = context.WithCancel(context.Background())
	select {
	case <-l.pipe.doubts:
	default:
	}
	l.pipe.doubts <- doubt
}

func (l *leg) oweAck() {
	switch {
	case l.pipe.in.start-l.told >= window/8:
		l.ackNow = true
		l.wake.Signal()
	case l.ackBy.IsZero():
		l.ackBy = time.Now().Add(jitter(l.rhythm.ack))
		l.tickBy(l.ackBy)
	}
}

// tickBy makes sure that tick runs no later than t.
func (l *leg) tickBy(t time.Time) {
	if !l.isLost && t.Before(l.due) {
		l.due = t
		l.timer.Reset(time.Until(t))
	}
}

// tick takes the lock and acts on whichever deadlines have passed.
func (l *leg) tick() {
	l.pipe.mu.Lock()
	defer l.pipe.mu.Unlock()
	now := time.Now()
	if l.giveUp.IsZero() && now.Sub(l.heard) >= l.quiet {
		l.pingNow, l.giveUp = true, now.Add(l.patience)
		l.quiet = jitter(min(4*l.quiet, l.rhythm.idlePing))
	}
	awaiting := !l.giveUp.IsZero()
	if awaiting && !now.Before(l.giveUp) {
		l.lose()
	} else if awaiting && !now.Before(l.nextDeadline()) {
		l.doubt()
	}
	if !l.ackBy.IsZero() && !now.Before(l.ackBy) {
		l.ackNow, l.ackBy = true, time.Time{}
	}
	if l.isLost {
		return
	}
	l.wake.Signal()
	l.due = l.nextDeadline()
	if l.due.IsZero() {
		l.due = l.heard.Add(l.quiet)
	}
	if !l.ackBy.IsZero() && l.ackBy.Before(l.due) {
		l.due = l.ackBy
	}
	l.timer.Reset(l.due.Sub(now))
}
