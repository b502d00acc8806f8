package mux

import "time"

// Receive takes the next bytes from the other end, however they are cut. It waits for
// nothing but Accept. If it fails, the Mux has ended.
func (m *Mux) Receive(b []byte) error {
	m.mu.Lock()
	var opened []*Stream
	for len(b) > 0 && m.err == nil {
		if m.payload > 0 {
			n := min(len(b), m.payload)
			m.receiveData(b[:n])
			b, m.payload = b[n:], m.payload-n
			continue
		}
		n := copy(m.header[m.inHeader:], b)
		if b, m.inHeader = b[n:], (m.inHeader+n)%HeaderSize; m.inHeader > 0 {
			break
		}
		if f := parseHeader(m.header[:]); !m.receiveHeader(f) {
			m.end(errProtocol)
		} else if f.Kind == Open {
			opened = append(opened, m.streams[f.Stream])
		}
	}
	if !m.settle() {
		m.end(errCharge)
	}
	err := m.err
	m.mu.Unlock()
	for _, s := range opened {
		if m.cfg.Accept == nil || err != nil {
			s.Abort()
		} else {
			m.cfg.Accept(s)
		}
	}
	return err
}

// receiveHeader reports whether the frame is allowed.
func (m *Mux) receiveHeader(f Frame) bool {
	switch f.Kind {
	case Ping:
		m.pong = new(f.Value)
		m.cfg.Wake()
	case Pong:
		if m.ping.answered != nil && !m.ping.unsent && f.Value == m.ping.number {
			close(m.ping.answered)
			m.ping.answered = nil
		}
	case Open:
		if m.sideOf(f.Stream) != &m.other || f.Stream <= m.other.last || m.other.open >= m.cfg.Streams || f.Value >= Groups {
			return false
		}
		m.add(f.Stream, Group(f.Value))
	default:
		s := m.streams[f.Stream]
		return s != nil && !s.farClosed && (f.Value <= MaxWindow || f.Kind == Close) && s.receive(f)
	}
	return true
}

func (s *Stream) receive(f Frame) bool {
	switch value := int(f.Value); f.Kind {
	case Data:
		s.mux.payload = value
		return !s.farEnded
	case End:
		s.farEnded = true
		s.readable.Broadcast()
	case Close:
		if s.farClosed = true; s.closed {
			s.mux.held -= closedCost
			s.mux.forget(s)
		}
		s.farCode = Reset(f.Value)
		s.out.drop()
		s.setAhead(0)
		s.closeIfSpent()
		s.wake()
	case Credit:
		if value > s.ahead-s.out.len {
			return false
		}
		s.setAhead(s.ahead - value)
		s.taken += int64(value)
		s.writable.Broadcast()
	case Window:
		s.allowed = value
		s.writable.Broadcast()
	case Blocked:
		if s.farBlocked, s.farWindow = true, value; s.readers > 0 {
			s.noteHunger()
		}
	default:
		return false
	}
	return true
}

func (m *Mux) receiveData(p []byte) {
	s := m.streams[parseHeader(m.header[:]).Stream] // It stays until the other end's Close.
	if s.closed {
		return
	}
	if s.in.len+s.uncredited+len(p) > s.window.largest {
		m.end(errProtocol)
		return
	}
	s.changeUnread(func() { s.in.write(p) })
	if m.borrowed > m.cfg.Shared {
		m.end(errProtocol)
	}
	s.farBlocked = false
	s.readable.Broadcast()
}

// changeUnread keeps the accounts of whatever is done to s.in.
func (s *Stream) changeUnread(change func()) {
	unread, size := s.in.len, s.in.size
	change()
	s.mux.borrowed += beyondReserve(s.in.len) - beyondReserve(unread)
	s.mux.held += s.in.size - size
}

// wantsMore reports whether the sender has any use for credit. After its End, that still frees the shared limit.
func (s *Stream) wantsMore() bool { return !s.closed && !s.farClosed }

func (s *Stream) noteRead(n int) {
	if !s.wantsMore() {
		return
	}
	if s.window.noteRead(n, s.in.len) {
		s.oweLater(Window)
	}
	if s.uncredited == 0 {
		s.firstRead = time.Now()
	}
	if s.uncredited += n; s.uncredited >= stepOf(s.window.size) || time.Since(s.firstRead) >= slowCredit {
		s.owe(Credit)
	} else if s.uncredited >= Reserve { // An idle stream must not keep any of the shared limit.
		s.oweLater(Credit)
	}
}

// noteHunger is for a reader that waits. If the sender does too, the window is too small.
func (s *Stream) noteHunger() {
	if !s.farBlocked || s.in.len > 0 || !s.wantsMore() {
		return
	}
	s.farBlocked = false
	if s.farWindow == s.window.size && s.window.resize(s.mux.cfg.Growth*s.window.size) {
		s.owe(Window)
	}
	if s.uncredited > 0 {
		s.owe(Credit)
	}
}
