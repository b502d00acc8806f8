package tunnel

import (
	"context"
	"net"
	"sync"
	"time"
)

// A pipe is one end of a byte stream that outlives its carriers. It keeps what
// it has sent until the other end has consumed it, and on a new carrier sends
// again from wherever the other end had got to. Carriers are reliable while
// they last, so there is nothing else to retransmit, and congestion is left to
// the TCP underneath.
type pipe struct {
	done chan struct{} // closed once err is set

	doubts chan context.Context // see Session.Doubts

	mu       sync.Mutex
	readable sync.Cond
	writable sync.Cond
	in       queue // received, not yet read
	out      queue // written, not yet consumed by the other end
	leg      *leg  // the latest carrier, which may be lost
	orphaned *time.Timer
	err      error
}

func newPipe() *pipe {
	p := &pipe{done: make(chan struct{}), doubts: make(chan context.Context, 1)}
	p.readable.L, p.writable.L = &p.mu, &p.mu
	return p
}

func (p *pipe) Read(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.in.len() == 0 && p.err == nil {
		p.readable.Wait()
	}
	if p.in.len() == 0 {
		return 0, p.err
	}
	n := p.in.peek(b, p.in.start)
	p.in.discard(p.in.start + uint64(n))
	p.leg.oweAck()
	return n, nil
}

func (p *pipe) Write(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	written := 0
	for written < len(b) {
		for p.out.len() == window && p.err == nil {
			p.writable.Wait()
		}
		if p.err != nil {
			return written, p.err
		}
		n := min(len(b)-written, window-p.out.len())
		p.out.push(b[written : written+n])
		written += n
		p.leg.wake.Signal()
	}
	return written, nil
}

// Close ends the pipe, and tells the other end if the carrier lets it.
func (p *pipe) Close() error {
	p.mu.Lock()
	p.fail(net.ErrClosed)
	l := p.leg
	p.mu.Unlock()
	<-l.lost
	return nil
}

// fail ends the pipe with err, unless it has ended. The caller holds mu.
func (p *pipe) fail(err error) {
	if p.err != nil {
		return
	}
	p.err = err
	close(p.done)
	p.readable.Broadcast()
	p.writable.Broadcast()
	if p.orphaned != nil {
		p.orphaned.Stop()
	}
	p.leg.sayFarewell()
}

// attach moves the pipe to l, and will send on it from offset. The caller
// holds mu, and is to call l.run.
func (p *pipe) attach(l *leg, offset uint64) error {
	if p.err != nil {
		return p.err
	}
	if offset < p.out.start || offset > p.out.end {
		p.fail(errProtocol)
		return errProtocol
	}
	if p.leg != nil {
		p.leg.lose()
		p.orphaned.Stop()
	}
	p.leg = l
	l.start(p, offset)
	return nil
}

// orphan starts the wait for a carrier to succeed l. The caller holds mu.
func (p *pipe) orphan(l *leg) {
	if p.err != nil {
		return
	}
	p.orphaned = time.AfterFunc(linger, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.leg == l {
			p.fail(errNoCarrier)
		}
	})
}

// The rest makes a pipe a net.Conn for yamux. It has no deadlines, because a
// write that waits for a new carrier has not failed.

func (p *pipe) LocalAddr() net.Addr              { return noAddr{} }
func (p *pipe) RemoteAddr() net.Addr             { return noAddr{} }
func (p *pipe) SetDeadline(time.Time) error      { return nil }
func (p *pipe) SetReadDeadline(time.Time) error  { return nil }
func (p *pipe) SetWriteDeadline(time.Time) error { return nil }

type noAddr struct{}

func (noAddr) Network() string { return "hopscotch" }
func (noAddr) String() string  { return "tunnel" }
