package liveness

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/timing"
)

// While a portal stands still, or waits for a processor, its machine keeps what relays send. So it misses nothing in the midst
// of a silence. It can be wrong only at the two ends: its question may have left late, and the answer may be waiting unread.
// Those are given time in which the portal runs. In a long queue for a processor, each Tick of that is one pass through the queue.
const (
	sending  = 4 * TickEvery
	exchange = 8 * TickEvery

	lapseMemory = timing.Minute
)

// A lapse is a time in which the portal did not run.
type lapse struct{ from, to time.Time }

// lapses are those of the last lapseMemory, in order. The first stands for all time before it, if any have been forgotten.
type lapses []lapse

// add records one that has just ended.
func (all *lapses) add(from, now time.Time) {
	l := *all
	for len(l) > 0 && !l[len(l)-1].to.Before(from) {
		from, l = earliest(from, l[len(l)-1].from), l[:len(l)-1]
	}
	for l = append(l, lapse{from, now}); len(l) > 1 && now.Sub(l[1].to) > lapseMemory; {
		l = l[1:]
		l[0].from = time.Time{}
	}
	*all = l
}

// after returns those that ended after t.
func (all lapses) after(t time.Time) lapses {
	i, _ := slices.BinarySearchFunc(all, t, func(l lapse, t time.Time) int { return l.to.Compare(t) })
	return all[i:]
}

// since returns how much time the portal has lost since t.
func (all lapses) since(t time.Time) (lost time.Duration) {
	for _, l := range all.after(t) {
		lost += l.to.Sub(latest(l.from, t))
	}
	return lost
}

// runs returns when the portal has run for d since t, or will have if it loses no more.
func (all lapses) runs(t time.Time, d time.Duration) time.Time {
	end := t.Add(d)
	for _, l := range all.after(t) {
		if !l.from.Before(end) {
			break
		}
		end = end.Add(l.to.Sub(latest(l.from, t)))
	}
	return end
}

// hasRun reports whether the portal has run for d since t.
func (m *Machine) hasRun(t time.Time, d time.Duration) bool {
	return !m.now.Before(m.lapses.runs(t, d))
}

// sentBy returns when a question that was put at t had left.
func (m *Machine) sentBy(t time.Time) time.Time {
	return earliest(m.lapses.runs(t, sending).Add(-sending), t.Add(timing.MaxGap))
}

// wouldHaveRead reports whether the answer to a question that was put at t would have been read by now, had it taken d.
func (m *Machine) wouldHaveRead(t time.Time, d time.Duration) bool {
	return m.hasRun(t, d+min(m.lostLately, exchange))
}

// LeftToRun returns how much longer it will be, at least, until the portal has run for d since some time.
func (m *Machine) LeftToRun(now, since time.Time, d time.Duration) time.Duration {
	m.noteDelay(now)
	return m.lapses.runs(since, d).Sub(now)
}
