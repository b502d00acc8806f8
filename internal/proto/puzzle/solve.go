package puzzle

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
)

// maxStampWork is the work, in searches, beyond which a stamp is not strengthened.
// A solver cannot tell a busy checker from one that is down, so this bounds the
// battery that it can waste on the second.
const maxStampWork = 64

// A Solver solves puzzles on one core. The zero Solver is ready to use. Here
// "a hash" is one try at a part, or as many tries at the stamp as cost the same.
type Solver struct {
	// Resume is the State of an earlier Progress. It is ignored if it belongs
	// to another puzzle, and from the point where it is damaged.
	Resume []byte
	// Progress, if not nil, is called after every hash.
	Progress func(Progress)
	// Pace, if not nil, is called before every hash. It may sleep, to spare a
	// battery or to imitate a slower machine. An error stops the Solver.
	Pace func(context.Context) error
}

// Progress is how far a Solver has come.
type Progress struct {
	Solved int    // searches finished, out of Searches
	Hashes uint64 // hashes made by this call of Solve
	Left   uint64 // hashes still to be expected
	State  []byte // to save, for Solver.Resume
}

// Solve solves a puzzle with the zero Solver.
func Solve(ctx context.Context, seed []byte, price Price) ([]byte, error) {
	return Solver{}.Solve(ctx, seed, price)
}

// Solve returns the solution for seed at price, which is the same every time.
func (s Solver) Solve(ctx context.Context, seed []byte, price Price) ([]byte, error) {
	p, err := New(seed, price)
	if err != nil {
		return nil, err
	}
	found, next := p.resume(s.Resume)
	for hashes := uint64(1); len(found) < SolutionSize; hashes++ {
		if err := s.pace(ctx); err != nil {
			return nil, err
		}
		if longer, ok := p.try(found, next); ok {
			found, next = longer, 0
		} else {
			next++
		}
		if s.Progress != nil {
			solved := min(len(found)/4, Searches)
			s.Progress(Progress{
				Solved: solved,
				Hashes: hashes,
				Left:   uint64(Searches-solved) * uint64(price.Effort),
				State:  binary.BigEndian.AppendUint32(slices.Concat(p.ID[:], found[:min(len(found), noncesSize)]), next),
			})
		}
	}
	return found, nil
}

// Strengthen spends one more search on a solution's stamp, and returns the best
// that it has, even if it is stopped. A busy checker takes the best stamps first,
// so call it before sending a solution again.
func (s Solver) Strengthen(ctx context.Context, seed []byte, price Price, solution []byte) []byte {
	p, err := New(seed, price)
	if err != nil {
		return solution
	}
	best, ok := p.Stamp(solution)
	if !ok || best.meets(maxStampWork*p.stampTries()) {
		return solution
	}
	for range price.Effort {
		if s.pace(ctx) != nil {
			break
		}
		if other, score := p.bestStamp(solution[:noncesSize], rand.Uint64()); score < best {
			solution, best = other, score
		}
	}
	return solution
}

func (s Solver) pace(ctx context.Context) error {
	if err := ctx.Err(); err != nil || s.Pace == nil {
		return err
	}
	return s.Pace(ctx)
}

// try makes the nth hash of the first search that is unfinished. If that ends
// the search, it returns what was found so far with the result added.
func (p Puzzle) try(found []byte, n uint32) ([]byte, bool) {
	if len(found) < noncesSize {
		return binary.BigEndian.AppendUint32(found, n), p.SolvesPart(len(found)/4, n)
	}
	solution, score := p.bestStamp(found, uint64(n)*p.stampsPerHash())
	return solution, score.meets(p.stampTries())
}

// bestStamp tries one hash's worth of stamps, counting from first.
func (p Puzzle) bestStamp(nonces []byte, first uint64) (solution []byte, best Score) {
	for i := range p.stampsPerHash() {
		other := binary.BigEndian.AppendUint64(slices.Clip(nonces), first+i)
		if score, _ := p.Stamp(other); solution == nil || score < best {
			solution, best = other, score
		}
	}
	return solution, best
}

// resume reads a state: the id, the nonces found, and the next hash to try.
// It checks the nonces, since one bad bit would waste the whole puzzle.
func (p Puzzle) resume(state []byte) (found []byte, next uint32) {
	state, ok := bytes.CutPrefix(state, p.ID[:])
	if !ok || len(state) == 0 || len(state)%4 != 0 || len(state) > noncesSize+4 {
		return nil, 0
	}
	for ; len(state) > 4; state = state[4:] {
		if !p.SolvesPart(len(found)/4, binary.BigEndian.Uint32(state)) {
			return found, 0
		}
		found = append(found, state[:4]...)
	}
	return found, binary.BigEndian.Uint32(state)
}
