// Package puzzle is the memory-hard proof of work that buys an identity, or
// the admission of a node or relay. It has no network, disk or clock, and
// trusts nothing about a solution.
//
// A solution takes sixteen searches of equal cost, because one search takes a
// very uneven time: its slowest 1% need 4.6 times the mean, and those of
// sixteen 1.7 times. Fifteen are parts, each checked by one large hash. The last
// is a stamp over the parts, found by many small hashes and checked by one. A
// checker looks at the stamp first, so even a wrong solution must cost a search
// before it is given a large hash. Package puzzlecheck has the rest of that argument.
//
// With integers big-endian, H(password, salt, KiB) as 32 bytes of Argon2id with
// one pass and one lane, and "x meets n" meaning that the first 8 bytes of x are
// at most (2^64 - 1) / n:
//
//	id       = SHA-256("hopscotch puzzle v2" | u32 MemoryKiB | u32 Effort | seed)
//	part i   : H(u8 i | u32 nonce[i], id, MemoryKiB) meets Effort
//	solution = u32 nonce[0] | ... | u32 nonce[14] | u64 stamp
//	stamp    : H(solution, id, s) meets Effort * (MemoryKiB / s), where s = min(MemoryKiB, 64)
package puzzle

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"golang.org/x/crypto/argon2"
)

const (
	// Parts is the number of parts in a solution, and Searches counts the stamp as well.
	Parts    = 15
	Searches = Parts + 1
	// SolutionSize is the length of every solution.
	SolutionSize = noncesSize + 8

	// MinMemoryKiB is the least that Argon2id allows.
	MinMemoryKiB = 8
	// MaxMemoryKiB bounds what a price can make a phone or a verifier allocate.
	MaxMemoryKiB = 64 << 10
	// MaxEffort leaves a 32-bit nonce ample room.
	MaxEffort = 1 << 20

	// stampKiB makes checking a stamp about as cheap as opening the request that bore it.
	stampKiB   = 64
	noncesSize = 4 * Parts
	domain     = "hopscotch puzzle v2"
)

// ErrWrong means that a solution does not solve the puzzle.
var ErrWrong = errors.New("wrong puzzle solution")

// A Price is how hard a puzzle is.
type Price struct {
	MemoryKiB uint32 // memory filled by each hash
	Effort    uint32 // expected hashes for each search
}

var (
	// Shipped takes about 30 s on a phone that needs 15 ms for a hash.
	Shipped = Price{MemoryKiB: 4096, Effort: 125}
	// Cheap takes milliseconds and protects nothing. It is for trials and tests.
	Cheap = Price{MemoryKiB: MinMemoryKiB, Effort: 2}
)

// Validate reports whether p is within bounds.
func (p Price) Validate() error {
	if p.MemoryKiB < MinMemoryKiB || p.MemoryKiB > MaxMemoryKiB {
		return fmt.Errorf("puzzle memory must be from %d to %d KiB, not %d", MinMemoryKiB, MaxMemoryKiB, p.MemoryKiB)
	}
	if p.Effort < 1 || p.Effort > MaxEffort {
		return fmt.Errorf("puzzle effort must be from 1 to %d, not %d", MaxEffort, p.Effort)
	}
	return nil
}

// A Puzzle is one seed at one price.
type Puzzle struct {
	ID    [sha256.Size]byte
	price Price
}

// New returns the puzzle for a seed, or an error if the price is out of bounds.
func New(seed []byte, price Price) (Puzzle, error) {
	b := binary.BigEndian.AppendUint32([]byte(domain), price.MemoryKiB)
	b = binary.BigEndian.AppendUint32(b, price.Effort)
	return Puzzle{sha256.Sum256(append(b, seed...)), price}, price.Validate()
}

// A Score is the first 8 bytes of a hash. The lower it is, the more work it shows.
type Score uint64

func (s Score) meets(tries uint64) bool { return uint64(s) <= math.MaxUint64/tries }

func (p Puzzle) hash(password []byte, memoryKiB uint32) Score {
	return Score(binary.BigEndian.Uint64(argon2.IDKey(password, p.ID[:], 1, memoryKiB, 1, 32)))
}

// Nonce returns the nonce for one part of a solution that has passed Stamp.
func Nonce(solution []byte, part int) uint32 { return binary.BigEndian.Uint32(solution[4*part:]) }

// SolvesPart checks one part, with one large hash.
func (p Puzzle) SolvesPart(i int, nonce uint32) bool {
	password := binary.BigEndian.AppendUint32([]byte{byte(i)}, nonce)
	return p.hash(password, p.price.MemoryKiB).meets(uint64(p.price.Effort))
}

// stampsPerHash is how many tries at a stamp fill as much memory as one at a part.
func (p Puzzle) stampsPerHash() uint64 { return uint64(max(p.price.MemoryKiB/stampKiB, 1)) }

// stampTries is how many tries a stamp is expected to take.
func (p Puzzle) stampTries() uint64 { return p.stampsPerHash() * uint64(p.price.Effort) }

// Stamp checks a solution's length and stamp, with one small hash, and returns the stamp's score.
func (p Puzzle) Stamp(solution []byte) (Score, bool) {
	if len(solution) != SolutionSize {
		return math.MaxUint64, false
	}
	s := p.hash(solution, min(p.price.MemoryKiB, stampKiB))
	return s, s.meets(p.stampTries())
}
