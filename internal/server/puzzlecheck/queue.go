// Package puzzlecheck verifies puzzle solutions for a server, with bounded memory and
// processor time however many are sent. It trusts nothing about a solution.
//
// A solution is the result of 16 searches of equal cost (see package puzzle). Fifteen are parts,
// each checked by a large hash: slow, and with much memory. The last is a stamp over the parts,
// checked by a small hash, and checked first. Wrong solutions could keep a server busy with
// large hashes. Two rules prevent that:
//
//  1. Each large hash that the server makes has cost the sender a whole search. A right part
//     is remembered, so it is hashed once. The first wrong one ends the check, and to get
//     that far the sender had to find a stamp, which is a search too.
//     (A sender with thousands of puzzles can make the server forget right parts, and hash them
//     again: eight on average for each new stamp. A stamp never counts twice.)
//  2. Under overload the best stamps go first. The best has the lowest hash, so searching longer
//     finds a better one. An honest solver gets through once it has worked as hard on one stamp
//     as the flood does on each: see puzzle.Solver.Strengthen.
package puzzlecheck

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"example.com/hopscotch/internal/proto/puzzle"
)

// ErrBusy means that a Queue has better stamps to attend to. The caller should
// give a retry hint.
var ErrBusy = errors.New("too many puzzle solutions are waiting to be checked")

// A Queue verifies solutions. It is safe for concurrent use and owns no goroutines.
type Queue struct {
	workers, depth int

	mu       sync.Mutex
	waiting  []*job // best stamp first
	running  []*job // each for a different puzzle
	memories memories
	hashes   int // large ones made, for the tests of rule 1
}

// A job is a solution whose stamp is good.
type job struct {
	puzzle.Puzzle
	solution []byte
	stamp    puzzle.Score
	memory   *memory
	turn     chan error // gets nil when it may run, or else the answer
}

// NewQueue returns a Queue that checks up to workers solutions at once, while
// up to depth more wait.
func NewQueue(workers, depth int) *Queue {
	return &Queue{workers: max(workers, 1), depth: depth, memories: memories{}}
}

// Verify returns nil if the puzzle has been solved, by this solution or by an
// earlier one. It may also return ErrWrong, ErrBusy or ctx's error.
//
// Period numbers the challenge that seed was made from, such as its epoch. The
// caller must see that it is among the Periods newest that it accepts.
func (q *Queue) Verify(ctx context.Context, period uint32, seed []byte, price puzzle.Price, solution []byte) error {
	p, err := puzzle.New(seed, price)
	if err != nil {
		return err
	}
	stamp, ok := p.Stamp(solution)
	if !ok {
		return puzzle.ErrWrong
	}
	j := &job{Puzzle: p, solution: solution, stamp: stamp, turn: make(chan error, 1)}
	if entered, answer := q.enter(j, period); !entered {
		return answer
	}
	defer q.leave(j)
	select {
	case err := <-j.turn:
		if err != nil {
			return err
		}
		return q.check(j)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// enter gives j a place, or else returns the answer to give at once.
func (q *Queue) enter(j *job, period uint32) (entered bool, answer error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	j.memory = q.memories.of(period)
	if settled, answer := j.memory.recall(j); settled {
		return false, answer
	}
	// Two jobs with the same score are copies of one solution, which gets one place.
	at, copyWaits := slices.BinarySearchFunc(q.waiting, j, func(a, b *job) int { return cmp.Compare(a.stamp, b.stamp) })
	copyRuns := slices.ContainsFunc(q.running, func(r *job) bool { return r.stamp == j.stamp })
	if copyWaits || copyRuns {
		return false, ErrBusy
	}
	q.waiting = slices.Insert(q.waiting, at, j)
	q.schedule()
	if len(q.waiting) > q.depth {
		q.waiting[q.depth].turn <- ErrBusy
		q.waiting = q.waiting[:q.depth]
	}
	return true, nil
}

func (q *Queue) leave(j *job) {
	q.mu.Lock()
	defer q.mu.Unlock()
	same := func(other *job) bool { return other == j }
	q.waiting = slices.DeleteFunc(q.waiting, same)
	q.running = slices.DeleteFunc(q.running, same)
	q.schedule()
}

// schedule starts the best jobs that there are workers for. Two for one puzzle
// never run together, or both would hash the parts that they share.
func (q *Queue) schedule() {
	for i := 0; i < len(q.waiting) && len(q.running) < q.workers; {
		j := q.waiting[i]
		if slices.ContainsFunc(q.running, func(r *job) bool { return r.ID == j.ID }) {
			i++
			continue
		}
		q.waiting = slices.Delete(q.waiting, i, i+1)
		q.running = append(q.running, j)
		j.turn <- nil
	}
}

// check hashes the parts that are not yet known to be right.
func (q *Queue) check(j *job) error {
	q.mu.Lock()
	settled, answer := j.memory.recall(j) // More may be known than when it entered.
	unknown := j.memory.unknownParts(j)
	q.mu.Unlock()
	if settled {
		return answer
	}

	right := 0
	for right < len(unknown) && j.SolvesPart(unknown[right], puzzle.Nonce(j.solution, unknown[right])) {
		right++
	}

	q.mu.Lock()
	defer q.mu.Unlock()
	q.hashes += min(right+1, len(unknown))
	if right == len(unknown) {
		j.memory.noteSolved(j)
		return nil
	}
	j.memory.noteWrong(j, unknown[:right], unknown[right])
	return puzzle.ErrWrong
}
