package bundler

import (
	"cmp"
	"context"
	"sync"

	"example.com/hopscotch/internal/council/state"
)

// Run asks for blocks and tells results until ctx ends. Callers that still wait then are not called.
func (q *Queue) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { q.keepWaking(ctx) })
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
	if q.Waiting() > 0 {
		q.cfg.Wake()
	}
}

// keepWaking has a block begun as soon as there is a move for it. While there are more, blocks follow one another.
func (q *Queue) keepWaking(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-q.arrived:
			q.wake()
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
