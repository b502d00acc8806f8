package carrier

import (
	"crypto/rand"
	"math"
	mathrand "math/rand/v2"
	"sync"
	"time"
)

const (
	// replayMemory is how many flights a filter remembers, in a few MiB at most.
	replayMemory = 1 << 16

	// clockStep is the least jump that counts as the clock having been set.
	clockStep = 100 * time.Millisecond

	// skewedLife is how old a skewed flight may be.
	skewedLife = time.Hour
)

// A FlightID is random, and is authenticated along with its flight's timestamp.
type FlightID [8]byte

// NewFlightID returns a random ID.
func NewFlightID() (id FlightID) {
	rand.Read(id[:])
	return id
}

// NewSkew draws a [ListenConfig.Skew]. It takes any date of this century to one in the two before 1970, which no flight has otherwise.
func NewSkew() time.Duration {
	const year = 365 * 24 * time.Hour
	return -130*year - mathrand.N(160*year)
}

// Premature keeps the flights that were ignored because they were dated ahead. A later run would admit their replays once that date had come.
// Its methods must not wait.
type Premature interface {
	All() []FlightID
	Add(FlightID)
}

// A ReplayFilter ensures that no first flight is answered twice, even by a listener
// that restarts with an empty disk. Otherwise a censor could replay a flight that it
// had recorded, and know a relay by its answer.
//
// It admits a flight that it has not seen, and whose timestamp lies between the listener's
// start and the present. Every flight that an earlier run answered had a timestamp from
// before that run ended, so no later run admits it. [Dialer] picks a timestamp that fits.
//
// Clocks differ a little even when they have been set, so a listener may allow timestamps
// that are slightly ahead. It answers those only once their time has come: see [ReplayFilter.Early].
//
// A clock that is behind dates the start too early, so a listener whose clock may be
// must give [ListenConfig.NotBefore], and while it cannot, admits only flights with its [ListenConfig.Skew]. The filter cannot tell a copy from the original: if the
// copy arrives first, that is the one that is answered.
type ReplayFilter struct {
	now       func() time.Time
	leeway    time.Duration
	notBefore func() time.Time
	skew      time.Duration
	premature Premature
	started   time.Time // only its monotonic reading is used

	mu        sync.Mutex
	start     time.Time // by the network's time
	seen      map[FlightID]struct{}
	order     []seenFlight // oldest first
	forgotten int64        // the latest timestamp that was admitted, and is no longer remembered
}

type seenFlight struct {
	id       FlightID
	admitted int64 // its timestamp in Unix nanoseconds, or never
}

const never = math.MinInt64

// NewReplayFilter returns the filter for a listener that has just bound its address.
func (cfg ListenConfig) NewReplayFilter() *ReplayFilter {
	f := &ReplayFilter{
		now: cfg.Now, leeway: cfg.Leeway, notBefore: cfg.NotBefore, skew: cfg.Skew, premature: cfg.Premature,
		started: time.Now(), start: cfg.Now(), seen: map[FlightID]struct{}{}, forgotten: never,
	}
	if f.premature != nil {
		for _, id := range f.premature.All() {
			f.remember(seenFlight{id, never})
		}
	}
	return f
}

// Admit reports whether an authentic flight may be answered.
func (f *ReplayFilter) Admit(id FlightID, timestamp time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := f.now()
	// A machine may boot with a wrong clock, and learn the time later.
	if corrected := now.Add(-time.Since(f.started)); corrected.Sub(f.start).Abs() > clockStep {
		f.start = corrected
	}
	inThisRun := !now.IsZero() && !timestamp.Before(f.start) && !timestamp.After(now.Add(f.leeway))
	if f.notBefore != nil {
		floor := f.notBefore()
		inThisRun = inThisRun && !floor.IsZero() && !timestamp.Before(floor)
	}
	if meant := timestamp.Add(-f.skew); f.skew != 0 && now.Sub(meant).Abs() < skewedLife {
		timestamp, inThisRun = meant, !meant.After(now.Add(f.leeway))
	}
	if _, replayed := f.seen[id]; replayed {
		return false
	}
	if !inThisRun || timestamp.UnixNano() <= f.forgotten {
		// Remember it anyway: a timestamp that is in the future now would be admitted later.
		f.remember(seenFlight{id, never})
		if f.premature != nil && timestamp.After(now) {
			f.premature.Add(id)
		}
		return false
	}
	f.remember(seenFlight{id, timestamp.UnixNano()})
	return true
}

// Early returns how long the answer to an admitted flight must wait. If it went before the flight's
// timestamp, a listener that restarted at once would take the flight for one of its own run.
func (f *ReplayFilter) Early(timestamp time.Time) time.Duration {
	return min(max(timestamp.Sub(f.now()), 0), f.leeway)
}

// IsNew reports whether an authentic flight is not remembered, whatever its timestamp.
func (f *ReplayFilter) IsNew(id FlightID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, replayed := f.seen[id]
	if !replayed {
		f.remember(seenFlight{id, never})
	}
	return !replayed
}

func (f *ReplayFilter) remember(s seenFlight) {
	if len(f.order) == replayMemory {
		oldest := f.order[0]
		f.order = f.order[1:]
		delete(f.seen, oldest.id)
		f.forgotten = max(f.forgotten, oldest.admitted)
	}
	f.seen[s.id] = struct{}{}
	f.order = append(f.order, s)
}
