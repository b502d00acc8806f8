package state

import (
	"time"

	"example.com/hopscotch/internal/wire"
)

// A council that is put back to a backup has forgotten what it signed since,
// and its disks cannot tell it so. But each member can prove to itself, by what
// portals keep for it, that it once reached some time. If this history never
// had that time, then a later part of it has been lost.

// stall is a step of the state's time that is longer than any between ticks.
const stall = 10 * time.Second

// A timeline is what the state needs in order to notice a restore.
type timeline struct {
	// The last stall. The state had no time strictly between these two.
	StallFrom, StallUntil time.Time
	// Restored is the state's time when it last made good a restore, if it has.
	Restored *time.Time
}

func (t *timeline) Code(c *wire.Codec) {
	c.Time(&t.StallFrom)
	c.Time(&t.StallUntil)
	restored := t.Restored != nil
	if c.Bool(&restored); !restored {
		return
	}
	if c.Reading() {
		t.Restored = new(time.Time)
	}
	c.Time(t.Restored)
}

// lacks reports whether the history has not been at time t, and has yet to allow for that.
func (s *State) lacks(t time.Time) bool {
	line := &s.timeline
	if line.Restored != nil && !t.After(*line.Restored) {
		return false
	}
	skipped := t.After(line.StallFrom) && t.Before(line.StallUntil)
	return skipped || t.After(s.now)
}

// historyLost reports whether an honest member has been at a time that this history lacks.
func (s *State) historyLost() bool {
	count := 0
	for _, m := range s.members {
		if s.lacks(m.Reached) {
			count++
		}
	}
	return count >= witnesses(s.network.Roster())
}

// moveTo sets the time, which never falls.
func (s *State) moveTo(t time.Time) {
	if !t.After(s.now) {
		return
	}
	if t.Sub(s.now) > stall {
		s.timeline.StallFrom, s.timeline.StallUntil = s.now, t
	}
	s.now = t
}

// FirstVoucherEpoch returns the earliest epoch that a voucher may name. It is 0
// unless there has been a restore. The lost history may have spent any voucher
// for which it took the puzzle, and it took those up to one epoch ahead.
func (s *State) FirstVoucherEpoch() uint32 {
	if s.timeline.Restored == nil {
		return 0
	}
	return s.network.Params().EpochAt(*s.timeline.Restored) + 2
}
