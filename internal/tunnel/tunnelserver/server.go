// Package tunnelserver is the portal's end of the tunnel that package tunnel describes.
// It does the TLS handshake on each connection that a relay forwards, keeps clients'
// sessions, and connects their streams to their destinations.
//
// It trusts neither clients nor relays. Everything that they can make it hold has a
// limit, which is shared fairly among relays and then among each relay's clients.
package tunnelserver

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
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/resumable"
)

const (
	// maxHandshakes bounds the connections that have yet to name a session.
	maxHandshakes = 8192
	// helloTimeout is how long they may take, and suits the slowest line. Idle ones
	// cannot fill the portal meanwhile, because they are evicted to make room.
	helloTimeout = time.Minute
	// admitTimeout is the longest that a handshake may wait for a processor. A client that heard
	// nothing for much longer would conclude that its relay forwards nothing.
	admitTimeout = 2 * time.Second
)

// cheapCurves leaves out P-384 and P-521, which an attacker could choose to make a handshake costly.
var cheapCurves = []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256}

// DialFunc opens a connection.
type DialFunc = func(ctx context.Context, addr string) (net.Conn, error)

type ownerKey struct{}

// WithOwner returns the context of a dial that is made for someone.
func WithOwner(ctx context.Context, owner quota.Owner) context.Context {
	return context.WithValue(ctx, ownerKey{}, owner)
}

// OwnerOf returns for whom [Config.Dial] has been called.
func OwnerOf(ctx context.Context) quota.Owner {
	owner, _ := ctx.Value(ownerKey{}).(quota.Owner)
	return owner
}

// Config configures a [Server].
type Config struct {
	// Key is the operator's.
	Key ed25519.PrivateKey
	// Portal is the portal's own key, by which clients that have left it ask for it.
	Portal record.Key
	// Pass, if not nil, copies a client's stream to and from another portal until ctx ends.
	// That portal gives it to Serve, with [Origin.Portal] set. An error, which may be a
	// [tunnel.Refusal], means that the copying never began.
	Pass func(ctx context.Context, portal record.Key, owner quota.Owner, stream net.Conn) error
	// Dial connects to a target, which is whatever string a client sent. It
	// applies the exit policy, and may return a [tunnel.Refusal].
	Dial DialFunc
	// Answered, if not nil, is told when a connection from Dial has brought its first bytes.
	Answered func(owner quota.Owner, target string)
	// DialUDP, if not nil, does the same for UDP: each Read and Write is one datagram.
	DialUDP DialFunc
	// Admit, if not nil, waits for a processor for a handshake, and reports whether one came: see package admission.
	Admit func(ctx context.Context, owner quota.Owner, known bool) bool
	// Time, if not nil, says what is certain about the network's time.
	Time func() timebound.Span
	// Bulletin, if not nil, returns a bulletin by its name. It must not copy one, since no limit counts that memory.
	Bulletin func(name string) []byte

	// These limits are shared as package quota describes. Zero means the default in brackets.
	MaxSessions int   // with a connection or without [100,000]
	MaxSockets  int   // to targets, one for each stream [100,000]
	MaxBuffered int64 // bytes that wait in sessions [1 GiB]
	MaxRate     int64 // bytes a second to and from targets, together [no limit]
}

// A Server is the portal's end of many sessions.
type Server struct {
	cfg     Config
	cert    []byte
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	handshakes, slots, sockets, memory *quota.Pool
	lingering                          *quota.Pool // see session.waitingRoom
	rate                               *quota.Rate
	bequests                           *rate.Limiter // see maxBequests
	offers                             offers
	supplies                           supplies
	intake, headroom                   atomic.Int64 // bytes since the buffers were counted, and how many call for that again
	mayExceed                          chan struct{}
	carried                            atomic.Int64
	refusals                           sync.Map // by relay, the time of the last

	mu       sync.Mutex
	sessions map[resumable.SessionID]*session
	ended    endedSessions
}

// New returns a server, which runs until it is closed.
func New(cfg Config) (*Server, error) {
	if len(cfg.Key) != ed25519.PrivateKeySize {
		return nil, errors.New("the operator's key is not an Ed25519 private key")
	}
	// The certificate holds only the two keys, and a random serial number by which clients notice a restart.
	blank := &x509.Certificate{SubjectKeyId: cfg.Portal[:]}
	der, err := x509.CreateCertificate(rand.Reader, blank, blank, cfg.Key.Public(), cfg.Key)
	if err != nil {
		return nil, fmt.Errorf("making the portal's certificate: %w", err)
	}
	maxSockets, maxBuffered := int64(cmp.Or(cfg.MaxSockets, 100_000)), cmp.Or(cfg.MaxBuffered, 1<<30)
	s := &Server{
		cfg: cfg, cert: der, sessions: map[resumable.SessionID]*session{}, ended: endedSessions{newGeneration(), newGeneration()},
		handshakes: quota.NewPool(maxHandshakes),
		slots:      quota.NewPool(int64(cmp.Or(cfg.MaxSessions, 100_000))),
		sockets:    quota.NewPool(maxSockets),
		memory:     quota.NewPool(maxBuffered),
		lingering:  quota.NewPool(max(maxStreams/2, min(maxSockets/4, maxBuffered/stalledCost))),
		rate:       quota.NewRate(cfg.MaxRate),
		bequests:   rate.NewLimiter(rate.Every(bequestEvery), maxBequests),
		supplies:   newSupplies(),
		offers:     offers{room: quota.NewPool(maxOffers)},
	}
	s.cfg.MaxBuffered, s.mayExceed = maxBuffered, make(chan struct{}, 1)
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.running.Go(s.chargeMemory)
	return s, nil
}

