package tunnel

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-yamux/v5"

	"example.com/hopscotch/internal/proto/timebound"
)

const (
	defaultMaxSessions = 100_000

	// exitTimeout bounds reading a stream's target and connecting to it.
	exitTimeout = 30 * time.Second
)

// ServerConfig configures a [Server].
type ServerConfig struct {
	// Key is the operator's.
	Key ed25519.PrivateKey
	// Dial connects to a target, which is whatever string a client sent. It
	// applies the exit policy, and may return a [Refusal].
	Dial DialFunc
	// Time, if not nil, says what is certain about the network's time.
	Time func() timebound.Span
	// MaxSessions bounds the sessions. Zero means 100,000.
	MaxSessions int
	// MaxBuffered is the budget, in bytes, for the buffers of all sessions.
	// Beyond it, those that hold the most are ended. Zero means 1 GiB.
	MaxBuffered int64
}

// A Server is the portal's end of many sessions.
type Server struct {
	cfg     ServerConfig
	tls     *tls.Config
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu       sync.Mutex
	sessions map[sessionID]*served
}

// served is the portal's end of one session.
type served struct {
	*pipe
	turn uint32 // of the hello that brought the latest carrier; under the pipe's lock

	streams atomic.Int64
	busy    atomic.Int64 // streams that are not waiting for the client's data
	passed  atomic.Int64 // of the bytes that yamux took from the pipe, those it no longer holds
}

// NewServer returns a server, which runs until it is closed.
func NewServer(cfg ServerConfig) (*Server, error) {
	if len(cfg.Key) != ed25519.PrivateKeySize {
		return nil, errors.New("the operator's key is not an Ed25519 private key")
	}
	// It says nothing but the key and a random serial number: see Carrier.Portal.
	blank := &x509.Certificate{}
	der, err := x509.CreateCertificate(rand.Reader, blank, blank, cfg.Key.Public(), cfg.Key)
	if err != nil {
		return nil, fmt.Errorf("making the portal's certificate: %w", err)
	}
	if cfg.MaxSessions == 0 {
		cfg.MaxSessions = defaultMaxSessions
	}
	if cfg.MaxBuffered == 0 {
		cfg.MaxBuffered = defaultMaxBuffered
	}
	s := &Server{cfg: cfg, sessions: map[sessionID]*served{}, tls: &tls.Config{
		Certificates:                []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: cfg.Key}},
		MinVersion:                  tls.VersionTLS13,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.running.Go(s.keepBudget)
	return s, nil
}

// Serve takes a carrier that a relay forwarded, and returns once it has ended
// and is closed. The carrier's session, if any, waits for another.
func (s *Server) Serve(carrier net.Conn) {
	ctx, cancel := context.WithTimeout(s.ctx, helloTimeout)
	stop := context.AfterFunc(ctx, func() { carrier.Close() })
	l := &leg{conn: tls.Server(carrier, s.tls), closer: carrier, patience: portalPatience}
	attached := s.greet(l)
	stop()
	cancel()
	if attached {
		l.run()
	} else {
		carrier.Close()
	}
}

// greet attaches l to the session that its client names.
func (s *Server) greet(l *leg) bool {
	for range 2 {
		var h hello
		if binary.Read(l.conn, binary.BigEndian, &h) != nil || h.Version != version {
			return false
		}
		if h.Turn == 0 {
			return s.open(h.Session, l)
		}
		s.mu.Lock()
		session := s.sessions[h.Session]
		s.mu.Unlock()
		if session != nil && session.resume(h, l) {
			return true
		}
		if binary.Write(l.conn, binary.BigEndian, welcome{}) != nil {
			return false
		}
	}
	return false
}

func (s *served) resume(h hello, l *leg) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h.Turn <= s.turn {
		return false
	}
	s.turn = h.Turn
	greeting, err := binary.Append(nil, binary.BigEndian, welcome{true, s.in.end})
	l.greeting = greeting
	return err == nil && s.attach(l, h.Received) == nil
}

func (s *Server) open(id sessionID, l *leg) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil || s.sessions[id] != nil || len(s.sessions) >= s.cfg.MaxSessions && !s.evict() {
		return false
	}
	p := newPipe()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.attach(l, 0) != nil {
		return false
	}
	session := &served{pipe: p}
	s.sessions[id] = session
	s.running.Go(func() {
		s.serveStreams(session)
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.sessions[id] == session {
			delete(s.sessions, id)
		}
	})
	return true
}

// evict ends a session that has no carrier, if a sample finds one, so that
// sessions opened and abandoned cannot fill the portal. The caller holds mu.
func (s *Server) evict() bool {
	sample := 64
	for id, session := range s.sessions {
		session.mu.Lock()
		detached := session.leg.isLost
		if detached {
			session.fail(errNoCarrier)
			delete(s.sessions, id)
		}
		session.mu.Unlock()
		if sample--; detached || sample == 0 {
			return detached
		}
	}
	return false
}

func (s *Server) serveStreams(session *served) {
	defer session.Close()
	mux, err := yamux.Server(session.pipe, muxConfig(maxStreams, upWindow), nil)
	if err != nil {
		return
	}
	defer mux.Close()
	defer context.AfterFunc(s.ctx, func() { mux.Close() })()
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	// A stream that its client has reset no longer counts in yamux, but may
	// still be dialing or draining.
	slots := make(chan struct{}, 2*maxStreams)
	for {
		raw, err := mux.AcceptStream()
		if err != nil {
			return
		}
		select {
		case slots <- struct{}{}:
			stream := session.meter(&Stream{Conn: raw, raw: raw})
			s.running.Go(func() {
				s.exit(ctx, stream)
				stream.release()
				<-slots
			})
		default:
			raw.Reset()
		}
	}
}

// exit connects a stream to its target, until either or the session ends.
func (s *Server) exit(ctx context.Context, stream *metered) {
	deadline := time.Now().Add(exitTimeout)
	stream.SetReadDeadline(deadline)
	target, err := readTarget(stream)
	if err != nil {
		stream.Abort()
		return
	}
	stream.SetReadDeadline(time.Time{})
	if target == timeTarget {
		s.tellTime(stream)
		return
	}
	dialing, cancel := context.WithDeadline(ctx, deadline)
	conn, err := s.cfg.Dial(dialing, target)
	cancel()
	if err != nil {
		stream.raw.ResetWithError(uint32(refusalFor(err)))
		return
	}
	defer context.AfterFunc(ctx, func() { Abort(conn) })()
	Join(stream, conn)
}

// Sessions counts the sessions, with or without a carrier.
func (s *Server) Sessions() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.sessions)
}

// Close ends every session, and waits for their streams.
func (s *Server) Close() {
	s.mu.Lock()
	s.stop()
	s.mu.Unlock()
	s.running.Wait()
}
