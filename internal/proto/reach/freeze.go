package reach

import "time"

const (
	// A frozen connection delivers something between these. With less, resuming is
	// not worth while and the relay is as good as blocked.
	leastProgress, mostProgress = 1 << 10, 256 << 10
	// Two connections in a row that are cut within shortLife are not ordinary bad luck.
	shortLife = 15 * time.Second
	// The line has thawed if one connection delivers thawFactor times what those did.
	// Bytes arrive in pieces that double, so a smaller gain may be chance.
	thawFactor = 3
)

// A Freeze watches one relay's connections for a network that lets each carry
// some kilobytes and then drops the rest, while a new handshake always works.
// The zero value has seen nothing.
type Freeze struct {
	Since time.Time // the first of the cuts
	cuts  int
	bytes uint64 // the most that any of them delivered
}

// Frozen reports whether connections keep being cut short.
func (f Freeze) Frozen() bool { return f.cuts > 1 }

// Enough returns how much one connection must deliver to show that the line is
// not frozen. It is 0 if the line does not seem to be.
func (f Freeze) Enough() uint64 {
	if !f.Frozen() {
		return 0
	}
	return thawFactor * f.bytes
}

// Cut notes the loss of a connection that had delivered so much. It reports whether
// the freeze explains that loss, which then says nothing against the relay.
func (f *Freeze) Cut(delivered uint64, life time.Duration, now time.Time) (expected bool) {
	if delivered < leastProgress {
		return false
	}
	thawed := f.Frozen() && delivered > f.Enough()
	ordinary := !f.Frozen() && (life > shortLife || delivered > mostProgress)
	if thawed || ordinary {
		*f = Freeze{}
		return false
	}
	if f.cuts == 0 {
		f.Since = now
	}
	f.cuts, f.bytes = f.cuts+1, max(f.bytes, delivered)
	return f.Frozen()
}
