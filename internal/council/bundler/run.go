package bundler

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/council/batch"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

const (
	// A signature costs a third as much in a full batch. So after one that was not full, the next waits for company.
	batchSize, linger = 256, 10 * time.Millisecond
)

// Run verifies moves and tells their results until ctx ends. Callers that still wait then are not called.
func (q *Queue) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { q.keepVerifying(ctx) })
	wg.Go(func() { q.keepSweeping(ctx) })
	for {
		select {
		case <-ctx.Done():
			return
		case <-q.settled:
		}
		q.mu.Lock()
		decided := q.decided
		q.decided = nil
		q.mu.Unlock()
		q.tell(decided)
	}
}

func (q *Queue) wake() {
	if q.Waiting() {
		q.cfg.Wake()
	}
}

func (q *Queue) keepVerifying(ctx context.Context) {
	workers := max(1, runtime.GOMAXPROCS(0)/2) // The rest are for answers, and for consensus.
	for {
		select {
		case <-ctx.Done():
			return
		case <-q.arrived:
		}
		idle, taken := !q.Waiting(), q.takeUnverified(workers*batchSize)
		var wg sync.WaitGroup
		for some := range slices.Chunk(taken, batchSize) {
			wg.Go(func() { q.verify(some) })
		}
		wg.Wait()
		if idle { // Otherwise blocks already follow one another.
			q.wake()
		}
		if len(taken) < batchSize {
			host.Sleep(ctx, linger)
		}
	}
}

// A check is of the move that was held when it began.
type check struct {
	*held
	signed *message.ShortMove
	forged bool
}

func (q *Queue) takeUnverified(limit int) (taken []check) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for ; len(q.unverified) > 0 && len(taken) < limit; q.unverified = q.unverified[1:] {
		h := q.unverified[0]
		h.queued = false
		if h.stage == unverified {
			taken = append(taken, check{held: h, signed: h.move})
		}
	}
	if len(q.unverified) > 0 {
		host.Wake(q.arrived)
	} else {
		q.unverified = nil
	}
	return taken
}

func (q *Queue) verify(checks []check) {
	markForged(q.cfg.Network(), checks)
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, c := range checks {
		switch {
		case c.stage != unverified:
		case c.forged: // even if it has been replaced since, or a forger could always stay one move ahead
			q.settle(c.held, Result{Verdict: Forged})
		case c.move == c.signed:
			q.enter(c.held, verified)
		}
	}
}

// markForged splits a batch that fails, so that one forgery does not triple the cost of all.
// A signature that passes only alone counts as one. No honest client makes such, and it would spoil every batch that it is in.
func markForged(n *record.Network, checks []check) {
	const parts = 16
	list := make([]batch.Check, len(checks))
	for i, c := range checks {
		list[i] = state.CheckOfMove(n, c.signed)
	}
	switch {
	case batch.All(n.Roster(), list...):
	case len(checks) == 1:
		checks[0].forged = true
	default:
		for some := range slices.Chunk(checks, max(1, len(checks)/parts)) {
			markForged(n, some)
		}
	}
}

// tell calls those whose waits have ended. The state says why the ledger turned a move down.
func (q *Queue) tell(decided []decision) {
	for _, d := range decided {
		if d.Verdict == NoHome {
			now := q.cfg.Now()
			q.cfg.View(func(s *state.State) { d.Result = cmp.Or(foregone(s, d.move, d.spare, now), d.Result) })
		}
		for _, w := range d.waiters {
			w.done(d.Result)
		}
	}
}
