package gatewayhttp

import (
	"errors"
	"sync"
	"time"
)

// DoubtFor is how long a front must have done nothing but refuse, over doubts times, before the time that it asks for is believed.
const DoubtFor, doubts = 5 * time.Second, 6

// A Doubt tells a front's ban from its want of a connection, which passes in a moment. Both may ask for
// the same wait, so only another request can. Its zero value is ready, and it is safe for concurrent use.
type Doubt struct {
	mu       sync.Mutex
	refusing time.Time // since when; zero after an answer
	refusals int
}

// Weigh takes the outcome of each request to one server, and returns it. A refusal whose time is still in doubt comes back as if it had given none.
func (d *Doubt) Weigh(err error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err == nil {
		d.refusing, d.refusals = time.Time{}, 0
	}
	busy, _ := errors.AsType[*BusyError](err)
	if busy == nil || !busy.Stated {
		return err
	}
	if d.refusing.IsZero() {
		d.refusing = time.Now()
	}
	d.refusals++
	if busy.Doubtful && (time.Since(d.refusing) < DoubtFor || d.refusals <= doubts) {
		return &BusyError{RetryAfter: min(busy.RetryAfter, busyWait)}
	}
	return err
}
