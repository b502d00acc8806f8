package tunnel

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-yamux/v5"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
)

const (
	// maxHandshakes bounds the connections that have yet to name a session.
	maxHandshakes = 8192

	// exitTimeout bounds reading a stream's target and connecting to it.
	exitTimeout = 30 * time.Second
)

// cheapCurves leaves out P-384 and P-521, which an attacker could choose to make a handshake costly.
var cheapCurves = []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256}

// ServerConfig configures a [Server].
type ServerConfig struct {
	// Key is the operator's.
	Key ed25519.PrivateKey
	// Portal is the portal's own key, by which clients that have left it ask for it.
	Portal record.Key
	// Pass, if not nil, takes clients back to the portals that they have left.
	Pass PassFunc
	// Dial connects to a target, which is whatever string a client sent. It
	// applies the exit policy, and may return a [Refusal].
	Dial DialFunc
	// Admit waits for a processor for a handshake, and reports whether one came: see package admission.
	Admit func(ctx context.Context, owner quota.Owner, known bool) bool
	// Time, if not nil, says what is certain about the network's time.
	Time func() timebound.Span

	// The limits below are shared fairly among relays, and among each relay's
	// clients: see package quota. Zero means the default in brackets.

	MaxSessions int   // with a connection or without [100,000]
	MaxSockets  int   // to targets, one for each stream [100,000]
	MaxBuffered int64 // bytes that wait in sessions [1 GiB]
	MaxRate     int64 // bytes a second to and from targets, together [no limit]
}

// A Server is the portal's end of many sessions.
type Server struct {
	cfg     ServerConfig
	cert    []byte
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	handshakes, places, sockets, memory *quota.Pool
	rate                                *quota.Rate

	mu       sync.Mutex
	sessions map[sessionID]*served
}

// served is the portal's end of one session.
type served struct {
	*resumable
	// These are under its lock.
	direct    bool   // the latest connection came from a relay, and not from another portal
	lastRelay Origin // that of the latest such connection, which pays for the session

	owner   atomic.Pointer[quota.Owner]
	share   share
	giveWay func() // ends the session, and tells its client that the portal is full
	audited int64  // bytes in its claim on memory; belongs to audit

	streams atomic.Int64
	busy    atomic.Int64 // streams that are not waiting for the client's data
	writing atomic.Int64 // streams that are waiting to pass on their target's data
	passed  atomic.Int64 // of the bytes that yamux has read, those it no longer holds
}

// NewServer returns a server, which runs until it is closed.
func NewServer(cfg ServerConfig) (*Server, error) {
	if len(cfg.Key) != ed25519.PrivateKeySize {
		return nil, errors.New("the operator's key is not an Ed25519 private key")
	}
	// It says nothing but the two keys and a random serial number: see portalID.
	blank := &x509.Certificate{SubjectKeyId: cfg.Portal[:]}
	der, err := x509.CreateCertificate(rand.Reader, blank, blank, cfg.Key.Public(), cfg.Key)
	if err != nil {
		return nil, fmt.Errorf("making the portal's certificate: %w", err)
	}
	s := &Server{
		cfg: cfg, cert: der, sessions: map[sessionID]*served{},
		handshakes: quota.NewPool(maxHandshakes),
		places:     quota.NewPool(int64(cmp.Or(cfg.MaxSessions, 100_000))),
		sockets:    quota.NewPool(int64(cmp.Or(cfg.MaxSockets, 100_000))),
		memory:     quota.NewPool(cmp.Or(cfg.MaxBuffered, 1<<30)),
		rate:       quota.NewRate(cfg.MaxRate),
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.running.Go(s.keepAuditing)
	return s, nil
}

// tlsConfig is for a handshake that says whether there is room.
func (s *Server) tlsConfig(room vacancy) *tls.Config {
	cert := tls.Certificate{Certificate: [][]byte{s.cert}, PrivateKey: s.cfg.Key, OCSPStaple: []byte{byte(room)}}
	return &tls.Config{
		Certificates:                []tls.Certificate{cert},
		MinVersion:                  tls.VersionTLS13,
		SessionTicketsDisabled:      true,
		CurvePreferences:            cheapCurves,
		DynamicRecordSizingDisabled: true,
	}
}

// Serve takes a connection that a relay forwarded, and returns once it has ended
// and is closed. The connection's session, if any, waits for another.
func (s *Server) Serve(conn net.Conn, from Origin) {
	conn = line.Cork(conn)
	a := &attachment{closer: conn, rhythm: rhythmOf(s.shapeOf(from))}
	session := s.handshake(conn, a, from)
	if session == nil {
		conn.Close()
		return
	}
	a.run()
	session.mu.Lock()
	defer session.mu.Unlock()
	if session.latest == a {
		session.chargeTo(session.lastRelay.lingering())
	}
}

// shapeOf gives each relay a shape for what the portal sends through it.
func (s *Server) shapeOf(from Origin) carrier.Shape {
	key := carrier.Secret(s.cfg.Key.Seed()).Derive("shape for " + strings.Join(from.Relay, "/"))
	return carrier.Shape(key[:])
}

// gateWait is how long a handshake may wait for its turn. A client that hears
// nothing for much longer takes its relay for one that forwards nothing.
const gateWait = 200 * time.Millisecond

// handshake runs TLS and reads the hello. It returns the session that a has joined, or nil.
func (s *Server) handshake(conn net.Conn, a *attachment, from Origin) *served {
	ctx, cancel := context.WithTimeout(s.ctx, helloTimeout)
	defer cancel()
	place := s.handshakes.Take(from.owner(), cancel)
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if place == nil {
		sayNoRoom(conn)
		return nil
	}
	defer place.Close()
	// The gate comes after the client's hello, or a client could pass it and save the work for later.
	a.conn = tls.Server(conn, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		prompt, cancel := context.WithTimeout(ctx, gateWait)
		defer cancel()
		if !s.cfg.Admit(prompt, from.owner(), !from.NotInService) {
			sayNoRoom(conn)
			conn.Close() // before TLS can spend a write on an alert
			return nil, ErrRelayFull
		}
		return s.tlsConfig(s.vacancy(from)), nil
	}})
	return s.greet(a, from)
}

