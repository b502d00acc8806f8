package update

import "time"

// A trial is all that is saved of an update: one release, and how far it has come. It is a pure machine.
//
//	          heard              installed           begun              proved
//	nothing --------> waiting ------------> ready <--------> running ----------> nothing
//	                                          ^     stopped    |  ^
//	                      installed, pardoned |         failed v  | begun, while it has few strikes
//	                                          +------------- failed
//
// The program's name stays with the last version that proved itself. That version reads this at each start, whichever
// later one has written it, so fields and stages may be added but never changed.
type trial struct {
	Version string        `json:"version,omitempty"`
	Index   string        `json:"index,omitempty"` // so that other code under the same version is another release
	Stage   stage         `json:"stage,omitempty"`
	Waited  time.Duration `json:"waited,omitempty"` // that has surely passed since it was heard of, or last failed
	Strikes int           `json:"strikes,omitempty"`
}

type stage string

const (
	waiting stage = "waiting"
	ready   stage = "ready"
	running stage = "running" // or it was, when its keeper was killed or the power failed
	failed  stage = "failed"
)

// A failure is counted in strikes. Most could be the machine's or the line's, but a panic is nearly always the release's.
const (
	mishap, crash = 1, 7
	// With fewer, it is tried again at the next start.
	struckOut = 3
)

func (t trial) isOf(r *Release) bool { return t.Version == r.version && t.Index == fileName(r.index) }

// inUse reports whether the release takes the program's commands.
func (t trial) inUse() bool { return t.Stage == ready || t.Stage == running }

// hasChance reports whether the release may be started without being installed again.
func (t trial) hasChance() bool { return t.inUse() || t.Stage == failed && t.Strikes < struckOut }

// heard records that a release has been on offer for so long. It does not disturb one that is in use.
func (t trial) heard(r *Release, waited time.Duration) trial {
	switch {
	case t.inUse():
	case t.isOf(r):
		t.Waited = max(t.Waited, waited) // Several roles may share a program, and their waits do not add up.
	default:
		t = trial{Version: r.version, Index: fileName(r.index), Stage: waiting, Waited: waited}
	}
	return t
}

// wait returns how long the release is left alone before it is installed unattended: the first wait, or after a failure
// one that doubles with each strike. With the default spread that is 12 hours after a mishap, and 32 days after a crash.
func (t trial) wait(first, spread time.Duration) time.Duration {
	if t.Stage != failed {
		return first
	}
	return min(spread/16, 24*time.Hour) << min(max(t.Strikes, 0), 10)
}

func (t trial) installed(r *Release) trial {
	if !t.isOf(r) {
		t = trial{Version: r.version, Index: fileName(r.index)}
	}
	t.Stage, t.Waited = ready, 0
	return t
}

// begun is a start of the program. The release is run if its stage is then running. Alone says that no other keeper lives.
func (t trial) begun(alone bool) trial {
	if t.Stage == running && alone {
		return t.failed(t.Version, mishap)
	}
	if t.hasChance() {
		t.Stage = running
	}
	return t
}

// stopped is the clean end of a version's run.
func (t trial) stopped(version string, alone bool) trial {
	if t.Version == version && t.Stage == running && alone {
		t.Stage = ready
	}
	return t
}

func (t trial) failed(version string, strikes int) trial {
	if t.Version == version && t.inUse() {
		t.Stage, t.Waited, t.Strikes = failed, 0, t.Strikes+strikes
	}
	return t
}

func (t trial) pardoned() trial {
	if t.Stage == failed && t.hasChance() {
		t.Stage, t.Strikes = ready, t.Strikes-mishap
	}
	return t
}
