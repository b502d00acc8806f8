package admission

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// MaxHint is the longest that a Backlog tells anyone to wait.
	MaxHint = 30 * time.Second
	// retriesEach is how many refused requests are invited back for each that is served. It is over one so that the
	// server stays full though some never return, and so that a flood of fewer than this lengthens nobody's wait.
	retriesEach = 4
	// rateMemory is about how long the rate of service is averaged over.
	rateMemory = time.Second
	// minRate, in requests a second, keeps a server that has stood still from being taken for a slow one.
	minRate = 250
)

// A Backlog gives retry hints that grow with the crowd that has been sent away, so that it waits at home and
// comes back about as fast as it can be served. The zero Backlog is ready, and is safe for concurrent use.
type Backlog struct {
	mu        sync.Mutex
	at, since time.Time // now; and when nobody was last owed a turn
	served    float64   // lately: each counts for less as it ages
	owed      float64   // those refused, less those for whom there has been time since
}

// advance returns how many may come back in a second.
func (b *Backlog) advance() (pace float64) {
	now := time.Now()
	passed := now.Sub(b.at).Seconds()
	b.at, b.served = now, b.served*math.Exp(-passed/rateMemory.Seconds())
	pace = retriesEach * max(minRate, b.served/rateMemory.Seconds())
	if b.owed = min(b.owed-pace*passed, pace*MaxHint.Seconds()); b.owed <= 0 {
		b.owed, b.since = 0, now
	}
	return pace
}

// Served counts a request that was not refused.
func (b *Backlog) Served() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.advance()
	b.served++
}

// Hint counts a request that is refused, and returns how long its sender should wait: as the function Hint does while
// few are refused, and at most MaxHint. It grows no faster than time passes, since a server that was idle has yet to show its pace.
func (b *Backlog) Hint() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	pace := b.advance()
	b.owed++
	ahead := min(time.Duration(b.owed/pace*float64(time.Second)), b.at.Sub(b.since))
	return min(Hint()+rand.N(ahead+1), MaxHint)
}
