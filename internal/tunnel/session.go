package tunnel

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/libp2p/go-yamux/v5"

	"example.com/hopscotch/internal/tunnel/credit"
)

// A Session is the client's end of a tunnel. It outlives its carriers: while
// it has none its streams wait, for up to two minutes. Its methods are safe
// for concurrent use.
type Session struct {
	id       sessionID
	operator ed25519.PublicKey
	pipe     *pipe
	mux      *yamux.Session

	attaching sync.Mutex
	turn      uint32
}

// NewSession opens a session over c, which it takes. It does not wait for the
// portal, so the first stream's data leaves with the end of the handshake.
func NewSession(c *Carrier) (*Session, error) {
	s := &Session{operator: c.operator, pipe: newPipe()}
	rand.Read(s.id[:])
	err := c.Full()
	if err == nil {
		err = binary.Write(c.inner, binary.BigEndian, hello{Version: version, Session: s.id})
	}
	if err == nil {
		err = s.take(c, 0)
	}
	if err != nil {
		c.Close()
		return nil, fmt.Errorf("opening a session: %w", anonymous(err))
	}
	config := muxConfig(0)
	if s.mux, err = yamux.Client(credit.Repay(s.pipe, config, downDoublings), config, nil); err != nil {
		s.pipe.Close()
		return nil, err
	}
	return s, nil
}

// Attach moves the session to c, in one round trip. The carrier that it had is
// given up first, so a session is detached after an Attach that fails.
//
// [ErrUnknownSession] ends the session and leaves c good for [NewSession].
// In every other case Attach takes c.
func (s *Session) Attach(ctx context.Context, c *Carrier) error {
	s.attaching.Lock()
	defer s.attaching.Unlock()
	s.turn++
	p := s.pipe
	p.mu.Lock()
	p.leg.lose()
	p.leg.dropDoubt()
	h := hello{version, s.id, s.turn, p.in.end}
	ended := p.err != nil
	p.mu.Unlock()
	if ended {
		return ErrUnknownSession
	}

	// Whoever learns a session's name can take it over, so another operator must not.
	var w welcome
	var err error
	if c.operator.Equal(s.operator) {
		w, err = c.resume(ctx, h)
	}
	if err == nil && !w.Known {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.fail(ErrUnknownSession)
		return ErrUnknownSession
	}
	if err == nil {
		err = s.take(c, w.Received)
	}
	if err != nil {
		c.Close()
		return fmt.Errorf("resuming the session: %w", anonymous(err))
	}
	return nil
}

func (c *Carrier) resume(ctx context.Context, h hello) (w welcome, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.patience)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { c.Close() })
	if err = binary.Write(c.inner, binary.BigEndian, h); err == nil {
		err = binary.Read(c.inner, binary.BigEndian, &w)
	}
	if !stop() {
		err = ctx.Err()
	}
	return w, err
}

func (s *Session) take(c *Carrier, offset uint64) error {
	l := &leg{conn: c.inner, closer: c, pings: true, patience: c.patience, rhythm: c.rhythm}
	s.pipe.mu.Lock()
	defer s.pipe.mu.Unlock()
	if err := s.pipe.attach(l, offset); err != nil {
		return err
	}
	go l.run()
	return nil
}

// Open opens a stream to target, a "host:port" that the portal resolves. It
// does not wait for the portal: a [Refusal] comes from the stream's Read.
func (s *Session) Open(ctx context.Context, target string) (*Stream, error) {
	if len(target) > maxTarget {
		return nil, fmt.Errorf("a destination may have %d bytes at most", maxTarget)
	}
	raw, err := s.mux.OpenStream(ctx)
	if err != nil {
		return nil, err
	}
	stream := &Stream{Conn: raw, raw: raw}
	if _, err := stream.Write(appendTarget(nil, target)); err != nil {
		stream.Abort()
		return nil, err
	}
	return stream, nil
}

// Detached returns a channel that is closed once the present carrier is lost,
// as it also is when the session ends. Each Attach makes a new channel.
func (s *Session) Detached() <-chan struct{} {
	s.pipe.mu.Lock()
	defer s.pipe.mu.Unlock()
	return s.pipe.leg.lost
}

// Doubts delivers a context whenever an answer is late on the present carrier. That
// is the time to look for another. The context ends if the carrier answers after all,
// or the session moves to a new one.
func (s *Session) Doubts() <-chan context.Context { return s.pipe.doubts }

// Done returns a channel that is closed once the session has ended.
func (s *Session) Done() <-chan struct{} { return s.pipe.done }

// Err says why the session ended, and is nil until it has.
func (s *Session) Err() error {
	s.pipe.mu.Lock()
	defer s.pipe.mu.Unlock()
	return s.pipe.err
}

// Streams counts the open streams. A session with none is not worth the round
// trip that resuming it costs.
func (s *Session) Streams() int { return s.mux.NumStreams() }

// Close ends the session and breaks its streams.
func (s *Session) Close() error { return s.mux.Close() }
