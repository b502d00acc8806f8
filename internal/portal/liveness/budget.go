package liveness

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
)

// A portal that is short of processors has all of its relays asked about. Spread over them all, its handshakes would come too late
// to vouch for any, and would keep it short. So they get a share of the processor time that the portal is getting, which
// buys so many places. A relay that has one keeps it for a whole turn, and the rest get no handshakes until theirs.

// usage is how much processor time the portal has had, and for how long it has wanted more. Both fade in about usageSpan.
type usage struct {
	worked, behind time.Duration
	strain         time.Duration // behind, but for pauses
	strained       bool
}

// add takes in a Tick that came some time after the last.
func (u *usage) add(t Tick, elapsed time.Duration) {
	behind := max(elapsed-TickEvery, 0)
	if t.Crowded {
		behind = elapsed
	}
	u.worked, u.behind = fade(u.worked+t.Worked, elapsed), fade(u.behind+behind, elapsed)
	u.strain = fade(u.strain+min(behind, mostStrain), min(elapsed, mostStrain))
	u.strained = u.strain >= strainedAfter || u.strained && u.strain >= strainedAfter/2
}

func fade(d, elapsed time.Duration) time.Duration {
	return time.Duration(float64(d) * float64(usageSpan) / float64(usageSpan+elapsed))
}

// Strained reports whether the portal has been short of processors for longer than a burst explains. People are then better off at another.
func (m *Machine) Strained() bool { return m.usage.strained }

// Neglects reports whether people are waiting to hear of a relay for which the portal is too strained to vouch.
func (m *Machine) Neglects(key record.Key) bool {
	r := m.byKey[key]
	if !m.Strained() || r == nil || !r.watched(m.now) || m.now.Sub(r.watchBegan) < timing.MaxGap {
		return false
	}
	return r.vouched.length() <= 0 || r.vouched.gap() > timing.MaxGap
}

// cores estimates how many the portal can get. One that has wanted more for a tenth of the time could have had ten times what it took.
func (u usage) cores() float64 { return float64(u.worked) / float64(max(u.behind, TickEvery)) }

// budget returns how many handshakes a second the relays may have.
func (m *Machine) budget() int {
	usual := min(max(m.listed, minDials), maxDials)
	if !m.short() {
		return usual
	}
	affordable := m.usage.cores() * float64(time.Second/handshakeCost) / shortShare
	return max(int(min(affordable, float64(usual/shortShare))), leastDials)
}

// allot says which of the relays that are watched, or have a fault, must wait for a turn.
func (m *Machine) allot() {
	var rivals []*relay
	for _, r := range m.active {
		r.waits = false
		if r.examined() && (r.watched(m.now) || r.fault != Serving) {
			rivals = append(rivals, r)
		}
	}
	if !m.short() {
		return
	}
	places := int(time.Duration(m.budget()) * slowBeat / time.Second)
	if len(rivals) > places {
		slices.SortStableFunc(rivals, func(a, b *relay) int { return m.queuedSince(a).Compare(m.queuedSince(b)) })
	}
	for i, r := range rivals {
		r.waits = i >= places
		switch holds := m.now.Before(r.turnEnds); {
		case r.waits && holds:
			r.turnEnds = time.Time{} // It keeps its place in the queue.
		case !r.waits && !holds:
			r.turnEnds = m.now.Add(max(turn, r.trial.steady()+timing.MaxGap)) // A shorter one would only add to its trial.
		}
	}
}

// queuedSince orders the rivals for a place. Those whose turn has begun come first, so that it is finished.
// One that nobody asks about, or that still brings clients, is the least likely to hold anyone up, and counts as a later arrival.
func (m *Machine) queuedSince(r *relay) time.Time {
	switch since := latest(r.turnEnds, r.watchBegan); {
	case m.now.Before(r.turnEnds):
		return time.Time{}
	case !r.watched(m.now):
		return latest(r.turnEnds, r.trial.since).Add(turn)
	case r.fault == Serving && m.now.Sub(r.brought) < turn && r.brought.After(r.watchBegan):
		return since.Add(2 * turn)
	default:
		return since
	}
}
