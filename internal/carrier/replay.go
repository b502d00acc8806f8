package carrier

import (
	"crypto/rand"
	"math"
	"sync"
	"time"
)

const (
	// replayMemory is how many flights a filter remembers, in a few MiB at most.
	replayMemory = 1 << 16

	// clockStep tells a clock that has been set from one that was read late.
	clockStep = 100 * time.Millisecond
)

// A FlightID is random, and is authenticated along with its flight's timestamp.
type FlightID [8]byte

// NewFlightID returns a random ID.
func NewFlightID() (id FlightID) {
	rand.Read(id[:])
	return id
}

// A ReplayFilter sees to it that no first flight is answered twice, even by a
// listener that restarts with an empty disk.
//
// It admits a flight that it has not seen, and whose timestamp lies between the
// listener's start and the present. Whatever an earlier run answered bore a
// timestamp from before that run ended, so no later run admits it. A timestamp need
// not be the present, and [Dialer] picks one that fits.
//
// Two clocks that have both been told the time still differ a little, so a
// listener may give some leeway. A flight that uses it is ahead by that much at
// most, and could be answered again only if a restart took less. Any wider
// allowance for fast clocks would break the argument.
//
// It assumes that the listener's clock is not set back across a restart by
// more than the restart took. It cannot tell a copy from the original: if the
// copy arrives first, that is the one that is answered.
type ReplayFilter struct {
	now     func() time.Time
	leeway  time.Duration
	started time.Time // only its monotonic reading is used

	mu        sync.Mutex
	start     time.Time // by the network's time
	seen      map[FlightID]struct{}
	order     []sighting // oldest first
	forgotten int64      // the latest timestamp that was admitted, and is no longer remembered
}

type sighting struct {
	id       FlightID
	admitted int64 // its timestamp in Unix nanoseconds, or never
}

const never = math.MinInt64

// Filter returns the filter for a listener that has just taken its address.
func (cfg ListenConfig) Filter() *ReplayFilter {
	return &ReplayFilter{now: cfg.Now, leeway: cfg.Leeway, started: time.Now(), start: cfg.Now(), seen: map[FlightID]struct{}{}, forgotten: never}
}

// Admit reports whether an authentic flight may be answered.
func (f *ReplayFilter) Admit(id FlightID, timestamp time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := f.now()
	// A machine may boot with a wrong clock, and learn the time later.
	if reckoned := now.Add(-time.Since(f.started)); reckoned.Sub(f.start).Abs() > clockStep {
		f.start = reckoned
	}
	inThisRun := !now.IsZero() && !timestamp.Before(f.start) && !timestamp.After(now.Add(f.leeway))
	if _, replayed := f.seen[id]; replayed {
		return false
	}
	if !inThisRun || timestamp.UnixNano() <= f.forgotten {
		// A timestamp that is too late now would fit if it were replayed in good time.
		f.remember(sighting{id, never})
		return false
	}
	f.remember(sighting{id, timestamp.UnixNano()})
	return true
}

// IsNew reports whether an authentic flight is not remembered, whatever its timestamp.
func (f *ReplayFilter) IsNew(id FlightID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, replayed := f.seen[id]
	if !replayed {
		f.remember(sighting{id, never})
	}
	return !replayed
}

func (f *ReplayFilter) remember(s sighting) {
	if len(f.order) == replayMemory {
		oldest := f.order[0]
		f.order = f.order[1:]
		delete(f.seen, oldest.id)
		f.forgotten = max(f.forgotten, oldest.admitted)
	}
	f.seen[s.id] = struct{}{}
	f.order = append(f.order, s)
}
