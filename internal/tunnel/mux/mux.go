// Package mux carries many streams in one sequence of bytes: a client's connections in
// its session, and a relay's clients in its uplink.
//
// It keeps queues short. Its transport asks for bytes only when it can send them, and the
// streams then take turns, those with little to say first. Each stream's window follows its
// reader: see window.go. It has no goroutine, and does no input or output.
//
// The other end is not trusted. If it exceeds a limit, [Mux.Receive] fails.
package mux

import (
	"errors"
	"math"
	"sync"
)

var (
	// ErrTooMany means that no more streams can be opened at present.
	ErrTooMany = errors.New("too many streams are open")

	errProtocol = errors.New("the other end broke the protocol of streams")
	errCharge   = errors.New("the streams hold more than their share of memory")
)

// Limits are part of a protocol, so both ends must have the same.
type Limits struct {
	Streams int // that each end has opened, and that either has yet to close
	// Shared bounds the unread bytes of all streams together, in each direction. Each stream's first [Reserve] do not count.
	Shared int
}

// Config configures a [Mux].
type Config struct {
	Limits
	Client bool // true at one end
	Growth int  // the factor by which a window that proves too small grows
	Window int  // if not zero, what this end gives each new stream in place of [FirstWindow]

	// Wake says that Fill has something to give. It must not wait, or call the Mux.
	Wake func()
	// Accept is given each stream that the other end opens, from within Receive. If it is nil, they are aborted.
	Accept func(*Stream)
	// Charge, if not nil, is told of each change in the memory that the other end makes this one
	// hold. If it refuses an increase, Receive fails. It must not wait, or call the Mux.
	Charge func(change int) bool
}

// A Mux is one end of many streams. It is safe for concurrent use, but for Receive, which has one caller at a time.
type Mux struct {
	cfg Config

	mu      sync.Mutex // guards the streams too
	err     error      // why it has ended
	streams map[uint32]*Stream
	own     side
	other   side

	// Sending: see send.go.
	signals      fifo // streams that may owe a frame which need not wait for their data
	sparse, bulk rota // streams that wait for a turn
	bulkIsDue    bool
	lent         int   // of Shared, by the weight of what has been written
	lentTo       []int // the same, by group
	ping         ping
	pong         *uint32 // owed

	// Receiving: see receive.go.
	header   [HeaderSize]byte
	inHeader int // how much of it has come
	payload  int // how much of the present frame's is still to come
	borrowed int // of Shared, by what is unread
	held     int // see Config.Charge
	charged  int
}

// A side is the streams that one end has opened.
type side struct {
	last uint32
	open int
}

type ping struct {
	number   uint32
	unsent   bool
	answered chan struct{} // nil unless it awaits its answer
}

// New returns a Mux with no streams.
func New(cfg Config) *Mux { return &Mux{cfg: cfg, streams: map[uint32]*Stream{}} }

func (m *Mux) sideOf(id uint32) *side {
	if id%2 == 1 == m.cfg.Client {
		return &m.own
	}
	return &m.other
}

// Open opens a stream that begins with first, of at most [Reserve] bytes. It waits for nothing.
func (m *Mux) Open(first []byte) (*Stream, error) { return m.OpenIn(0, first) }

// OpenIn is Open for a stream of some other [Group].
func (m *Mux) OpenIn(group Group, first []byte) (*Stream, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.own.last >= math.MaxUint32-2 {
		m.end(ErrTooMany)
	}
	if m.err != nil {
		return nil, m.err
	}
	if m.own.open >= m.cfg.Streams {
		return nil, ErrTooMany
	}
	id := m.own.last + 1
	if m.sideOf(id) != &m.own {
		id++
	}
	s := m.add(id, group)
	s.owe(Open)
	s.enqueue(first)
	return s, nil
}

func (m *Mux) add(id uint32, group Group) *Stream {
	m.lentTo = withRoomFor(group, m.lentTo)
	s := &Stream{mux: m, id: id, group: group, allowed: FirstWindow, window: newWindow()}
	s.readable.L, s.writable.L = &m.mu, &m.mu
	if m.cfg.Window > 0 && s.window.resize(m.cfg.Window) {
		s.owes |= 1 << Window // It goes with the Open, or the first Credit. Alone, it would hold up the answer behind it on a lifeline.
	}
	m.streams[id] = s
	side := m.sideOf(id)
	side.last = id
	side.open++
	return s
}

// forget drops a stream once each end has sent its Close.
func (m *Mux) forget(s *Stream) {
	if s.closed && !s.owes.has(Close) && s.farClosed {
		delete(m.streams, s.id)
		m.sideOf(s.id).open--
	}
}

// Ping returns a channel that is closed if the other end answers. One that is under way serves for all.
func (m *Mux) Ping() <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ping.answered == nil {
		m.ping = ping{m.ping.number + 1, true, make(chan struct{})}
		m.cfg.Wake()
	}
	return m.ping.answered
}

// End breaks all streams with err, unless the Mux has ended. What they have received can still be read.
func (m *Mux) End(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.end(err)
}

func (m *Mux) end(err error) {
	if m.err != nil {
		return
	}
	m.err = err
	for _, s := range m.streams {
		s.wake()
	}
	m.cfg.Wake()
}

// A Status describes a Mux.
type Status struct {
	Streams int  // that can still carry something
	Unsent  bool // bytes, or the ends of streams, wait for Fill
	Memory  int  // that its streams hold, both ways together
}

// Status returns the present status.
func (m *Mux) Status() Status {
	m.mu.Lock()
	defer m.mu.Unlock()
	status := Status{Unsent: m.sparse.len()+m.bulk.len() > 0, Memory: m.held}
	for _, s := range m.streams {
		if status.Memory += s.out.size; s.live() {
			status.Streams++
		}
	}
	return status
}

// settle tells Charge what has changed.
func (m *Mux) settle() bool {
	if change := m.held - m.charged; change != 0 && m.cfg.Charge != nil && !m.cfg.Charge(change) {
		return false
	}
	m.charged = m.held
	return true
}
