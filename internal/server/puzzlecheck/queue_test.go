package puzzlecheck

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/proto/puzzle"
)

var (
	seed  = []byte("seed")
	small = puzzle.Price{MemoryKiB: 8, Effort: 32}
)

func solve(t testing.TB, seed []byte, price puzzle.Price) []byte {
	t.Helper()
	solution, err := puzzle.Solve(t.Context(), seed, price)
	if err != nil {
		t.Fatal(err)
	}
	return solution
}

// restamp finds a stamp for any nonces, and another at each call.
func restamp(p puzzle.Puzzle, nonces []byte) []byte {
	for {
		solution := binary.BigEndian.AppendUint64(slices.Clone(nonces[:4*puzzle.Parts]), mathrand.Uint64())
		if _, ok := p.Stamp(solution); ok {
			return solution
		}
	}
}

// stampedJunk passes the cheap checks only.
func stampedJunk(price puzzle.Price) []byte {
	p, _ := puzzle.New(seed, price)
	nonces := make([]byte, 4*puzzle.Parts)
	rand.Read(nonces)
	return restamp(p, nonces)
}

func TestEveryPartIsChecked(t *testing.T) {
	a := &attacker{price: small}
	attacks["each-part-wrong-in-turn"](a, puzzle.Parts)
	for i, s := range a.shots {
		if err := NewQueue(1, 1).Verify(t.Context(), 0, seed, small, s.solution); err != puzzle.ErrWrong {
			t.Errorf("solution %d: %v", i, err)
		}
	}
}

// An attacker keeps count of the searches that it makes.
type attacker struct {
	price    puzzle.Price
	searches int
	shots    []shot
}

type shot struct {
	seed     []byte
	price    puzzle.Price
	solution []byte
}

// nonces finds count nonces for each of the first parts, and a wrong one for the next.
func (a *attacker) nonces(seed []byte, parts, count int) (all [puzzle.Parts][]uint32) {
	p, _ := puzzle.New(seed, a.price)
	for i := range puzzle.Parts {
		for n := uint32(0); len(all[i]) < count; n++ {
			if i > parts || p.SolvesPart(i, n) == (i < parts) {
				all[i] = append(all[i], n)
			}
		}
	}
	a.searches += parts * count
	return all
}

// stamp prepares the solution that takes the nonce pick(i) for part i.
func (a *attacker) stamp(seed []byte, all [puzzle.Parts][]uint32, pick func(part int) int) {
	p, _ := puzzle.New(seed, a.price)
	var nonces []byte
	for i := range puzzle.Parts {
		nonces = binary.BigEndian.AppendUint32(nonces, all[i][pick(i)])
	}
	a.searches++
	a.shots = append(a.shots, shot{seed, a.price, restamp(p, nonces)})
}

func first(int) int { return 0 }

// attacks each make about n solutions.
var attacks = map[string]func(a *attacker, n int){
	"stamped-junk": func(a *attacker, n int) {
		for i := range n {
			seed := fmt.Append(nil, i)
			a.stamp(seed, a.nonces(seed, 0, 1), first)
		}
	},
	"honest-for-many-keys": func(a *attacker, n int) {
		for i := range n / puzzle.Searches {
			seed := fmt.Append(nil, i)
			a.stamp(seed, a.nonces(seed, puzzle.Parts, 1), first)
		}
	},
	"recombined": func(a *attacker, n int) {
		all := a.nonces(seed, puzzle.Parts, 2)
		for choice := range n {
			a.stamp(seed, all, func(i int) int { return choice >> i & 1 })
		}
	},
	"recombined-with-a-wrong-end": func(a *attacker, n int) {
		all := a.nonces(seed, puzzle.Parts-1, 2)
		wrong := a.wrongNonces(seed, puzzle.Parts-1, n)
		for choice := range n {
			all[puzzle.Parts-1] = wrong[choice:]
			a.stamp(seed, all, func(i int) int { return choice >> i & 1 })
		}
	},
	"each-part-wrong-in-turn": func(a *attacker, n int) {
		right := a.nonces(seed, puzzle.Parts, 1)
		for i := puzzle.Parts - 1; i >= 0; i-- {
			all := right
			all[i] = a.wrongNonces(seed, i, n/puzzle.Parts)
			for choice := range all[i] {
				all[i] = all[i][min(choice, 1):]
				a.stamp(seed, all, first)
			}
		}
	},
	"new-stamps-for-one-solution": func(a *attacker, n int) {
		all := a.nonces(seed, puzzle.Parts-1, 1)
		for range n {
			a.stamp(seed, all, first)
		}
	},
	"another-effort-each-time": func(a *attacker, n int) {
		all := a.nonces(seed, puzzle.Parts, 1)
		for range n / puzzle.Searches {
			a.price.Effort++
			a.stamp(seed, all, first)
		}
	},
}

