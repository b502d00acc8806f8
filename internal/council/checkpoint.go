package council

import (
	"crypto/hmac"
	"encoding/binary"
	"sync"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/record"
)

// checkpointWait is how long a member that has just started waits for portals
// that are silent. One that speaks later is still heard.
const checkpointWait = 5 * time.Second

// checkpoints are how a member learns that the council has been restored from a
// backup. It gives each portal a note of the state's time, which only it can
// make, and the portal hands the note back, also after the member has restarted.
// They are safe for concurrent use.
type checkpoints struct {
	key      record.Seed
	lostDisk bool // the member started without the history that it once had

	mu      sync.Mutex
	latest  time.Time           // of the notes handed back
	portals map[record.Key]bool // listed ones that have been heard
	resumed time.Time           // the network's time when the member first caught up
}

func newCheckpoints(key record.Seed, lostDisk bool) *checkpoints {
	return &checkpoints{key: key, lostDisk: lostDisk, portals: map[record.Key]bool{}}
}

// issue returns a note of a time: its milliseconds as a u64, and a MAC.
func (c *checkpoints) issue(t time.Time) []byte {
	note := binary.BigEndian.AppendUint64(nil, uint64(t.UnixMilli()))
	mac := c.key.Derive("checkpoint", note)
	return append(note, mac[:]...)
}

// take accepts whatever a portal hands back, which may be nothing.
func (c *checkpoints) take(portal record.Key, note []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.portals[portal] = true
	if len(note) < 8 {
		return
	}
	t := time.UnixMilli(int64(binary.BigEndian.Uint64(note)))
	if hmac.Equal(note, c.issue(t)) && t.After(c.latest) {
		c.latest = t
	}
}

// passed reports whether the state's time has passed the member's return.
func (c *checkpoints) passed(s *state.State) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.resumed.IsZero() && !s.Now().Before(c.resumed)
}

// reached returns the latest time that the member must suppose the state to have
// had. It is not known until the portals have had their say, or the others have
// moved the state on. Call it only once the member has caught up.
func (c *checkpoints) reached(s *state.State, now time.Time) (t time.Time, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.resumed.IsZero() {
		c.resumed = now.Truncate(time.Millisecond) // as ticks tell it
	}
	t = c.latest
	if c.lostDisk && t.IsZero() { // nothing shows how far it had come, so suppose the worst
		t = c.resumed
	}
	heardAll := len(c.portals) >= len(s.Network().Roster().Portals)
	running := !s.Now().Before(c.resumed)
	unused := s.Height() == 0 && !c.lostDisk
	return t, heardAll || running || unused || now.Sub(c.resumed) > checkpointWait
}
