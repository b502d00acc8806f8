package resumable

import "time"

const (
	// A call is datagrams that come within callGap of each other, and it is over after callLife without one.
	callGap, callLife = 200 * time.Millisecond, 2 * time.Second

	// minFlight may be in flight on any line. It makes next to no queue.
	minFlight = 16 << 10
	// minSlack is the least queue that is allowed, as the time that it adds. Otherwise that is a quarter of the round trip.
	minSlack = 30 * time.Millisecond
	// The line is emptied every drainEvery, to measure its round trip. That is just before BBR would stop it to do the same.
	drainEvery = 9 * time.Second
	// maxBurst is how far a download may catch up with its pace at once.
	maxBurst = 5 * time.Millisecond
	// rateLife is how many round trips the best rate is remembered, at least.
	rateLife = 8
)

// A flight keeps a call out of the queues that lie beyond this process: in kernels, at the relay, in a web server and
// at the line's bottleneck. It limits the bytes in flight to little more than fills the line. That would
// slow a download over a line that loses packets, so it does nothing unless a call is under way.
type flight struct {
	marks   []mark        // frames whose answers are awaited
	trip    time.Duration // of the empty line
	rising  bool          // the latest answer showed a new best rate, and no queue
	sentAt  time.Time     // of the latest frame to be answered
	drainAt time.Time     // from when trip is to be measured again
	rates   [2]float64    // the best, in bytes a second, since turnAt and in the period before
	turnAt  time.Time
	paceAt  time.Time // when the next bytes of a download are due
}

type mark struct {
	acked, end uint64    // the bytes that were in flight with it
	since, at  time.Time // between which those were sent. The first is zero if it is not known
	limited    bool      // they were about as many as allowed
}

func (f *flight) slack() time.Duration { return max(f.trip/4, minSlack) }

// limit returns the most that should be in flight.
func (f *flight) limit(now time.Time) int {
	if !now.Before(f.drainAt) {
		return minFlight
	}
	span := f.trip + f.slack()
	if f.rising {
		span += f.slack()
	}
	return int(min(max(2*minFlight, max(f.rates[0], f.rates[1])*span.Seconds()), Window))
}

// sent notes a frame that ends at an offset, and reports whether to have it answered at once.
func (f *flight) sent(now time.Time, acked, end uint64) bool {
	limit, last := uint64(f.limit(now)), acked
	if len(f.marks) > 0 {
		last = f.marks[len(f.marks)-1].end
	}
	if end-last < limit/8 {
		return false
	}
	f.marks = append(f.marks, mark{acked, end, f.sentAt, now, end-acked >= limit*3/4 && now.Before(f.drainAt)})
	return true
}

func (f *flight) acked(now time.Time, offset uint64) {
	var m mark
	for ; len(f.marks) > 0 && f.marks[0].end <= offset; f.marks = f.marks[1:] {
		m = f.marks[0]
	}
	if m.at.IsZero() {
		return
	}
	took := max(now.Sub(m.at), time.Microsecond)
	f.trip, f.sentAt = min(f.trip, took), m.at
	// A call may itself keep more than minFlight under way. Then the line is as empty as it gets.
	if drained := m.end-m.acked <= 2*minFlight || m.at.Sub(f.drainAt) > took; drained && !m.at.Before(f.drainAt) {
		f.trip, f.drainAt, f.turnAt = took, now.Add(drainEvery), now
	}
	if m.limited && now.Sub(f.turnAt) > rateLife*f.trip {
		f.rates, f.turnAt = [2]float64{0, f.rates[0]}, now
	}
	// After a lost packet much is answered at once. That shows no higher a rate than it was sent at.
	rate := float64(m.end-m.acked) / max(took, m.at.Sub(m.since)).Seconds()
	f.rising = rate > max(f.rates[0], f.rates[1]) && took < f.trip+f.slack()/4
	f.rates[0] = max(f.rates[0], rate)
}

// NoteDatagram says that one is about to be sent, which may be part of a call.
func (s *Stream) NoteDatagram() {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if s.conn.flight == nil && now.Sub(s.lastDatagram) < callGap {
		s.conn.flight = &flight{drainAt: now, rates: [2]float64{1: s.conn.lag.rate}}
	}
	s.lastDatagram = now
}

// fill asks the payload for as much as the lag, or a call, allows.
func (c *Conn) fill(b []byte) int {
	s, f := c.stream, c.flight
	if f == nil || time.Since(s.lastDatagram) > callLife {
		if c.flight = nil; s.out.len() >= c.lag.limit {
			return s.payload.FillSparse(b)
		}
		return s.payload.Fill(b)
	}
	now := time.Now()
	limit := f.limit(now)
	switch b = b[:min(len(b), limit/8)]; {
	case s.out.len() >= limit:
		return s.payload.FillSparse(b)
	case now.Before(f.paceAt): // All that fills an empty line would be a queue, if it went at once.
		c.wakeBy(f.paceAt)
		return s.payload.FillSparse(b)
	}
	n := s.payload.Fill(b)
	f.paceAt = now.Add(f.trip*time.Duration(n)/time.Duration(limit) - min(now.Sub(f.paceAt), maxBurst))
	return n
}
