package tunnelserver

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/mux"
	"example.com/hopscotch/internal/tunnel/resumable"
)

const (
	// maxStreams bounds the open streams of one session.
	maxStreams = 256
	// exitTimeout bounds reading a stream's target and connecting to it.
	exitTimeout = 30 * time.Second
	// bequestTimeout is how long the kernel has to take a finished upload, when the portal stops or evicts its session.
	bequestTimeout = time.Second
	// What the kernel holds is charged to nobody. So evictions leave it only maxBequests uploads at once, and one more each bequestEvery.
	maxBequests  = 256
	bequestEvery = time.Second
)

// A session is the portal's end of one client's resumable stream.
type session struct {
	server   *Server
	stream   *resumable.Stream
	mux      *mux.Mux        // over stream
	ctx      context.Context // ends when it is evicted, or has drained
	places   places
	released chan struct{} // signalled as each stream ends

	mu        sync.Mutex
	conn      *resumable.Conn // the latest
	lost      time.Time       // when that ended; zero if it has not, or the slot has been yielded
	direct    context.Context // lasts while connections come from relays, and not from another portal
	endDirect func()
	lastRelay Origin // of the latest direct connection; the session is charged to it

	// If any of the three claims is revoked, the session is evicted.
	slot, sockets, memory *quota.Claim
	owner                 atomic.Pointer[quota.Owner]
	evict                 func() // ends the session, and tells its client that the portal is full
	charged               int64  // bytes in the claim on memory; only chargeMemory uses it

	datagrams datagramLimits
	knocks    *Knocks

	streams   atomic.Int64
	lingering atomic.Int64 // streams that only wait for the kernel
	writing   atomic.Int64 // streams that are waiting to pass on their target's data
	copying   atomic.Int64 // streams that are waiting to pass on their client's
}

func (s *Server) newSession(ctx context.Context, turn uint32, conn *resumable.Conn, from Origin, evict func()) *session {
	owner := from.owner()
	created := &session{
		server: s, ctx: ctx, conn: conn, lastRelay: from, evict: evict, datagrams: newDatagramLimits(),
		released: make(chan struct{}, 1),
		slot:     s.slots.Open(owner, evict), sockets: s.sockets.Open(owner, evict), memory: s.memory.Open(owner, evict),
	}
	created.knocks = &Knocks{spare: make(chan struct{}, maxStreams), name: rand.Text(), origin: created.origin, from: s.supplies}
	created.mux, created.stream = tunnel.NewSession(created.accept)
	created.direct, created.endDirect = context.WithCancel(context.Background())
	created.owner.Store(&owner)
	created.stream.Accept(resumable.Hello{Turn: turn}, conn)
	if !created.slot.Grow(1) {
		created.fail(resumable.ErrEvicted)
	}
	return created
}

func (s *session) origin() Origin {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lastRelay
}

// resume moves the session to conn, unless h is out of date.
func (s *session) resume(h resumable.Hello, conn *resumable.Conn, from Origin) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.stream.Accept(h, conn) {
		return false
	}
	if s.conn = conn; from.Portal {
		s.endDirect()
	} else if s.lastRelay = from; s.direct.Err() != nil {
		s.direct, s.endDirect = context.WithCancel(context.Background())
	}
	s.lost = time.Time{}
	s.chargeTo(s.lastRelay.owner())
	return true
}

// disconnected makes the session one of the first to be evicted, unless conn has been replaced.
func (s *session) disconnected(conn *resumable.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn == conn {
		s.lost = time.Now()
		s.chargeTo(s.lastRelay.idleOwner())
	}
}

// fail ends the session. An eviction is a refusal, if there is a client to hear of it.
func (s *session) fail(err error) {
	s.mu.Lock() // so that no connection resumes it meanwhile
	defer s.mu.Unlock()
	if err == resumable.ErrEvicted && !s.stream.Status().Lost {
		s.server.refuse(s.lastRelay, func() { s.stream.Fail(err) })
	} else {
		s.stream.Fail(err)
	}
}

// chargeTo moves all that the session holds to another owner. The caller holds mu.
func (s *session) chargeTo(owner quota.Owner) {
	s.owner.Store(&owner)
	s.slot.Move(owner)
	s.sockets.Move(owner)
	s.memory.Move(owner)
}

// serve waits until the session has ended, and its streams have drained. It returns at once if the session is evicted.
//
// A client hangs up once the portal has its bytes, which a slow target may not have taken yet. Their sockets and memory
// are still charged, as a session's without a connection. [tunnel.Join] gives up on a target that has stopped.
func (s *session) serve() {
	defer s.sockets.Close()
	defer s.memory.Close()
	defer s.stream.Close()
	select {
	case <-s.stream.Done():
	case <-s.ctx.Done():
		s.fail(context.Cause(s.ctx))
	}
	s.slot.Close()
	for s.streams.Load() > 0 && s.ctx.Err() == nil {
		select {
		case <-s.released:
		case <-s.ctx.Done():
		}
	}
}

// accept is called for one stream at a time, and must not wait.
func (s *session) accept(raw *mux.Stream) {
	// A stream that its client has closed no longer counts in the mux, but may still be dialing or draining.
	if s.streams.Load()-s.lingering.Load() >= 2*maxStreams {
		raw.Reset(mux.Reset(tunnel.ErrTooMany))
		return
	}
	if !s.sockets.Grow(1) {
		raw.Reset(mux.Reset(tunnel.ErrNoRoom))
		return
	}
	stream := s.meter(raw)
	release := func() {
		stream.release()
		s.sockets.Shrink(1)
		host.Wake(s.released)
	}
	place := s.places.take(s.ctx, stream)
	if place == nil {
		raw.Reset(mux.Reset(tunnel.ErrTooMany))
		release()
		return
	}
	s.server.running.Go(func() {
		defer release()
		if err := s.serveStream(place); err != nil {
			stream.Reset(mux.Reset(refusalFor(err)))
		}
	})
}

