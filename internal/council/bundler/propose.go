package bundler

import (
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/hopscotch/internal/council/batch"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

const (
	shortestMove = 132 // bytes
	// A signature costs a third as much in a full batch.
	batchSize = 256
	// verifyFor is how long a proposer goes on beginning batches. One that is short of processors then leaves the rest to the next.
	verifyFor = 250 * time.Millisecond
)

// Propose returns bundles of the oldest moves, which take at most so many bytes of a block.
// It verifies them, so that even a member that was sent none of them will vote for the block.
func (q *Queue) Propose(room int) (entries [][]byte) {
	const framing = 8 // of an entry
	oldest := q.oldest(room / shortestMove)
	q.verifyInTime(oldest)
	list := make([]message.ShortMove, 0, len(oldest))
	for _, c := range oldest {
		if c.genuine {
			list = append(list, *c.signed)
		}
	}
	for some := range slices.Chunk(list, state.MaxBundle) {
		entry := wire.Append(make([]byte, 0, 144*len(some)), &state.Entry{Bundle: some})
		if room -= len(entry) + framing; room < 0 {
			break
		}
		entries = append(entries, entry)
	}
	return entries
}

// A check is of the move that was held when it began.
type check struct {
	*held
	signed  *message.ShortMove
	genuine bool
}

func (q *Queue) oldest(limit int) []check {
	now := time.Now()
	q.mu.RLock()
	defer q.mu.RUnlock()
	list := make([]check, 0, min(q.undecided, limit))
	for i := 0; i < len(q.order) && len(list) < cap(list); i++ {
		if h := q.order[i]; h.stage < inBlock && now.Before(h.until) {
			list = append(list, check{h, h.move, h.stage == verified})
		}
	}
	return list
}

// verifyInTime verifies as many as it can, the first ones first.
func (q *Queue) verifyInTime(all []check) {
	var unknown []*check
	for i := range all {
		if !all[i].genuine {
			unknown = append(unknown, &all[i])
		}
	}
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	until := time.Now().Add(verifyFor)
	for some := range slices.Chunk(unknown, batchSize) {
		g.Go(func() error {
			q.verify(some)
			return nil
		})
		if time.Now().After(until) {
			break
		}
	}
	_ = g.Wait() // None fails.
}

func (q *Queue) verify(checks []*check) {
	markGenuine(q.cfg.Network(), checks)
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, c := range checks {
		switch {
		case c.stage != unverified:
		case !c.genuine: // even if it has been replaced since, or a forger could always stay one move ahead
			q.settle(c.held, Result{Verdict: Forged})
		case c.move == c.signed:
			q.enter(c.held, verified)
		}
	}
}

// markGenuine splits a batch that fails, so that one forgery does not triple the cost of all.
// A signature that passes only alone counts as one. No honest client makes such, and it would spoil every batch that it is in.
func markGenuine(n *record.Network, checks []*check) {
	const parts = 16
	list := make([]batch.Check, len(checks))
	for i, c := range checks {
		list[i] = state.CheckOfMove(n, c.signed)
	}
	switch {
	case batch.All(n.Roster(), list...):
		for _, c := range checks {
			c.genuine = true
		}
	case len(checks) > 1:
		for some := range slices.Chunk(checks, max(1, len(checks)/parts)) {
			markGenuine(n, some)
		}
	}
}