func (a *attacker) wrongNonces(seed []byte, part, count int) (wrong []uint32) {
	p, _ := puzzle.New(seed, a.price)
	for n := uint32(0); len(wrong) <= count; n++ {
		if !p.SolvesPart(part, n) {
			wrong = append(wrong, n)
		}
	}
	return wrong
}

// fire sends everything at once, and then replays it all, again and again.
func (a *attacker) fire(ctx context.Context, q *Queue) {
	for range 5 {
		var senders sync.WaitGroup
		for _, s := range a.shots {
			senders.Go(func() { q.Verify(ctx, 0, s.seed, s.price, s.solution) })
		}
		senders.Wait()
	}
}

func TestEveryHashCostsASearch(t *testing.T) {
	for name, attack := range attacks {
		a := &attacker{price: small}
		attack(a, 128)
		// A nonce that is right by luck gives a hash for nothing, once in Effort.
		luck := len(a.shots)/8 + 4
		for _, facts := range []int{maxFacts, 32} {
			q := NewQueue(8, len(a.shots))
			q.memories.of(0).limit, q.memories.of(0).room = facts, facts/8
			a.fire(t.Context(), q)
			allowed := a.searches + luck
			if facts != maxFacts { // It forgets right parts, and meets the wrong one half way.
				allowed *= puzzle.Searches / 2
			}
			if q.hashes > allowed || len(q.memories[0].facts) > facts {
				t.Errorf("%s, remembering %d: %d hashes for %d searches, and %d facts", name, facts, q.hashes, a.searches, len(q.memories[0].facts))
			}
			t.Logf("%s, remembering %d: %d hashes for %d searches", name, facts, q.hashes, a.searches)
		}
	}
}

func TestReplaysCostNothingAfterTheMemoryTurnsOver(t *testing.T) {
	q, a := NewQueue(8, 256), &attacker{price: small}
	q.memories.of(0).limit = 16
	attacks["stamped-junk"](a, 256)
	a.fire(t.Context(), q)
	before := q.hashes
	if a.fire(t.Context(), q); q.hashes != before {
		t.Errorf("replays cost %d hashes", q.hashes-before)
	}
}

func TestWrongSolutionsDoNotPoisonAPuzzle(t *testing.T) {
	q, a := NewQueue(1, 1), &attacker{price: small}
	attacks["each-part-wrong-in-turn"](a, puzzle.Parts)
	for _, s := range a.shots {
		if err := q.Verify(t.Context(), 0, seed, small, s.solution); err != puzzle.ErrWrong {
			t.Fatalf("a wrong solution: %v", err)
		}
	}
	if err := q.Verify(t.Context(), 0, seed, small, solve(t, seed, small)); err != nil {
		t.Errorf("the right one after them: %v", err)
	}
}

// occupy keeps a Queue's only worker busy until free is called.
func occupy(q *Queue) (free func()) {
	j := new(job)
	q.running = append(q.running, j)
	return func() { q.leave(j) }
}

func TestQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(1, 2)
		verify := func(solution []byte) error { return q.Verify(t.Context(), 0, seed, small, solution) }
		start := func(solution []byte) chan error {
			done := make(chan error, 1)
			go func() { done <- verify(solution) }()
			synctest.Wait()
			return done
		}
		p, _ := puzzle.New(seed, small)
		scoreOf := func(solution []byte) puzzle.Score { s, _ := p.Stamp(solution); return s }
		// The strongest of many right stamps, and the weakest of many wrong ones. To draw until one beats the other has no bound.
		byScore := func(a, b []byte) int { return cmp.Compare(scoreOf(a), scoreOf(b)) }
		right, junk := [][]byte{solve(t, seed, small)}, [][]byte{}
		for range 24 {
			right, junk = append(right, restamp(p, right[0])), append(junk, stampedJunk(small))
		}
		slices.SortFunc(junk, byScore)
		good, junk := slices.MinFunc(right, byScore), junk[len(junk)-3:]

		free := occupy(q)
		strong := start(junk[0])
		if err := verify(junk[0]); err != ErrBusy {
			t.Errorf("a replay took a second place: %v", err)
		}
		weak := start(junk[1])
		if err := verify(junk[2]); err != ErrBusy {
			t.Errorf("the weakest stamp at a full queue: %v", err)
		}
		if err := verify(make([]byte, puzzle.SolutionSize)); err != puzzle.ErrWrong {
			t.Errorf("unstamped junk: %v", err)
		}
		best := start(good)
		if err := <-weak; err != ErrBusy {
			t.Errorf("a weak stamp did not give way: %v", err)
		}
		free()
		// The junk was never hashed: by its turn the puzzle was known to be solved.
		if good, junk := <-best, <-strong; good != nil || junk != nil || q.hashes != puzzle.Parts {
			t.Errorf("decisions: %v, %v, after %d hashes", good, junk, q.hashes)
		}
		occupy(q) // known solutions need no worker
		if err := verify(good); err != nil {
			t.Errorf("remembered decision: %v", err)
		}
	})
}

