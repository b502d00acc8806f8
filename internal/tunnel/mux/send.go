package mux

const (
	// maxTurn is the most that a stream sends while others wait.
	maxTurn = 16 << 10
	// A stream that has no more than sparseBytes to send, such as a datagram or a request, goes first.
	sparseBytes = 2 << 10
	// maxUnsent is divided among the streams that wait for a turn.
	maxUnsent = 256 << 10
	// minFill is the least room in which a turn can be taken: a byte of data, and all that may follow it.
	minFill = 4*HeaderSize + 1
)

// A kindSet is the frames that a stream owes. However long the other end reads nothing, there is at most one of each.
type kindSet uint16

func (k kindSet) has(kind Kind) bool { return k&(1<<kind) != 0 }

// owe has a frame sent. End, Blocked and Close follow the stream's data, and the others overtake it.
func (s *Stream) owe(kind Kind) {
	s.oweLater(kind)
	s.mux.cfg.Wake()
}

// oweLater has a frame sent when anything else is.
func (s *Stream) oweLater(kind Kind) {
	s.owes |= 1 << kind
	if kind == End || kind == Blocked || kind == Close {
		s.awaitTurn()
	} else if !s.signalling {
		s.signalling = true
		s.mux.signals.push(s)
	}
}

// pay appends a frame if it is owed.
func (s *Stream) pay(b []byte, kind Kind, value int) []byte {
	if !s.owes.has(kind) {
		return b
	}
	s.owes &^= 1 << kind
	return Frame{Kind: kind, Stream: s.id, Value: uint32(value)}.Append(b)
}

func (s *Stream) awaitTurn() {
	switch m := s.mux; {
	case s.waiting:
	case s.out.len <= sparseBytes && (s.group == 0 || m.sparse.of(s.group)+m.bulk.of(s.group) < crowd):
		m.sparse.push(s)
	default:
		m.bulk.push(s)
	}
	s.waiting = true
}

// credit returns how much more the other end has room for.
func (s *Stream) credit() int {
	left := max(0, s.mux.cfg.Shared-s.mux.lent+weightOf(s.ahead))
	if s.group != 0 { // It leaves the others as much as it has.
		left = max(0, left-s.mux.lentTo[s.group]+weightOf(s.ahead))
	}
	return min(s.allowed, share(left)) - s.ahead
}

// room returns how much more may wait for Fill.
func (s *Stream) room() int {
	return max(sparseBytes, min(stepOf(s.allowed), maxUnsent/s.mux.bulk.sharers(s.group))) - s.out.len
}

func (s *Stream) enqueue(p []byte) {
	s.out.write(p)
	s.setAhead(s.ahead + len(p))
	s.owes &^= 1 << Blocked
	s.awaitTurn()
	s.mux.cfg.Wake()
}

func (s *Stream) setAhead(n int) {
	change := weightOf(n) - weightOf(s.ahead)
	s.mux.lent += change
	s.mux.lentTo[s.group] += change
	s.ahead = n
}

// Fill puts the next frames in b, whole, and returns their size. It waits for nothing.
// If that is zero, and b had room for a few headers, there is nothing to send until Wake is called.
func (m *Mux) Fill(b []byte) int { return m.fill(b, &m.bulk) }

// FillSparse is Fill, but passes over the streams that have much to send.
func (m *Mux) FillSparse(b []byte) int { return m.fill(b, new(rota)) }

func (m *Mux) fill(b []byte, bulk *rota) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	b = b[:0:len(b)]
	fits := func() bool { return cap(b)-len(b) >= minFill }
	if m.err != nil || !fits() {
		return 0
	}
	if m.ping.unsent {
		b, m.ping.unsent = Frame{Kind: Ping, Value: m.ping.number}.Append(b), false
	}
	if m.pong != nil {
		b, m.pong = Frame{Kind: Pong, Value: *m.pong}.Append(b), nil
	}
	for m.signals.len() > 0 && fits() {
		b = m.signals.pop().signal(b)
	}
	if m.bulkIsDue && bulk.len() > 0 && fits() { // Sparse streams cannot starve the others.
		b = bulk.pop().takeTurn(b)
	}
	// They do not share a Fill with what could follow them, since the other end may get none of it until it has all.
	turns := bulk
	if m.bulkIsDue = m.sparse.len() > 0 && fits(); m.bulkIsDue {
		turns = &m.sparse
	}
	for turns.len() > 0 && fits() {
		b = turns.pop().takeTurn(b)
	}
	return len(b)
}

func (s *Stream) signal(b []byte) []byte {
	s.signalling = false
	b = s.pay(s.pay(b, Open, int(s.group)), Window, s.window.size)
	if s.owes.has(Credit) {
		b, s.uncredited = s.pay(b, Credit, s.uncredited), 0
	}
	return b
}

func (s *Stream) takeTurn(b []byte) []byte {
	if n := min(s.out.len, maxTurn, cap(b)-len(b)-minFill+1); n > 0 {
		b = Frame{Kind: Data, Stream: s.id, Value: uint32(n)}.Append(b)
		b = b[:len(b)+s.out.read(b[len(b):len(b)+n])]
		if s.room() >= s.out.len && !s.owes.has(Blocked) { // Each waking of its writer should be worth it.
			s.writable.Broadcast()
		}
	}
	if s.out.len > 0 {
		s.mux.bulk.push(s)
		return b
	}
	s.waiting = false
	limit := 0
	if s.ahead >= s.allowed {
		limit = s.allowed
	}
	b = s.pay(s.pay(b, Blocked, limit), End, 0)
	if s.owes.has(Close) {
		b = s.pay(b, Close, int(s.code))
		s.mux.forget(s)
	}
	return b
}

// A fifo is a queue of streams.
type fifo struct {
	streams []*Stream
	first   int
}

func (q *fifo) len() int       { return len(q.streams) - q.first }
func (q *fifo) push(s *Stream) { q.streams = append(q.streams, s) }

func (q *fifo) pop() *Stream {
	s := q.streams[q.first]
	if q.first++; q.first >= q.len() {
		kept := copy(q.streams, q.streams[q.first:])
		clear(q.streams[kept:])
		q.streams, q.first = q.streams[:kept], 0
	}
	return s
}
