package trunk

import (
	"sync"
	"time"
)

const (
	lagMemory = 10 * time.Second
	// MaxLag keeps a relay that stalls on purpose from putting off its verdict for long.
	MaxLag = time.Second
)

// A Lag is the worst delay seen lately on a path. The zero Lag has seen none.
// It is safe for concurrent use.
type Lag struct {
	mu sync.Mutex
	// The worst of this period and of the one before, so that one is always whole.
	worst, before time.Duration
	since         time.Time
}

// Note records a delay.
func (l *Lag) Note(d time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.turn()
	l.worst = max(l.worst, min(d, MaxLag))
}

// Worst returns the worst delay noted in the last 10 to 20 seconds, up to a second.
func (l *Lag) Worst() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.turn()
	return max(l.worst, l.before)
}

func (l *Lag) turn() {
	age := time.Since(l.since)
	if age >= 2*lagMemory {
		l.worst = 0
	}
	if age >= lagMemory {
		l.before, l.worst, l.since = l.worst, 0, time.Now()
	}
}
