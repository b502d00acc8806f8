package puzzle

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
)

// A Solver solves puzzles on one core. The zero Solver is ready to use.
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
	Solved int    // sub-puzzles solved, out of Parts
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
	p, err := newPuzzle(seed, price)
	if err != nil {
		return nil, err
	}
	found, next := p.resume(s.Resume)
	for hashes := uint64(1); len(found) < noncesSize; hashes++ {
		if err := s.pace(ctx); err != nil {
			return nil, err
		}
		if p.solvesPart(len(found)/4, next) {
			found, next = binary.BigEndian.AppendUint32(found, next), 0
		} else {
			next++
		}
		if s.Progress != nil {
			solved := len(found) / 4
			s.Progress(Progress{
				Solved: solved,
				Hashes: hashes,
				Left:   uint64(Parts-solved) * uint64(price.Effort),
				State:  binary.BigEndian.AppendUint32(slices.Concat(p.id[:], found), next),
			})
		}
	}
	return p.stamp(ctx, found)
}

func (s Solver) pace(ctx context.Context) error {
	if err := ctx.Err(); err != nil || s.Pace == nil {
		return err
	}
	return s.Pace(ctx)
}

// resume reads a state: the id, the nonces found, and the next nonce to try.
// It checks the nonces, since one bad bit would waste the whole puzzle.
func (p puzzle) resume(state []byte) (found []byte, next uint32) {
	state, ok := bytes.CutPrefix(state, p.id[:])
	if !ok || len(state) == 0 || len(state)%4 != 0 || len(state) > noncesSize+4 {
		return nil, 0
	}
	for ; len(state) > 4; state = state[4:] {
		if !p.solvesPart(len(found)/4, binary.BigEndian.Uint32(state)) {
			return found, 0
		}
		found = append(found, state[:4]...)
	}
	return found, binary.BigEndian.Uint32(state)
}

// stamp completes a solution.
func (p puzzle) stamp(ctx context.Context, nonces []byte) ([]byte, error) {
	d := p.digest(nonces)
	for stamp := uint64(0); ; stamp++ {
		if p.stamps(d, stamp) {
			return binary.BigEndian.AppendUint64(nonces, stamp), nil
		}
		if stamp%(1<<16) == 0 && ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
}
