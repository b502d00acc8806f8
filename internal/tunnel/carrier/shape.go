package carrier

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// A Shape is the seed of all that a watcher can measure of one relay's traffic.
// Relays differ in their shapes, and one relay's connections differ by chance.
// The dialer sends it in its first flight, and both ends follow it.
type Shape [8]byte

// Shape returns the shape of the traffic of the relay that has this secret.
func (s Secret) Shape() Shape {
	key := s.Derive("shape")
	return Shape(key[:])
}

// Rand returns a generator that gives the same numbers for the same shape and
// purpose. The two ends need not agree on them.
func (s Shape) Rand(purpose string) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendf(s[:], "hopscotch carrier shape of %s", purpose))))
}

// KeepAlive returns how long to stay idle before saying something: from 8 to
// 25 s, which is less than NATs wait. Each call gives another figure, near the
// shape's own.
func (s Shape) KeepAlive() time.Duration {
	usual := 8*time.Second + time.Duration(s.Rand("keep-alive").Int64N(int64(12*time.Second)))
	return usual + rand.N(usual/4)
}

// A Side is one end of a stream.
type Side string

const (
	Dialing   Side = "dialer"
	Listening Side = "listener"
)

// Each of a side's early packets has a size between these, whatever it carries.
const (
	MinEarlySize = 200
	MaxEarlySize = 1400
)

const (
	// earlyJitter is how much an early size differs between connections.
	earlyJitter = 64

	// The sizes that later packets are padded to lie this far apart.
	minStep = 200
	maxStep = 500
)

// A Sizer chooses the sizes of the packets that one side sends. The first 6 to
// 12, which carry the handshakes, are cut or padded to sizes that the shape
// dictates. Later ones are padded to the next of a few sizes of the shape's own.
// Random padding would not do: a long flow would show every size that the
// padding allows, and so would every other relay's.
//
// It is not safe for concurrent use.
type Sizer struct {
	early []int
	later []int // ascending
}

// Sizer returns the sizer for one side of a new connection.
func (s Shape) Sizer(side Side) *Sizer {
	r := s.Rand("sizes from the " + string(side))
	z := &Sizer{early: make([]int, 6+r.IntN(7))}
	for i := range z.early {
		z.early[i] = MinEarlySize + r.IntN(MaxEarlySize-MinEarlySize-earlyJitter) + rand.IntN(earlyJitter)
	}
	for size := r.IntN(maxStep); size <= MaxEarlySize; size += minStep + r.IntN(maxStep-minStep) {
		z.later = append(z.later, size)
	}
	return z
}

// Next returns the size of the next packet, when need bytes wait to be sent.
// If that is less than need the rest must wait, and if more it must be padded.
func (z *Sizer) Next(need int) int {
	if len(z.early) > 0 {
		size := z.early[0]
		z.early = z.early[1:]
		return size
	}
	if i, _ := slices.BinarySearch(z.later, need); i < len(z.later) {
		return z.later[i]
	}
	return need + rand.IntN(maxStep)
}
