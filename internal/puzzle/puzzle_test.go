package puzzle

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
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

// stampedJunk passes the cheap checks only.
func stampedJunk(t testing.TB, price Price) []byte {
	p, _ := newPuzzle(seed, price)
	nonces := make([]byte, noncesSize)
	rand.Read(nonces)
	junk, _ := p.stamp(t.Context(), nonces)
	return junk
}

func TestVector(t *testing.T) {
	const want = "000000340000000f00000042000000040000000800000030000000290000000f0000001a" +
		"000000000000003800000001000000950000000b0000009b0000001200000000000000ff"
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
		"stamped junk": Verify(seed, small, stampedJunk(t, small)),
		"no effort":    Verify(seed, Price{8, 0}, solution),
		"huge memory":  Verify(seed, Price{1 << 31, 1}, solution),
	} {
		if err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestEveryPartIsChecked(t *testing.T) {
	p, _ := newPuzzle(seed, small)
	solution := solve(t, seed, small)
	for i := range Parts {
		nonces := slices.Clone(solution[:noncesSize])
		bad := byte(0)
		for p.solvesPart(i, uint32(bad)) {
			bad++
		}
		copy(nonces[4*i:], []byte{0, 0, 0, bad})
		restamped, _ := p.stamp(t.Context(), nonces)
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

func TestQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(1, 1)
		verify := func(solution []byte) error { return q.Verify(t.Context(), seed, small, solution) }
		good, junk := solve(t, seed, small), stampedJunk(t, small)

		q.workers <- struct{}{} // keep the worker busy
		goodDone, junkDone := make(chan error), make(chan error)
		go func() { junkDone <- verify(junk) }()
		synctest.Wait()
		if err := verify(junk); err != ErrBusy {
			t.Errorf("a replay took a second place: %v", err)
		}
		go func() { goodDone <- verify(good) }()
		synctest.Wait()
		if err := verify(stampedJunk(t, small)); err != ErrBusy {
			t.Errorf("full queue: %v", err)
		}
		if err := verify(make([]byte, SolutionSize)); err != ErrWrong {
			t.Errorf("unstamped junk: %v", err)
		}
		<-q.workers
		if good, junk := <-goodDone, <-junkDone; good != nil || junk != ErrWrong {
			t.Errorf("verdicts: %v, %v", good, junk)
		}

		q.workers <- struct{}{} // known solutions need no worker
		if good, junk := verify(good), verify(junk); good != nil || junk != ErrWrong {
			t.Errorf("remembered verdicts: %v, %v", good, junk)
		}
	})
}

func FuzzVerify(f *testing.F) {
	f.Add(solve(f, seed, Cheap))
	f.Fuzz(func(t *testing.T, solution []byte) { _ = Verify(seed, Cheap, solution) })
}

func FuzzResume(f *testing.F) {
	p, _ := newPuzzle(seed, Cheap)
	f.Add(solve(f, seed, Cheap)[:20])
	f.Fuzz(func(t *testing.T, state []byte) {
		solution, _ := Solver{Resume: append(p.id[:], state...)}.Solve(t.Context(), seed, Cheap)
		if err := Verify(seed, Cheap, solution); err != nil {
			t.Fatal(err)
		}
	})
}

func BenchmarkHash(b *testing.B) {
	p, _ := newPuzzle(seed, Shipped)
	for b.Loop() {
		p.solvesPart(0, 0)
	}
}

// BenchmarkJunk compares what junk costs its sender and its verifier.
func BenchmarkJunk(b *testing.B) {
	b.Run("stamp", func(b *testing.B) {
		for b.Loop() {
			stampedJunk(b, Shipped)
		}
	})
	for name, junk := range map[string][]byte{"refuse-stamped": stampedJunk(b, Shipped), "refuse-unstamped": make([]byte, SolutionSize)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_ = Verify(seed, Shipped, junk)
			}
		})
	}
}
