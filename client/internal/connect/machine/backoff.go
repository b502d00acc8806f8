package machine

import "time"

// The wait between tries when nobody has asked for a longer one.
const (
	firstBackoff = 250 * time.Millisecond
	maxBackoff   = 8 * time.Second
)

// Random returns a number from 0 to n-1, as rand.Int64N does.
type Random func(n int64) int64

// A Backoff spaces out the tries of one task. Its zero value is ready.
type Backoff struct{ floor time.Duration }

// After returns how long to wait after a failure: no less than its hint, longer each
// time, and with jitter so that a crowd turned away together does not return together.
func (b *Backoff) After(hint time.Duration, random Random) time.Duration {
	b.floor = min(max(2*b.floor, firstBackoff), maxBackoff)
	wait := max(hint, b.floor)
	return wait + time.Duration(random(int64(wait/2)))
}

// A task is a request that is repeated until it works.
type task struct {
	id      ID        // the one in progress, or 0
	after   time.Time // the earliest that the next may begin
	failure *Failure  // of the last, if it failed
	backoff Backoff
}

// offline reports whether the last try reached no gateway.
func (t *task) offline() bool { return t.failure != nil && t.failure.Offline }

func (t *task) retryLater(m *Machine, f *Failure) {
	var hint time.Duration
	if f != nil {
		hint = f.RetryAfter
	}
	t.after, t.failure = m.now.Time.Add(t.backoff.After(hint, m.random)), f
}
