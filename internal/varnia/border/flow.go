package border

import (
	"math"
	"net"
	"os"
	"slices"
	"sync"
	"time"
)

// window bounds the bytes on their way in one direction.
const window = 512 << 10

// A flow is one direction of a connection: the bytes on their way, each with
// the time at which it arrives.
type flow struct {
	seen    *inspection
	inbound bool

	receiving sync.Mutex // held by the one receiver who may wait for the alarm
	alarm     *time.Timer
	gone      chan struct{} // closed once it is dropped

	mu       sync.Mutex
	asleep   bool          // the receiver waits for the alarm
	room     chan struct{} // if senders wait, it is closed when they should look again
	queue    []segment
	queued   int       // bytes
	paced    time.Time // when the congestion window next has room
	earliest time.Time // nothing arrives before this
	backoff  time.Duration
	unacked  int  // bytes delivered while the way back was cut
	ended    bool // the sender has queued its last segment
	dropped  bool // the receiver will take no more

	sendBy, receiveBy time.Time // deadlines
}

// A segment is some data, or the end of the flow.
type segment struct {
	data []byte
	end  error
	due  time.Time
}

func newFlow(seen *inspection, inbound bool) *flow {
	return &flow{seen: seen, inbound: inbound, alarm: time.NewTimer(math.MaxInt64), gone: make(chan struct{})}
}

func (f *flow) line() *Line {
	if f.inbound {
		return f.seen.link.Down
	}
	return f.seen.link.Up
}

// cutAhead reports whether c drops what the flow carries.
func (f *flow) cutAhead(c Conditions) bool {
	if f.inbound {
		return c.CutIn
	}
	return c.CutOut
}

// update changes the flow and tells whoever waits on it.
func (f *flow) update(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
	f.wakeSenders()
	f.setAlarm()
}

func (f *flow) wakeSenders() {
	if f.room != nil {
		close(f.room)
		f.room = nil
	}
}

// awaitRoom releases the lock until a sender should look again.
func (f *flow) awaitRoom() {
	if f.room == nil {
		f.room = make(chan struct{})
	}
	var late <-chan time.Time
	if !f.sendBy.IsZero() {
		late = time.After(time.Until(f.sendBy))
	}
	room := f.room
	f.mu.Unlock()
	defer f.mu.Lock()
	select {
	case <-room:
	case <-late:
	}
}

// setAlarm has a sleeping receiver woken when it has something to do, and no sooner.
// Most segments travel alone, so to wake it when one sets out would double the wakings.
func (f *flow) setAlarm() {
	at := f.receiveBy
	if len(f.queue) > 0 && (at.IsZero() || f.queue[0].due.Before(at)) {
		at = f.queue[0].due
	}
	switch {
	case !f.asleep:
	case at.IsZero():
		f.alarm.Stop()
	default:
		f.alarm.Reset(time.Until(at))
	}
}

// awaitAlarm releases the lock until the receiver should look again.
func (f *flow) awaitAlarm() {
	f.asleep = true
	f.setAlarm()
	f.mu.Unlock()
	select {
	case <-f.alarm.C:
	case <-f.gone:
	}
	f.mu.Lock()
	f.asleep = false
}

// enqueue adds a segment that takes size bytes of the window.
func (f *flow) enqueue(s segment, size int) {
	f.earliest, f.queued = s.due, f.queued+size
	if f.queue = append(f.queue, s); len(f.queue) == 1 {
		f.setAlarm()
	}
}

// send queues a copy of data, waiting while the window is full.
func (f *flow) send(data []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for {
		switch {
		case f.ended || f.dropped:
			return net.ErrClosed
		case passed(f.sendBy):
			return os.ErrDeadlineExceeded
		case f.queued < window:
			f.push(segment{data: slices.Clone(data)})
			return nil
		}
		f.awaitRoom()
	}
}

// end queues the end of the flow, which travels like any other segment.
func (f *flow) end(why error) {
	f.update(func() {
		if !f.ended {
			f.ended = true
			f.push(segment{end: why})
		}
	})
}

// drop discards the flow, and fails every call on it.
func (f *flow) drop() {
	f.update(func() {
		if !f.dropped {
			close(f.gone)
		}
		f.dropped, f.queue = true, nil
	})
}

func (f *flow) push(s segment) {
	c := f.seen.conditions()
	sent := f.pace(c, f.line().carry(time.Now(), len(s.data)), len(s.data))
	s.due = later(f.earliest, f.seen.link.arrival(c, sent.Add(recovery(c, len(s.data)))))
	f.enqueue(s, len(s.data))
}

// pace holds a lossy flow, beyond its first window, to the rate that Mathis's
// formula gives for TCP.
func (f *flow) pace(c Conditions, now time.Time, n int) time.Time {
	if c.Loss == 0 {
		return now
	}
	perByte := float64(c.RTT) * math.Sqrt(c.Loss) / (1.22 * segmentSize)
	f.paced = later(f.paced, now.Add(-time.Duration(perByte*initialWindow))).Add(time.Duration(perByte * float64(n)))
	return later(f.paced, now)
}

// receive waits for the next segment to arrive, and returns up to limit bytes.
func (f *flow) receive(limit int) ([]byte, error) {
	f.receiving.Lock()
	defer f.receiving.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	for {
		switch {
		case f.dropped:
			return nil, net.ErrClosed
		case passed(f.receiveBy):
			return nil, os.ErrDeadlineExceeded
		case len(f.queue) == 0 || !f.arrived(&f.queue[0]):
			f.awaitAlarm()
		default:
			// The other direction may just have spent the last of an allowance.
			if data, err := f.pop(limit); len(data) > 0 || err != nil {
				return data, err
			}
		}
	}
}

// arrived reports whether s has arrived, and otherwise sets when to ask again.
func (f *flow) arrived(s *segment) bool {
	now := time.Now()
	if now.Before(s.due) {
		return false
	}
	c := f.seen.conditions()
	ahead, behind := c.CutOut, c.CutIn
	if f.inbound {
		ahead, behind = behind, ahead
	}
	switch {
	case now.Before(c.PausedUntil):
		s.due = c.PausedUntil
		return false
	case ahead, behind && f.unacked >= initialWindow:
		f.backoff = min(max(2*f.backoff, c.RTT+minRTO), maxRTO)
		s.due = now.Add(f.backoff)
		return false
	case behind:
		f.unacked += len(s.data)
	default:
		f.unacked = 0
	}
	f.backoff = 0
	return true
}

func (f *flow) pop(limit int) ([]byte, error) {
	s := &f.queue[0]
	if s.end != nil {
		return nil, s.end
	}
	data := s.data[:f.seen.pass(f.seen.link.Conditions(), min(limit, len(s.data)))]
	if s.data = s.data[len(data):]; len(s.data) == 0 {
		*s = segment{}
		f.queue = f.queue[1:]
	}
	if f.queued >= window {
		f.wakeSenders()
	}
	f.queued -= len(data)
	return data, nil
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }
