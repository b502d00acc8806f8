package reach

import "time"

const (
	// leastProgress is what a connection must deliver for resuming to be worth while.
	// A relay that passes less is as good as blocked.
	leastProgress = 1 << 10
	// Two connections were cut alike if neither delivered this many times the other.
	// Bytes arrive in pieces that double, so a closer match cannot be expected.
	alike = 3
	// The second of two such cuts must come this soon, or they are ordinary bad luck.
	soon = 15 * time.Second
)

// A Freeze watches one relay's connections for a network that lets each carry
// some kilobytes and then drops the rest, while a new handshake always works.
// The zero value has seen nothing.
type Freeze struct {
	Since time.Time // the first of the cuts
	cuts  int
	bytes uint64 // the most that any of them delivered
}

// Frozen reports whether connections keep being cut alike.
func (f Freeze) Frozen() bool { return f.cuts > 1 }

// Enough returns how much one connection must deliver to show that the line is
// not frozen. It is 0 if the line does not seem to be.
func (f Freeze) Enough() uint64 {
	if !f.Frozen() {
		return 0
	}
	return alike * f.bytes
}

// Cut notes the loss of a connection that had delivered so much. It reports whether
// that is more of the same, and so says nothing new against the relay.
func (f *Freeze) Cut(delivered uint64, life time.Duration, now time.Time) (expected bool) {
	if delivered < leastProgress {
		return false
	}
	tooMuch, tooLittle := delivered > alike*f.bytes, alike*delivered < f.bytes
	if tooMuch || !f.Frozen() && (tooLittle || life > soon) {
		*f = Freeze{Since: now}
	}
	f.cuts, f.bytes = f.cuts+1, max(f.bytes, delivered)
	return f.Frozen()
}
