package council

import (
	"crypto/hmac"
	"encoding/binary"
	"sync"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/record"
)

const (
	// checkpointWait is how long a member that has a recent checkpoint waits for
	// the other portals. One that speaks later is still heard.
	checkpointWait = 5 * time.Second
	// portalsLost is how long it waits without one, before it supposes the worst.
	// The council could otherwise never replace portals that have all died.
	portalsLost = 6 * time.Hour
)

// checkpoints lets a member learn that the council has been restored from a
// backup, which its own disk cannot tell it.
//
// A checkpoint is the state's time, with a MAC that only this member can make.
// The member gives one to each portal in answer to a Watch, and the portal hands
// it back in the next, even across restarts. The member reports the latest as
// Tick.Reached, and the state checks that its history passed through that time:
// see state/restore.go. A portal can withhold a checkpoint, but not forge one.
//
// It is safe for concurrent use.
type checkpoints struct {
	key      record.Seed
	lostDisk bool // the member started without the history that it once had

	mu      sync.Mutex
	latest  time.Time           // of the checkpoints handed back
	lacked  time.Time           // the latest of them that the state lacked when it came
	portals map[record.Key]bool // listed ones that have been heard
	resumed time.Time           // the network's time when the member first caught up
	loaded  time.Time           // the state's time then
	gaveUp  bool                // it has supposed the worst
	isNew   bool                // it started with no history, and has lost none
}

func newCheckpoints(key record.Seed, ledgerDir string) *checkpoints {
	return &checkpoints{key: key, lostDisk: ledger.Lost(ledgerDir), isNew: ledger.MayBegin(ledgerDir), portals: map[record.Key]bool{}}
}

// issue returns the checkpoint for a time: its milliseconds as a u64, and a MAC.
func (c *checkpoints) issue(t time.Time) []byte {
	millis := binary.BigEndian.AppendUint64(nil, uint64(t.UnixMilli()))
	mac := c.key.Derive("checkpoint", millis)
	return append(millis, mac[:]...)
}

// take counts a portal as heard, and notes its checkpoint if that is genuine.
func (c *checkpoints) take(s *state.State, portal record.Key, checkpoint []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.portals[portal] = true
	if len(checkpoint) < 8 {
		return
	}
	t := time.UnixMilli(int64(binary.BigEndian.Uint64(checkpoint)))
	if !hmac.Equal(checkpoint, c.issue(t)) {
		return
	}
	if t.After(c.latest) {
		c.latest = t
	}
	if t.After(c.lacked) && s.Lacks(t) {
		c.lacked = t
	}
}

// passed reports whether the state's time has come up to the moment at which
// this member caught up, which shows that the council is making blocks again.
func (c *checkpoints) passed(s *state.State) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.resumed.IsZero() && !s.Now().Before(c.resumed)
}

// reached returns the latest time that the member must suppose the state to have
// had. It is not known until the portals have had their say, or the others have
// moved the state on. The first call marks the moment at which the member caught
// up, so do not call it sooner.
func (c *checkpoints) reached(s *state.State, now time.Time) (t time.Time, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.resumed.IsZero() {
		c.resumed = now.Truncate(time.Millisecond) // as ticks tell it
		c.loaded = s.Now()
		c.isNew = c.isNew || s.Height() == 0 && !c.lostDisk
	}
	// Silence is no evidence that nothing was lost. An old checkpoint is none
	// either: its portal may have been cut off since before the backup.
	recent := c.latest.After(c.loaded.Add(-state.Window))
	heardAll := len(c.portals) >= len(s.Network().Roster().Portals)
	running := !s.Now().Before(c.resumed)
	waited := now.Sub(c.resumed)
	patience := portalsLost
	if c.lostDisk {
		patience = checkpointWait
	}

	switch {
	case s.Lacks(c.lacked) && c.lacked.Before(s.Now()):
		// The state jumped over it. Checkpoints issued since then must not hide that.
		return c.lacked, true
	case c.isNew:
		return c.latest, true
	case recent:
		return c.latest, heardAll || running || waited > checkpointWait
	case heardAll && !c.latest.IsZero(), running && !c.gaveUp:
		return c.latest, true
	case heardAll || waited > patience:
		// Nothing shows how far it had come, so it supposes the worst.
		c.gaveUp = true
		return c.resumed, true
	}
	return time.Time{}, false
}
