package tunnel

import (
	"cmp"
	"io"
	"maps"
	"slices"
	"time"
)

const (
	defaultMaxBuffered = 1 << 30

	// auditEvery is how often the sessions are held to the budget. They can
	// exceed it by what the portal's links deliver in that time.
	auditEvery = 500 * time.Millisecond

	// streamCost is the buffers with which Join copies a stream. A browser's
	// worth of streams is free, or a crowd at rest would use up the budget.
	streamCost  = 2 * chunkSize
	freeStreams = 64
)

func (s *Server) keepBudget() {
	tick := time.NewTicker(auditEvery)
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
			s.audit()
		case <-s.ctx.Done():
			return
		}
	}
}

// audit ends the sessions that hold the most, until the rest fit the budget.
// Refusing new streams instead would let whoever came first lock the others out.
func (s *Server) audit() {
	s.mu.Lock()
	sessions := slices.Collect(maps.Values(s.sessions))
	s.mu.Unlock()
	held, total := map[*served]int64{}, int64(0)
	for _, session := range sessions {
		if n := session.held(); n > 0 {
			held[session] = n
			total += n
		}
	}
	if total <= s.cfg.MaxBuffered {
		return
	}
	slices.SortFunc(sessions, func(a, b *served) int { return cmp.Compare(held[b], held[a]) })
	for _, session := range sessions {
		session.mu.Lock()
		session.fail(errOverBudget)
		session.mu.Unlock()
		if total -= held[session]; total <= s.cfg.MaxBuffered {
			return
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
	// yamux does not say what it holds, so we count what went in and has not
	// come out. That includes headers and what it dropped, which are forgiven
	// whenever it must be empty: every stream is waiting for data, and it has
	// room to send, without which it stalls both Read and AcceptStream.
	if s.busy.Load() == 0 && s.out.len() < window/2 {
		s.passed.Store(int64(s.in.start))
	}
	inMux := max(0, int64(s.in.start)-s.passed.Load())
	return inMux + int64(s.in.len()+s.out.len()) + max(0, s.streams.Load()-freeStreams)*streamCost
}

// A metered stream keeps its session's counts. It has one reader at a time.
type metered struct {
	*Stream
	session *served
	drained bool
}

func (s *served) meter(stream *Stream) *metered {
	s.streams.Add(1)
	s.busy.Add(1)
	return &metered{Stream: stream, session: s}
}

func (m *metered) Read(p []byte) (int, error) {
	if m.drained {
		return 0, io.EOF
	}
	m.session.busy.Add(-1)
	n, err := m.Stream.Read(p)
	m.session.passed.Add(int64(n))
	if m.drained = err == io.EOF; !m.drained {
		m.session.busy.Add(1)
	}
	return n, err
}

// release takes the stream out of the counts, after its last Read.
func (m *metered) release() {
	m.session.streams.Add(-1)
	if !m.drained {
		m.session.busy.Add(-1)
	}
}
