package puzzlecheck

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"example.com/hopscotch/internal/proto/puzzle"
)

const (
	// Periods is how many challenges a Queue remembers the solutions to.
	Periods = 12
	// maxSolved is how many solved puzzles of one period are remembered apart, where they put off no stamp.
	// They take about 20 bytes each, and each has cost a whole puzzle.
	maxSolved = 7 << 19
	// maxFacts bounds the rest of a period's memory.
	maxFacts = 1 << 18
)

// memories holds what was learned in each period.
type memories map[uint32]*memory

// of returns a period's memory, and forgets the oldest to make room for a new one.
func (all memories) of(period uint32) *memory {
	if all[period] == nil {
		if len(all) == Periods {
			delete(all, slices.Min(slices.Collect(maps.Keys(all))))
		}
		all[period] = &memory{solved: map[name]struct{}{}, room: maxSolved, facts: map[subject]fact{}, limit: maxFacts, weakest: math.MaxUint64}
	}
	return all[period]
}

// A memory caches the results of large hashes, so that a solution which is sent
// again costs none. If it simply forgot when full, a large enough stock of
// solutions could be replayed for ever. So it forgets what the weaker stamps
// showed, and from then on answers ErrBusy to any stamp as weak as those.
// Honest use does not lead to that, since solved puzzles have room of their own.
type memory struct {
	solved  map[name]struct{}
	room    int // in solved; any more are facts
	facts   map[subject]fact
	limit   int
	weakest puzzle.Score // the worst stamp that is still given a hash
}

// A name is the first half of a puzzle's ID.
type name [16]byte

// A subject is one nonce for one part of a puzzle, or the puzzle as a whole.
// A wrong nonce is recorded against that nonce alone, so nobody can spoil another's puzzle.
type subject struct {
	puzzle name
	part   uint8 // puzzle.Parts for the whole
	nonce  uint32
}

// A fact says whether a subject was right.
type fact struct {
	right bool
	stamp puzzle.Score // of the solution that showed it
}

func (j *job) whole() subject { return subject{puzzle: name(j.ID[:]), part: puzzle.Parts} }

func (j *job) part(i int) subject {
	return subject{name(j.ID[:]), uint8(i), puzzle.Nonce(j.solution, i)}
}

// recall returns the answer to j, if that needs no hashing.
func (m *memory) recall(j *job) (settled bool, answer error) {
	for i := range puzzle.Parts {
		if f, known := m.facts[j.part(i)]; known && !f.right {
			return true, puzzle.ErrWrong
		}
	}
	switch _, solved := m.solved[name(j.ID[:])]; {
	case solved, m.facts[j.whole()].right:
		return true, nil
	case j.stamp > m.weakest:
		return true, ErrBusy
	}
	return false, nil
}

// unknownParts lists the parts to hash, in an order that the sender cannot guess.
func (m *memory) unknownParts(j *job) (parts []int) {
	for _, i := range rand.Perm(puzzle.Parts) {
		if !m.facts[j.part(i)].right {
			parts = append(parts, i)
		}
	}
	return parts
}

func (m *memory) noteSolved(j *job) {
	if len(m.solved) < m.room {
		m.solved[name(j.ID[:])] = struct{}{}
		return
	}
	m.facts[j.whole()] = fact{true, j.stamp}
	m.trim()
}

// noteWrong records a solution's wrong part, and those found right before it.
//
// It keeps the right parts since they can come again with another wrong one. They
// get the worst score, and so are the first to be forgotten: if they shared the
// stamp's, one strong stamp would count as fifteen towards putting off weaker ones.
func (m *memory) noteWrong(j *job, right []int, wrong int) {
	for _, i := range right {
		m.facts[j.part(i)] = fact{true, math.MaxUint64}
	}
	m.facts[j.part(wrong)] = fact{false, j.stamp}
	m.trim()
}

// trim forgets the weaker half of a memory that is full.
func (m *memory) trim() {
	if len(m.facts) <= m.limit {
		return
	}
	stamps := make([]puzzle.Score, 0, len(m.facts))
	for _, f := range m.facts {
		stamps = append(stamps, f.stamp)
	}
	slices.Sort(stamps)
	m.weakest = min(m.weakest, stamps[len(stamps)/2]-1)
	maps.DeleteFunc(m.facts, func(_ subject, f fact) bool { return f.stamp > m.weakest })
}
