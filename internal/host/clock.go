package host

import (
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A Clock tells the network's time: the time it was last set to, plus the
// monotonic time since. A jump of the wall clock does not move it. It may stand
// still while the machine sleeps, so set it from every majority's answers. It
// is safe for concurrent use.
type Clock struct {
	host   *Host
	anchor atomic.Pointer[anchor]
}

type anchor struct {
	network time.Time // the network's time...
	at      time.Time // ...at this monotonic reading
	set     bool      // false while network is only the wall clock's guess
}

// NewClock returns a Clock that starts from h's wall clock.
func (h *Host) NewClock() *Clock {
	c := &Clock{host: h}
	c.anchor.Store(&anchor{network: h.Now(), at: time.Now()})
	return c
}

// Now returns the network's time.
func (c *Clock) Now() time.Time {
	a := c.anchor.Load()
	return a.network.Add(time.Since(a.at))
}

// Set makes t the present time.
func (c *Clock) Set(t time.Time) {
	c.anchor.Store(&anchor{network: t.Round(0), at: time.Now(), set: true})
}

// IsSet reports whether Set has been called.
func (c *Clock) IsSet() bool { return c.anchor.Load().set }

// Skew returns how far the wall clock is ahead of the network's time.
func (c *Clock) Skew() time.Duration { return c.host.Now().Sub(c.Now()) }

// Median returns the middle one of times, which a minority of liars cannot
// move outside the range of the honest. Of two middles it returns the later,
// and of no times the zero time.
func Median(times []time.Time) time.Time {
	if len(times) == 0 {
		return time.Time{}
	}
	return slices.SortedFunc(slices.Values(times), time.Time.Compare)[len(times)/2]
}

// OffsetClock returns a NowFunc that is wrong by the duration, such as "-90s",
// written in the named file. It is for testing a running process against clock
// jumps. A missing or unreadable file means no offset.
func OffsetClock(path string) func() time.Time {
	const reread = 100 * time.Millisecond
	var (
		mu     sync.Mutex
		readAt time.Time
		offset time.Duration
	)
	return func() time.Time {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(readAt) >= reread {
			text, _ := os.ReadFile(path)
			offset, _ = time.ParseDuration(strings.TrimSpace(string(text)))
			readAt = time.Now()
		}
		return time.Now().Add(offset)
	}
}