// Serve takes a connection that a relay forwarded, and returns once it has ended
// and is closed. The connection's session, if any, waits for another.
func (s *Server) Serve(raw net.Conn, from Origin) {
	raw = line.Cork(raw)
	// Each relay gets its own timing for what the portal sends through it.
	shape := carrier.Secret(s.cfg.Key.Seed()).Derive("shape for " + strings.Join(from.Relay, "/"))
	conn := &resumable.Conn{Closer: raw, Timing: resumable.TimingOf(carrier.Shape(shape[:]))}
	if from.Lifeline {
		conn.Timing = conn.Timing.Unhurried()
	}
	session := s.handshake(raw, conn, from)
	if session == nil {
		raw.Close()
		return
	}
	if from.Joined != nil {
		from.Joined()
	}
	if from.Roll != nil {
		from.Roll.conns.Store(conn, nil)
		defer from.Roll.conns.Delete(conn)
	}
	conn.Run()
	session.disconnected(conn)
}

// handshake runs TLS over raw, as conn's transport. It returns the session that conn has joined, or nil.
func (s *Server) handshake(raw net.Conn, conn *resumable.Conn, from Origin) *session {
	ctx, cancel := context.WithTimeout(s.ctx, helloTimeout)
	defer cancel()
	slot := s.handshakes.Take(from.owner(), func() { s.refuse(from, cancel) })
	noRoom := func() { raw.Write([]byte{tunnel.NoRoom}) }
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	if slot == nil {
		s.refuse(from, noRoom)
		return nil
	}
	defer slot.Close()
	var ticket tunnel.Ticket
	// Admission comes after the ClientHello, or a client could be admitted now and cause the work later.
	conn.Transport = line.TLSServer(raw, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		admitting, cancel := context.WithTimeout(ctx, admitTimeout)
		defer cancel()
		if s.cfg.Admit != nil && !s.cfg.Admit(admitting, from.owner(), !from.NotInService && !from.Lifeline) {
			s.refuse(from, noRoom)
			raw.Close() // before TLS can spend a write on an alert
			return nil, tunnel.ErrRelayFull
		}
		vacancy := s.vacancy(from)
		if vacancy == tunnel.HasRoom && !from.Portal {
			ticket = s.offers.add(from)
		} else {
			rand.Read(ticket[:])
		}
		return s.tlsConfig(vacancy, ticket), nil
	}})
	session := s.readHello(conn, from)
	if session != nil {
		s.offers.take(ticket)
	}
	return session
}

func (s *Server) tlsConfig(vacancy tunnel.Vacancy, ticket tunnel.Ticket) *tls.Config {
	s.mu.Lock()
	staple := slices.Concat([]byte{byte(vacancy)}, s.ended.newer.tag[:], ticket[:])
	s.mu.Unlock()
	cert := tls.Certificate{Certificate: [][]byte{s.cert}, PrivateKey: s.cfg.Key, OCSPStaple: staple}
	return &tls.Config{
		Certificates:                []tls.Certificate{cert},
		MinVersion:                  tls.VersionTLS13,
		SessionTicketsDisabled:      true,
		CurvePreferences:            cheapCurves,
		DynamicRecordSizingDisabled: true,
	}
}

// readHello joins conn to the session that its client opens or resumes, and returns that session or nil.
func (s *Server) readHello(conn *resumable.Conn, from Origin) *session {
	var h resumable.Hello
	switch {
	case binary.Read(conn.Transport, binary.BigEndian, &h) != nil || h.Version != resumable.Version:
		return nil
	case h.Turn == echoTurn:
		answerEcho(conn.Transport)
		return nil
	case from.NotInService, h.Turn == 0 && from.Portal:
		return nil
	}
	conn.Transport = countedTransport{conn.Transport, s}
	// A later turn may open a session too, if the first was lost.
	relay, known := from, true
	if from.Portal {
		relay, known = s.offers.take(ticketOf(h.Session))
	}
	if known {
		if session := s.open(h, conn, relay, !from.Portal); session != nil || h.Turn == 0 {
			return session
		}
	}
	s.mu.Lock()
	session := s.sessions[h.Session]
	s.mu.Unlock()
	if session != nil && session.resume(h, conn, from) {
		return session
	}
	resumable.Reject(conn.Transport)
	return nil
}

// open starts a session on conn, which is direct if it came from a relay. It returns nil if the ID is in use, or may have been.
func (s *Server) open(h resumable.Hello, conn *resumable.Conn, from Origin, direct bool) *session {
	s.mu.Lock()
	defer s.mu.Unlock()
	id := h.Session
	if s.ctx.Err() != nil || s.sessions[id] != nil || !s.ended.mayOpen(h) {
		return nil
	}
	ctx, end := context.WithCancelCause(s.ctx)
	session := s.newSession(ctx, h.Turn, conn, from, func() { end(resumable.ErrEvicted) })
	if !direct {
		session.endDirect()
	}
	s.sessions[id] = session
	s.running.Go(func() {
		session.serve()
		end(nil)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.sessions, id)
		s.ended.add(id)
	})
	return session
}

// Carried returns the bytes to and from targets so far.
func (s *Server) Carried() int64 { return s.carried.Load() }

// Sessions counts the sessions, with or without a connection.
func (s *Server) Sessions() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.sessions)
}

// Sockets counts the open streams of all sessions.
func (s *Server) Sockets() int { return int(s.sockets.Held()) }

// Close ends every session, and waits for their streams. It leaves what remains of finished uploads to the kernel.
func (s *Server) Close() {
	s.mu.Lock()
	s.stop()
	s.mu.Unlock()
	s.running.Wait()
}