// serveStream connects a stream to its target, and copies until the stream ends or loses its place.
// It returns an error only if it could not connect.
func (s *session) serveStream(place *place) error {
	defer place.free(nil)
	ctx, stream := place.ctx, place.stream
	deadline := time.Now().Add(exitTimeout)
	stream.SetReadDeadline(deadline)
	target, err := readTarget(stream)
	if err != nil {
		stream.Abort()
		return nil
	}
	stream.SetReadDeadline(time.Time{})
	if target == tunnel.TimeTarget {
		s.server.tellTime(stream)
		return nil
	}
	if size := testSizes[target]; size > 0 {
		defer stream.Close()
		stream.SetWriteDeadline(deadline)
		stream.Write(testBytes[:size])
		return nil
	}
	if name, ok := strings.CutPrefix(target, tunnel.BulletinTarget); ok && s.server.cfg.Bulletin != nil {
		defer stream.Close()
		stream.SetWriteDeadline(deadline)
		stream.Write(s.server.cfg.Bulletin(name))
		return nil
	}
	if key, ok := strings.CutPrefix(target, tunnel.PortalTarget); ok && len(key) == len(record.Key{}) {
		return s.passToPortal(ctx, stream, record.Key([]byte(key)))
	}
	if place.spare {
		return tunnel.ErrTooMany
	}
	stream.call = tunnel.MayBeCall(target)
	dial := s.server.cfg.Dial
	target, udp := strings.CutSuffix(target, tunnel.UDPSuffix)
	target, confirm := strings.CutSuffix(target, tunnel.ConfirmSuffix)
	if udp {
		dial = s.server.cfg.DialUDP
	}
	if dial == nil {
		return tunnel.ErrNotAllowed
	}
	dialing, cancel := context.WithDeadline(context.WithValue(ctx, knocksKey{}, s.knocks), deadline)
	conn, err := dial(WithOwner(dialing, *s.owner.Load()), target)
	cancel()
	if err != nil {
		return err
	}
	conn = tunnel.Guard(conn)
	place.site.Store(&conn)
	defer context.AfterFunc(ctx, func() {
		if context.Cause(ctx) == errGaveWay && stream.drained.Load() {
			conn.Close()
		} else if !udp && stream.finished() && (s.server.ctx.Err() != nil || s.server.bequests.Allow()) {
			tunnel.Bequeath(conn, bequestTimeout)
		} else {
			tunnel.Abort(conn)
		}
	})()
	if udp {
		tunnel.Join(tunnel.Datagrams(stream), &limitedSocket{Conn: conn, limits: s.datagrams, knocks: s.knocks})
	} else {
		if confirm {
			stream.Write([]byte{0}) // If that fails, so does Join.
		}
		if answered := s.server.cfg.Answered; answered != nil {
			stream.firstWrite = func() { answered(*s.owner.Load(), target) }
		}
		tunnel.Join(stream, tunnel.Linger(conn, s.waitingRoom(place)))
	}
	return nil
}

// waitingRoom is for a stream that only waits for the kernel to send the end of its upload. That takes
// a share of the portal's room for such, in exchange for its place, so one site cannot fill a session with them.
func (s *session) waitingRoom(place *place) tunnel.WaitingRoom {
	return func(ctx context.Context, wait func(context.Context)) {
		ctx, giveWay := context.WithCancel(ctx)
		defer giveWay()
		share := s.server.lingering.Take(*s.owner.Load(), giveWay)
		if share == nil {
			return
		}
		defer share.Close()
		s.lingering.Add(1)
		defer s.lingering.Add(-1)
		place.vacated.Store(true)
		wait(ctx)
	}
}

var (
	testBytes [tunnel.TestBytes]byte
	testSizes = map[string]int{tunnel.TestTarget: tunnel.TestBytes, tunnel.PieceTarget: tunnel.PieceBytes}
)

func readTarget(r io.Reader) (string, error) {
	var length [1]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return "", err
	}
	target := make([]byte, length[0])
	_, err := io.ReadFull(r, target)
	return string(target), err
}

func (s *Server) tellTime(stream io.WriteCloser) {
	defer stream.Close()
	var span timebound.Span
	if s.cfg.Time != nil {
		span = s.cfg.Time()
	}
	answer := tunnel.TimeAnswer{Earliest: max(span.Earliest.UnixMilli(), 0), Latest: max(span.Latest.UnixMilli(), 0)}
	binary.Write(stream, binary.BigEndian, answer)
}

// passToPortal joins a client's stream to another portal, for as long as the client's connections
// come from relays. Otherwise a client could nest sessions, and have portals carry the same bytes many times.
func (s *session) passToPortal(ctx context.Context, stream net.Conn, portal record.Key) error {
	s.mu.Lock()
	direct := s.direct
	s.mu.Unlock()
	if direct.Err() != nil || s.server.cfg.Pass == nil {
		return tunnel.ErrNotAllowed
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(direct, cancel)()
	return s.server.cfg.Pass(ctx, portal, *s.owner.Load(), stream)
}

func refusalFor(err error) tunnel.Refusal {
	if r, ok := errors.AsType[tunnel.Refusal](err); ok {
		return r
	}
	if _, ok := errors.AsType[*net.DNSError](err); ok && !os.IsTimeout(err) {
		return tunnel.ErrNoSuchHost
	}
	if host.IsRefused(err) {
		return tunnel.ErrRefused
	}
	return tunnel.ErrUnreachable
}
