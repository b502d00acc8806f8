package ledger

import (
	"path/filepath"
	"time"

	"example.com/hopscotch/internal/host"
)

// A member that has started cannot tell whether its disk is old, so its word is no evidence for
// another. It is unsure, and neither votes nor answers, until it has taken in the checkpoints of
//
//   - enough members that are sure themselves to include one from every quorum (an honest one, if its data is a copy), or
//   - enough of those outside the council who keep checkpoints (Config.Outside).
//
// The second is enough because the caller gives out nothing that must last until so many of
// them have saved its checkpoint that one must be heard. A member that begins an era
// is no exception, since its disk may be from before it first did so.

// isSure reports whether this member has been told, since it started, of all that it may have forgotten.
func (e *engine) isSure() bool {
	if e.sure.Load() {
		return true
	}
	sure := 0
	for _, s := range e.heardInEra() {
		if !s.Unsure {
			e.noteCheckpoint(decodeCheckpoint(s.Lacking))
			e.noteCheckpoint(decodeCheckpoint(s.Tip))
			sure++
		}
	}
	members, copied := len(e.cfg.Peers()), host.Copied(e.stamp())
	enough := witnesses(members)
	if copied { // It has probably forgotten, so the one from each quorum must be honest too.
		enough += (members - 1) / 3
	}
	if sure < enough && e.cfg.Outside != nil {
		if why := e.cfg.Outside(copied && sure < witnesses(members), sure == 0); why != nil {
			e.doubt.Store(&why)
			return false
		}
	}
	e.progress.Store(new(time.Now()))
	e.sure.Store(true)
	return true
}

const stampFile = "stamp"

// stamp names the file that shows whether the era's folder is still the one that this member was last sure of.
func (c *chain) stamp() string { return filepath.Join(c.dir, stampFile) }

// unsure returns what this member is waiting to be told, or nil.
func (c *chain) unsure() error {
	if why := c.doubt.Load(); why != nil && !c.sure.Load() {
		return *why
	}
	return nil
}

// Loaded returns the height up to which this member has its state from its disk or from a snapshot, if it has one.
func (l *Ledger) Loaded() (height int64, ok bool) {
	if e := l.current().engine.Load(); e != nil {
		return e.opened, true
	}
	return 0, false
}

// Applying returns the height of the block that the Machine is applying. It is zero for
// those that are read from the disk.
func (l *Ledger) Applying() int64 {
	if e := l.chain.Load().engine.Load(); e != nil {
		return e.height.Load() + 1
	}
	return 0
}
