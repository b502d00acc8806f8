package check

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scenario"
)

// A restore is a time when the whole council lost its disks at once, and at
// least one member got an old copy back. What was decided between the copy and
// the loss is gone, unless the witnesses have kept it.
type restore struct {
	copied     time.Time // the newest copy holds all that was decided by then
	lost, back time.Time
}

// findRestores reads from the fault log the restores that may lose something, whichever events made them.
func (j *judge) findRestores() (restores []restore) {
	for i := range j.Faults {
		f := &j.Faults[i]
		if f.Kind != scenario.RestartOld || f.Routine {
			continue
		}
		if r, whole := j.restoreAt(f.From); whole && !slices.Contains(restores, r) {
			restores = append(restores, r)
		}
	}
	return slices.DeleteFunc(restores, j.logsAreKept)
}

// logsAreKept reports whether so many portals and gateways are honest, and have had their disks until a restore
// has passed, that it must lose nothing. Of four or more, that is all but one. A restore hears portals through a gateway.
func (j *judge) logsAreKept(r restore) bool {
	faulty := func(m member) bool {
		return j.hostile[m] || j.fault(m, time.Time{}, r.back.Add(findIn), scenario.Kill, scenario.RestartEmpty, scenario.RestartOld) != nil
	}
	gateways := j.byRole[scenario.Gateway]
	witnesses := slices.Concat(j.byRole[scenario.Portal], gateways)
	sound := len(slices.DeleteFunc(slices.Clone(witnesses), faulty))
	if len(gateways) == 1 && faulty(gateways[0]) {
		return false
	}
	return sound > 0 && sound == len(witnesses) || sound >= 3 && sound == len(witnesses)-1
}

// restoreAt reports whether at t no council member that will run again had a
// current disk. One that had crashed earlier has a copy from when it crashed.
func (j *judge) restoreAt(t time.Time) (r restore, whole bool) {
	r.lost = t
	for _, m := range j.byRole[scenario.Council] {
		f := j.fault(m, t, t, wiping...)
		switch {
		case j.longGone(m, t):
			continue
		case f == nil:
			if f = j.fault(m, t, t, scenario.Restart); f == nil || !f.From.Before(t) {
				return restore{}, false
			}
			r.copied = later(r.copied, j.knewUntil(m, f.From))
			continue
		case f.Kind == scenario.RestartOld:
			r.copied = later(r.copied, j.knewUntil(m, f.From.Add(-f.Offset)))
		}
		r.back = later(r.back, until(f))
	}
	return r, !r.copied.IsZero()
}

// knewUntil returns the time by which all that the council decided was on a
// member's disk at t. A member lags a little, and one that was failing lately may
// not have caught up.
func (j *judge) knewUntil(m member, t time.Time) time.Time {
	for _, f := range slices.Backward(j.faults[m]) {
		// The pause in which the copy is made is a routine one.
		if !f.Routine && !f.From.After(t) && until(f).Add(findIn).After(t) {
			t = f.From
		}
	}
	return t.Add(-min(j.net.slack(), maxMemberLag))
}

// maxMemberLag is how far behind a threshold of the others a well member may be.
const maxMemberLag = 2 * time.Second

// forgotten reports whether, by t, a restore had undone a decision of the
// council's that was first seen at a given time. An answer may still be on its
// way when the disks are lost.
func (j *judge) forgotten(seen, t time.Time) bool {
	return slices.ContainsFunc(j.restores, func(r restore) bool {
		return seen.After(r.copied) && seen.Before(later(r.back, r.lost.Add(maxMemberLag))) && t.After(r.lost)
	})
}

// issues returns when each identity that was issued during the run was first given its home.
func (j *judge) issues() map[history.Key]time.Time {
	issued := map[history.Key]time.Time{}
	for _, e := range slices.Backward(j.Redeemed) {
		if e.Voucher != "" && !e.Unknown {
			issued[e.Identity] = e.End
		}
	}
	return issued
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