func TestStrengtheningGetsPastAFullMemory(t *testing.T) {
	q, a := NewQueue(1, 256), &attacker{price: small}
	q.memories.of(0).limit = 64
	attacks["stamped-junk"](a, 256)
	a.fire(t.Context(), q)
	p, _ := puzzle.New(seed, small)
	solution := solve(t, seed, small)
	for s, _ := p.Stamp(solution); s <= q.memories[0].weakest; s, _ = p.Stamp(solution) {
		solution = restamp(p, solution)
	}
	if err := q.Verify(t.Context(), 0, seed, small, solution); err != ErrBusy {
		t.Fatalf("a weak stamp: %v", err)
	}
	if err := q.Verify(t.Context(), 1, seed, small, solution); err != nil {
		t.Errorf("a flood in one period reached another: %v", err)
	}
	for tries := 0; q.Verify(t.Context(), 0, seed, small, solution) != nil; tries++ {
		if tries == 1000 {
			t.Fatal("a stronger stamp is not found, or does not help")
		}
		solution = puzzle.Solver{}.Strengthen(t.Context(), seed, small, solution)
	}
}

// The stamps are drawn as honest ones fall, since two million real ones would take months.
func TestTwoMillionHonestSolutionsInAPeriodNeedNoRetry(t *testing.T) {
	m, rng := memories{}.of(0), mathrand.New(mathrand.NewPCG(1, 2))
	honest := func(i int) *job {
		j := &job{solution: make([]byte, puzzle.SolutionSize), stamp: puzzle.Score(rng.Uint64() / 8000)}
		binary.BigEndian.PutUint64(j.ID[:], uint64(i))
		return j
	}
	for i := range 2_000_000 {
		j := honest(i)
		if settled, answer := m.recall(j); settled {
			t.Fatalf("solution %d was not given a hash: %v", i, answer)
		}
		m.noteSolved(j)
	}
	for i := 0; i < 2_000_000; i += 1000 {
		if settled, answer := m.recall(honest(i)); !settled || answer != nil {
			t.Fatalf("solution %d was forgotten", i)
		}
	}
}

func TestSolvedPuzzlesBeyondTheirRoomCannotBeReplayedEither(t *testing.T) {
	q, a := NewQueue(8, 256), &attacker{price: small}
	m := q.memories.of(0)
	m.limit, m.room = 4, 4
	attacks["honest-for-many-keys"](a, 32*puzzle.Searches)
	if a.fire(t.Context(), q); q.hashes > a.searches || len(m.solved)+len(m.facts) > 8 {
		t.Errorf("%d hashes for %d searches, with %d things remembered", q.hashes, a.searches, len(m.solved)+len(m.facts))
	}
}

func TestOldPeriodsAreForgotten(t *testing.T) {
	all := memories{}
	for period := range uint32(3 * Periods) {
		all.of(period)
	}
	if len(all) != Periods || all[2*Periods] == nil {
		t.Errorf("%d periods are kept, or the wrong ones", len(all))
	}
}

// BenchmarkVoucher checks one solution at the shipped price. Run it with -cpu 1, so that garbage counts.
func BenchmarkVoucher(b *testing.B) {
	price := puzzle.Price{MemoryKiB: puzzle.Shipped.MemoryKiB, Effort: 1} // Effort costs the checker nothing.
	solution := solve(b, seed, price)
	for b.Loop() {
		if err := NewQueue(1, 0).Verify(b.Context(), 0, seed, price, solution); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkAttack gives the processor time of an attacker over that of seven
// checkers together, at the shipped price. Run it with -cpu 1 -benchtime 1x.
func BenchmarkAttack(b *testing.B) {
	for name, attack := range attacks {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				a, began := &attacker{price: puzzle.Shipped}, time.Now()
				attack(a, 32)
				attacking, q := time.Since(began), NewQueue(8, len(a.shots))
				a.fire(b.Context(), q)
				checking := time.Since(began) - attacking
				b.ReportMetric(attacking.Seconds()/checking.Seconds()/7, "ratio")
				b.ReportMetric(float64(a.searches), "searches")
				b.ReportMetric(float64(q.hashes), "hashes")
			}
		})
	}
}