// greet attaches a to the session that its client names.
func (s *Server) greet(a *attachment, from Origin) *served {
	var h hello
	switch {
	case binary.Read(a.conn, binary.BigEndian, &h) != nil || h.Version != version:
		return nil
	case h.Turn == echoTurn:
		answerEcho(a.conn)
		return nil
	case from.NotInService, h.Turn == 0 && from.Portal:
		return nil
	case h.Turn == 0:
		return s.open(h.Session, a, from)
	}
	s.mu.Lock()
	session := s.sessions[h.Session]
	s.mu.Unlock()
	if session != nil && session.resume(h, a, from) {
		return session
	}
	var unknown [frameHeaderSize]byte
	frameHeader{kind: frameClose}.put(unknown[:])
	a.conn.Write(unknown[:])
	io.Copy(io.Discard, io.LimitReader(a.conn, chunkSize)) // until the client has read that, and closes
	return nil
}

func (s *served) resume(h hello, a *attachment, from Origin) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err != nil || h.Turn <= s.turn || h.Received < s.out.start || h.Received > s.sent {
		return false
	}
	s.turn, s.direct = h.Turn, !from.Portal
	s.attach(a, h.Received)
	if s.direct {
		s.lastRelay = from
	}
	s.chargeTo(s.lastRelay.owner())
	return true
}

func (s *Server) open(id sessionID, a *attachment, from Origin) *served {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil || s.sessions[id] != nil {
		return nil
	}
	session := &served{resumable: newResumable(), direct: true, lastRelay: from}
	session.mu.Lock()
	defer session.mu.Unlock()
	session.attach(a, 0)
	ctx, end := context.WithCancelCause(s.ctx)
	session.giveWay = func() { end(ErrPortalFull) }
	session.owner.Store(new(from.owner()))
	session.share = s.claim(from.owner(), session.giveWay)
	if !session.share.place.Grow(1) {
		session.fail(ErrPortalFull)
	}
	s.sessions[id] = session
	s.running.Go(func() {
		s.serveStreams(ctx, session)
		session.share.close()
		end(nil)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.sessions, id)
	})
	return session
}

// serveStreams returns when the session has ended, as it does with ctx.
func (s *Server) serveStreams(ctx context.Context, session *served) {
	defer session.Close()
	mux, err := yamux.Server(session.resumable, muxConfig(maxStreams), nil)
	if err != nil {
		return
	}
	defer mux.Close()
	defer context.AfterFunc(ctx, func() {
		session.mu.Lock()
		session.fail(context.Cause(ctx))
		session.mu.Unlock()
		mux.Close()
	})()
	streams, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		raw, err := mux.AcceptStream()
		if err != nil {
			return
		}
		// A stream that its client has reset no longer counts in yamux, but may
		// still be dialing or draining.
		if session.streams.Load() >= 2*maxStreams || !session.share.sockets.Grow(1) {
			raw.ResetWithError(uint32(ErrNoRoom))
			continue
		}
		stream := session.meter(streams, &Stream{Conn: raw, raw: raw}, s.rate)
		s.running.Go(func() {
			s.exit(streams, stream)
			stream.release()
			session.share.sockets.Shrink(1)
		})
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
	if portal, ok := namedPortal(target); ok {
		s.pass(stream, portal)
		return
	}
	dialing, cancel := context.WithDeadline(ctx, deadline)
	conn, err := s.cfg.Dial(dialing, target)
	cancel()
	if err != nil {
		stream.refuse(refusalFor(err))
		return
	}
	defer context.AfterFunc(ctx, func() { Abort(conn) })()
	Join(stream, conn)
}

// Sessions counts the sessions, with or without a connection.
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
