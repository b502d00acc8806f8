package tunnel

import (
	"context"
	"io"
	"maps"
	"slices"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
)

const (
	// auditEvery is how often the sessions' buffers are counted. They can exceed
	// their limit by what the portal's links deliver in that time.
	auditEvery = 500 * time.Millisecond

	// streamCost is the size of the buffers with which Join copies a stream. A
	// session's first freeStreams, about what a browser keeps open, are not charged:
	// otherwise a crowd of idle clients would use up the allowance of memory.
	streamCost  = 2 * chunkSize
	freeStreams = 64
	// stalledCost is charged for a stream whose target's bytes cannot be passed on.
	// The kernel then holds at least this much for its socket.
	stalledCost = 128 << 10
)

// An Origin is who is charged for a connection, and for the session on it.
type Origin struct {
	Relay  quota.Owner
	Client quota.Owner // below the relay, and by its word
	// NotInService lets a connection show that the path works, and gives it no session.
	NotInService bool
	// Portal says that Relay is another portal. Its connections can only resume sessions,
	// and those are still charged to their last relay, so a move gains nobody a share.
	Portal bool
}

func (o Origin) owner() quota.Owner { return slices.Concat(o.Relay, o.Client) }

// lingering owns all of a relay's sessions that have no connection. Abandoning
// sessions thus costs other clients nothing but their own abandoned ones.
func (o Origin) lingering() quota.Owner { return slices.Concat(o.Relay, quota.Owner{quota.Idle}) }

// A share is what one session holds of the portal. If any part of it must give
// way, the session ends.
type share struct {
	place, sockets, memory *quota.Claim
}

// claim returns a share that holds nothing yet.
func (s *Server) claim(owner quota.Owner, revoke func()) share {
	return share{s.places.Open(owner, revoke), s.sockets.Open(owner, revoke), s.memory.Open(owner, revoke)}
}

func (s share) move(owner quota.Owner) {
	s.place.Move(owner)
	s.sockets.Move(owner)
	s.memory.Move(owner)
}

func (s share) close() {
	s.place.Close()
	s.sockets.Close()
	s.memory.Close()
}

// chargeTo moves all that the session holds to another owner. The caller holds the
// session's lock, which keeps moves in order.
func (s *served) chargeTo(owner quota.Owner) {
	s.owner.Store(&owner)
	s.share.move(owner)
}

// vacancy says whether a connection may open a session.
func (s *Server) vacancy(from Origin) vacancy {
	switch {
	case from.NotInService:
		return notInService
	case from.Portal: // Its session has a place already.
	case !s.places.HasRoom(from.owner()), !s.sockets.HasRoom(from.owner()):
		return portalFull
	}
	return hasRoom
}

func (s *Server) keepAuditing() {
	for host.Sleep(s.ctx, auditEvery) {
		s.audit()
	}
}

// audit brings each session's claim on memory up to date. Those that have
// shrunk go first, so that nobody gives way for bytes that are gone.
func (s *Server) audit() {
	s.mu.Lock()
	sessions := slices.Collect(maps.Values(s.sessions))
	s.mu.Unlock()
	grown := map[*served]int64{}
	for _, session := range sessions {
		change := session.held() - session.audited
		session.audited += change
		if change > 0 {
			grown[session] = change
		} else if change < 0 {
			session.share.memory.Shrink(-change)
		}
	}
	for session, change := range grown {
		if !session.share.memory.Grow(change) {
			session.giveWay()
		}
	}
}

// held estimates the bytes that the session has buffered. One that has ended
// is about to free them.
func (s *served) held() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err != nil {
		return 0
	}
	// yamux does not say what it holds, so we count what went in and has not come
	// out. That overstates it by frame headers and dropped data, so the count is
	// reset whenever yamux must be empty. It is if every stream is waiting for data
	// and it has room to send: without that room it stalls Read and AcceptStream.
	muxEmpty := s.busy.Load() == 0 && s.out.len() < window/2
	if muxEmpty {
		s.passed.Store(int64(s.in.start))
	}
	inMux := max(0, int64(s.in.start)-s.passed.Load())
	inStreams := max(0, s.streams.Load()-freeStreams)*streamCost + s.writing.Load()*stalledCost
	return inMux + int64(s.in.len()+s.out.len()) + inStreams
}

// A metered stream keeps its session's counts up to date, and waits for its share
// of the portal's rate. It has one reader at a time.
type metered struct {
	*Stream
	ctx     context.Context
	session *served
	rate    *quota.Rate
	drained bool // Read has returned io.EOF, so the stream no longer counts as busy
}

func (s *served) meter(ctx context.Context, stream *Stream, rate *quota.Rate) *metered {
	s.streams.Add(1)
	s.busy.Add(1)
	return &metered{Stream: stream, ctx: ctx, session: s, rate: rate}
}

func (m *metered) Read(p []byte) (int, error) {
	if m.drained {
		return 0, io.EOF
	}
	m.session.busy.Add(-1)
	n, err := m.Stream.Read(p)
	m.session.passed.Add(int64(n))
	m.drained = err == io.EOF
	if !m.drained {
		m.session.busy.Add(1)
	}
	if err == nil {
		err = m.rate.Wait(m.ctx, *m.session.owner.Load(), n)
	}
	return n, err
}

func (m *metered) Write(p []byte) (int, error) {
	m.session.writing.Add(1)
	defer m.session.writing.Add(-1)
	if err := m.rate.Wait(m.ctx, *m.session.owner.Load(), len(p)); err != nil {
		return 0, err
	}
	return m.Stream.Write(p)
}

// release takes the stream out of the counts, after its last Read.
func (m *metered) release() {
	m.session.streams.Add(-1)
	if !m.drained {
		m.session.busy.Add(-1)
	}
}
