package state

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/wire"
)

// A council that is put back to a backup has forgotten what it signed since,
// and its disks cannot tell it so. But each member can prove to itself, by the
// checkpoints that portals keep for it, that the state once had some time, and
// reports that as Tick.Reached. If this history never had that time, then the
// checkpoint comes from a history that has been lost.
//
// A history lacks the times that are still to come, and those that it jumped over.
// The second matters because the restored council's time jumps to the present as
// soon as a majority ticks, perhaps before the checkpoints have come back.

const (
	// minStall is longer than any step of the state's time while the council is running.
	minStall = 10 * time.Second
	// maxStalls is how many are remembered, for checkpoints that come back late.
	maxStalls = 64
)

// A stall is a jump of the state's time, which was never strictly between these two.
type stall struct{ From, Until time.Time }

func (j *stall) Code(c *wire.Codec) {
	c.Time(&j.From)
	c.Time(&j.Until)
}

// A timeline is what the state needs in order to notice a restore.
type timeline struct {
	Stalls []stall
	// Restored is the state's time when it last made good a restore, if it has.
	Restored *time.Time
}

func (t *timeline) Code(c *wire.Codec) {
	wire.List(c, &t.Stalls, maxStalls)
	restored := t.Restored != nil
	c.Bool(&restored)
	if !restored {
		return
	}
	if c.Reading() {
		t.Restored = new(time.Time)
	}
	c.Time(t.Restored)
}

// Lacks reports whether the state has never had time t. Times up to the last
// restore do not count, since that loss has been dealt with.
func (s *State) Lacks(t time.Time) bool {
	line := &s.timeline
	if line.Restored != nil && !t.After(*line.Restored) {
		return false
	}
	skipped := slices.ContainsFunc(line.Stalls, func(j stall) bool { return t.After(j.From) && t.Before(j.Until) })
	return skipped || t.After(s.now)
}

// historyLost reports whether so many members have reached a time that this
// history lacks that one of them must be honest.
func (s *State) historyLost() bool {
	count := 0
	for _, m := range s.members {
		if s.Lacks(m.Reached) {
			count++
		}
	}
	return count >= s.network.Roster().HonestAmong()
}

// moveTo sets the time, which never falls.
func (s *State) moveTo(t time.Time) {
	if !t.After(s.now) {
		return
	}
	if t.Sub(s.now) > minStall {
		stalls := append(s.timeline.Stalls, stall{s.now, t})
		s.timeline.Stalls = stalls[max(0, len(stalls)-maxStalls):]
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
