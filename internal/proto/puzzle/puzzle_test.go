package puzzle

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	mathrand "math/rand/v2"
	"slices"
	"testing"
)

var (
	seed  = []byte("seed")
	small = Price{MemoryKiB: 8, Effort: 32}
)

func solve(t testing.TB, seed []byte, price Price) []byte {
	t.Helper()
	solution, err := Solve(t.Context(), seed, price)
	if err != nil {
		t.Fatal(err)
	}
	return solution
}

// restamp finds a stamp for any nonces, and another at each call.
func restamp(p Puzzle, nonces []byte) []byte {
	for {
		if solution, score := p.bestStamp(nonces[:noncesSize], mathrand.Uint64()); score.meets(p.stampTries()) {
			return solution
		}
	}
}

// stampedJunk passes the cheap checks only.
func stampedJunk(price Price) []byte {
	p, _ := New(seed, price)
	nonces := make([]byte, noncesSize)
	rand.Read(nonces)
	return restamp(p, nonces)
}

func TestVector(t *testing.T) {
	const want = "0000003f0000009400000037000000160000001b00000003000000100000003300000016" +
		"000000060000000c000000110000000c0000001e000000010000000000000006"
	if got := hex.EncodeToString(solve(t, seed, small)); got != want {
		t.Errorf("solution = %s", got)
	}
}

func TestSolutionIsBoundToSeedAndPrice(t *testing.T) {
	solution := solve(t, seed, small)
	if err := Verify(seed, small, solution); err != nil {
		t.Fatal(err)
	}
	for name, err := range map[string]error{
		"other seed":   Verify([]byte("other"), small, solution),
		"less effort":  Verify(seed, Price{8, 31}, solution),
		"other memory": Verify(seed, Price{16, 32}, solution),
		"short":        Verify(seed, small, solution[1:]),
		"long":         Verify(seed, small, append(slices.Clone(solution), 0)),
		"stamped junk": Verify(seed, small, stampedJunk(small)),
		"no effort":    Verify(seed, Price{8, 0}, solution),
		"huge memory":  Verify(seed, Price{1 << 31, 1}, solution),
	} {
		if err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestEveryPartIsChecked(t *testing.T) {
	p, _ := New(seed, small)
	solution := solve(t, seed, small)
	for i := range Parts {
		nonces := slices.Clone(solution[:noncesSize])
		bad := byte(0)
		for p.SolvesPart(i, uint32(bad)) {
			bad++
		}
		copy(nonces[4*i:], []byte{0, 0, 0, bad})
		restamped := restamp(p, nonces)
		if Verify(seed, small, restamped) == nil {
			t.Errorf("part %d is not checked", i)
		}
	}
}

func TestResumeRepeatsNoWork(t *testing.T) {
	var last Progress
	want, _ := Solver{Progress: func(p Progress) { last = p }}.Solve(t.Context(), seed, small)
	whole := last.Hashes

	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	_, err := Solver{Progress: func(p Progress) {
		if last = p; p.Hashes == whole/2 {
			interrupt()
		}
	}}.Solve(ctx, seed, small)
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("interrupted Solve returned %v", err)
	}
	got, _ := Solver{Resume: last.State, Progress: func(p Progress) { last = p }}.Solve(t.Context(), seed, small)
	if !bytes.Equal(got, want) || last.Hashes != whole-whole/2 {
		t.Errorf("resumed with %d hashes of %d, got %x", last.Hashes, whole, got)
	}
}

func TestResumeWithinTheStamp(t *testing.T) {
	price := Price{MemoryKiB: 256, Effort: 8}
	var states [][]byte
	want, _ := Solver{Progress: func(p Progress) { states = append(states, p.State) }}.Solve(t.Context(), seed, price)
	var last Progress
	got, _ := Solver{Resume: states[len(states)-2], Progress: func(p Progress) { last = p }}.Solve(t.Context(), seed, price)
	if !bytes.Equal(got, want) || last.Hashes != 1 || last.Solved != Searches {
		t.Errorf("resumed one hash from the end, and took %d to get %x", last.Hashes, got)
	}
}

func FuzzVerify(f *testing.F) {
	f.Add(solve(f, seed, Cheap))
	f.Fuzz(func(t *testing.T, solution []byte) { _ = Verify(seed, Cheap, solution) })
}

func FuzzResume(f *testing.F) {
	p, _ := New(seed, Cheap)
	f.Add(solve(f, seed, Cheap)[:20])
	f.Fuzz(func(t *testing.T, state []byte) {
		solution, _ := Solver{Resume: append(p.ID[:], state...)}.Solve(t.Context(), seed, Cheap)
		if err := Verify(seed, Cheap, solution); err != nil {
			t.Fatal(err)
		}
	})
}

func BenchmarkHash(b *testing.B) {
	p, _ := New(seed, Shipped)
	for b.Loop() {
		p.SolvesPart(0, 0)
	}
}

// BenchmarkJunk compares what junk costs its sender and its verifier.
func BenchmarkJunk(b *testing.B) {
	b.Run("stamp", func(b *testing.B) {
		for b.Loop() {
			stampedJunk(Shipped)
		}
	})
	for name, junk := range map[string][]byte{"refuse-stamped": stampedJunk(Shipped), "refuse-unstamped": make([]byte, SolutionSize)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_ = Verify(seed, Shipped, junk)
			}
		})
	}
}

// Verify is the plain way to check a solution, with none of a Queue's memory.
func Verify(seed []byte, price Price, solution []byte) error {
	p, err := New(seed, price)
	if err != nil {
		return err
	}
	if _, ok := p.Stamp(solution); !ok {
		return ErrWrong
	}
	for i := range Parts {
		if !p.SolvesPart(i, Nonce(solution, i)) {
			return ErrWrong
		}
	}
	return nil
}
