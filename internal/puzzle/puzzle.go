// Package puzzle is the memory-hard proof of work that buys an identity, or
// the admission of a node or relay. It has no network, disk or clock, and
// trusts nothing about a solution.
//
// A puzzle is Parts independent sub-puzzles, because one search takes a very
// uneven time: its slowest 1% need 4.6 times the mean, and those of sixteen
// searches 1.7 times. A SHA-256 stamp over the whole solution makes junk
// dearer to send than to refuse.
//
// With integers big-endian, and "x meets n" meaning that the first 8 bytes of x
// are at most (2^64 - 1) / n:
//
//	id       = SHA-256("hopscotch puzzle v1" | u32 MemoryKiB | u32 Effort | seed)
//	part i   : Argon2id(password u8 i | u32 nonce[i], salt id, 1 pass, MemoryKiB, 1 lane, 32 bytes) meets Effort
//	solution = u32 nonce[0] | ... | u32 nonce[15] | u64 stamp
//	stamp    : SHA-256(SHA-256(id | the 16 nonces) | u64 stamp) meets MemoryKiB * Effort
package puzzle

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	mathrand "math/rand/v2"

	"golang.org/x/crypto/argon2"
)

const (
	// Parts is the number of sub-puzzles.
	Parts = 16
	// SolutionSize is the length of every solution.
	SolutionSize = noncesSize + 8

	// MinMemoryKiB is the least that Argon2id allows.
	MinMemoryKiB = 8
	// MaxMemoryKiB bounds what a price can make a phone or a verifier allocate.
	MaxMemoryKiB = 64 << 10
	// MaxEffort leaves a 32-bit nonce ample room.
	MaxEffort = 1 << 20

	noncesSize = 4 * Parts
	domain     = "hopscotch puzzle v1"
)

// ErrWrong means that a solution does not solve the puzzle.
var ErrWrong = errors.New("wrong puzzle solution")

// A Price is how hard a puzzle is.
type Price struct {
	MemoryKiB uint32 // memory filled by each hash
	Effort    uint32 // expected hashes for each sub-puzzle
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

// Verify returns nil if solution solves the puzzle for seed at exactly this
// price. It can take Parts hashes; servers call it through a Queue.
func Verify(seed []byte, price Price, solution []byte) error {
	p, err := newPuzzle(seed, price)
	if err != nil {
		return err
	}
	if !p.stamped(solution) || !p.solved(solution) {
		return ErrWrong
	}
	return nil
}

type puzzle struct {
	id    [sha256.Size]byte
	price Price
}

func newPuzzle(seed []byte, price Price) (puzzle, error) {
	b := binary.BigEndian.AppendUint32([]byte(domain), price.MemoryKiB)
	b = binary.BigEndian.AppendUint32(b, price.Effort)
	return puzzle{sha256.Sum256(append(b, seed...)), price}, price.Validate()
}

func meets(hash []byte, tries uint64) bool {
	return binary.BigEndian.Uint64(hash) <= math.MaxUint64/tries
}

func (p puzzle) solvesPart(i int, nonce uint32) bool {
	password := binary.BigEndian.AppendUint32([]byte{byte(i)}, nonce)
	return meets(argon2.IDKey(password, p.id[:], 1, p.price.MemoryKiB, 1, 32), uint64(p.price.Effort))
}

// solved checks the parts in an order that the sender cannot guess, so that
// solving a few of them does not make us check many.
func (p puzzle) solved(solution []byte) bool {
	var secret [32]byte
	rand.Read(secret[:])
	for _, i := range mathrand.New(mathrand.NewChaCha8(secret)).Perm(Parts) {
		if !p.solvesPart(i, binary.BigEndian.Uint32(solution[4*i:])) {
			return false
		}
	}
	return true
}

// A digest names a puzzle and sixteen nonces, whatever their stamp.
type digest [sha256.Size]byte

func (p puzzle) digest(solution []byte) digest {
	return sha256.Sum256(append(p.id[:], solution[:noncesSize]...))
}

func (p puzzle) stamps(d digest, stamp uint64) bool {
	var b [sha256.Size + 8]byte
	copy(b[:], d[:])
	binary.BigEndian.PutUint64(b[sha256.Size:], stamp)
	sum := sha256.Sum256(b[:])
	return meets(sum[:], uint64(p.price.MemoryKiB)*uint64(p.price.Effort))
}

// stamped makes the cheap checks.
func (p puzzle) stamped(solution []byte) bool {
	return len(solution) == SolutionSize &&
		p.stamps(p.digest(solution), binary.BigEndian.Uint64(solution[noncesSize:]))
}
