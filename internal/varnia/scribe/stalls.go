package scribe

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
)

const (
	// A process is stalled once a goroutine that wakes every beat is over a beat late.
	beat = 25 * time.Millisecond
	// stallMemory is how long a stall is remembered. One that is forgotten excuses nothing.
	stallMemory = time.Minute
)

// Stalls measures when this process gave no processor to a goroutine that was ready for one.
// It asks nothing of the code under test. A nil Stalls, like one that is not watching, has seen none.
type Stalls struct {
	mu   sync.Mutex
	due  time.Time // when Watch is late, unless it has run again
	past []stall
}

type stall struct{ from, until time.Time }

// Watch measures until ctx ends.
func (s *Stalls) Watch(ctx context.Context) {
	defer s.expect(time.Time{})
	for s.expect(time.Now().Add(2 * beat)); host.Sleep(ctx, beat); s.expect(time.Now().Add(2 * beat)) {
		runtime.Gosched() // A timer's goroutine jumps the queue in which a preempted one waits.
	}
}

// expect notes that Watch has run, and when it is next due.
func (s *Stalls) expect(next time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now(); !s.due.IsZero() && now.After(s.due) {
		s.past = slices.DeleteFunc(s.past, func(old stall) bool { return now.Sub(old.until) > stallMemory })
		s.past = append(s.past, stall{s.due, now})
	}
	s.due = next
}

// Between returns for how much of a span that has just ended the process was stalled.
func (s *Stalls) Between(from, until time.Time) (stalled time.Duration) {
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	add := func(st stall) {
		stalled += max(0, min(st.until.Sub(from), until.Sub(from))-max(st.from.Sub(from), 0))
	}
	for _, st := range s.past {
		add(st)
	}
	if !s.due.IsZero() {
		add(stall{s.due, until}) // Watch may itself still be waiting.
	}
	return stalled
}
