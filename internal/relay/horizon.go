package relay

import (
	"context"
	"crypto/sha256"
	"os"
	"path/filepath"
	"time"

	"example.com/hopscotch/internal/host"
)

// A relay's horizon is a time, on its disk, that is later than every flight that it has answered. With no council,
// the next run has only wall clocks to date its start by. If those are behind, the horizon keeps it from answering a flight again.
const (
	horizonAhead = time.Minute // So a relay that crashes may wait that long, if no portal has the council's time.
	horizonCheck = 5 * time.Second
)

func horizonFile(dir string) string { return filepath.Join(dir, "data", "horizon") }

// unknownHorizon stands for one that is missing, unreadable or a copy. Only the council's time then opens the relay.
var unknownHorizon = time.Unix(1<<40, 0)

// loadHorizon returns that of the last run in dir.
func loadHorizon(dir string) time.Time {
	if dir == "" {
		return unknownHorizon
	}
	text, _ := os.ReadFile(horizonFile(dir))
	// A copy keeps its stamp, and so does not parse. Earlier versions wrote none.
	if host.Original(horizonFile(dir), text) {
		text = text[:len(text)-sha256.Size]
	}
	horizon, err := time.Parse(time.RFC3339Nano, string(text))
	if err != nil {
		return unknownHorizon
	}
	return horizon
}

// keepHorizon moves the horizon on while the relay answers flights, until ctx ends. It then brings it back to the present.
func (r *relay) keepHorizon(ctx context.Context) {
	if r.Dir == "" {
		return
	}
	var saved time.Time
	clockSaved := false
	save := func(ahead time.Duration) {
		if !r.answers() {
			return
		}
		path, horizon := horizonFile(r.Dir), r.clock.Now().Add(ahead)
		err := r.saved.disk.Try(func() error { return host.WriteStamped(path, []byte(horizon.UTC().Format(time.RFC3339Nano))) })
		clockSaved = r.saveClock()
		if r.saved.disk.Note(path, err); err == nil {
			saved = horizon
		}
	}
	for host.Await(ctx, horizonCheck, r.opening, nil) {
		if saved.Sub(r.clock.Now()) < 2*horizonCheck || r.timed.Load() && !clockSaved {
			save(horizonAhead)
		}
	}
	save(timestampLeeway)
}
