// Package gather makes batches of the requests that a member is verifying at about the same time.
package gather

import (
	"sync"
	"time"

	"example.com/hopscotch/internal/council/batch"
	"example.com/hopscotch/internal/proto/record"
)

const (
	// Size is how many requests make a batch. More would gain little.
	Size = 64
	// A request waits for company for at most linger, and only if another came within crowded.
	linger, crowded = 5 * time.Millisecond, time.Millisecond
	// distrust is how long nothing is gathered after a batch has failed, so that forgeries cannot make each request cost twice.
	distrust = 250 * time.Millisecond
)

// A Gatherer is safe for concurrent use. The zero value is ready, and owns no goroutines.
type Gatherer struct {
	mu           sync.Mutex
	open         *group
	last, failed time.Time
}

type group struct {
	checks []batch.Check
	done   chan struct{}
	passed bool
}

// Verify returns what batch.One would.
func (g *Gatherer) Verify(r *record.Roster, check batch.Check) error {
	b, place := g.join(check)
	switch place {
	case 0:
		return batch.One(r, check)
	case 1:
		select {
		case <-b.done:
		case <-time.After(linger):
			if g.shut(b) {
				g.settle(r, b)
			}
		}
	case Size:
		g.settle(r, b)
	}
	if <-b.done; b.passed {
		return nil
	}
	return batch.One(r, check)
}

// join returns a request's batch and its place there, from 1. That is 0 if it should go alone.
func (g *Gatherer) join(check batch.Check) (b *group, place int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	last := g.last
	if g.last = time.Now(); g.open == nil {
		if g.last.Sub(last) > crowded || g.last.Sub(g.failed) < distrust {
			return nil, 0
		}
		g.open = &group{done: make(chan struct{})}
	}
	b = g.open
	if b.checks = append(b.checks, check); len(b.checks) == Size {
		g.open = nil
	}
	return b, len(b.checks)
}

// shut lets nobody else join a batch, and reports whether it was open.
func (g *Gatherer) shut(b *group) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.open != b {
		return false
	}
	g.open = nil
	return true
}

func (g *Gatherer) settle(r *record.Roster, b *group) {
	defer close(b.done)
	if b.passed = batch.All(r, b.checks...); !b.passed {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.failed = time.Now()
	}
}
