package nettime_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/council/nettime"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
)

const (
	tick  = 100 * time.Millisecond
	day   = 24 * time.Hour
	lease = 20 * time.Second
	slack = lease / 10
)

// A world runs members' clocks against the true time. Their steady clocks show the true time, less what they have lost.
type world struct {
	t       *testing.T
	now     time.Time
	roster  *record.Roster
	members []*member // those that are up and honest
	decided time.Time
	delay   time.Duration // Each hears what the others noted this long ago, and knows only that it was within twice that.
	past    [][]nettime.Note
	portals map[int]time.Duration                    // how far ahead of the true time each that is up says it is
	lies    func(hearer int) (heard []nettime.Heard) // of the members that are not honest
	ticks   int

	// Of the times that members have given.
	furthestAhead, furthestBehind time.Duration
	withheld                      int
}

type member struct {
	*nettime.Clock
	wrong, lost time.Duration // of its wall clock, and its steady clock
}

// booting returns a council of which none is up.
func booting(t *testing.T, members, portals int) *world {
	w := &world{t: t, now: time.Unix(2e9, 0), delay: tick, portals: map[int]time.Duration{}}
	w.roster = &record.Roster{Params: record.Params{Lease: lease}, Members: make([]record.Member, members), Threshold: record.Threshold(members)}
	for i := range portals {
		w.roster.Portals, w.portals[i] = append(w.roster.Portals, record.Portal{Key: record.Key{byte(i)}}), 0
	}
	return w
}

// running returns a council that has had the true time for a while.
func running(t *testing.T, members, portals int) *world {
	w := booting(t, members, portals)
	w.boot(members, 0)
	w.run(10 * time.Second)
	w.want(0)
	w.decided, w.withheld = w.now.Add(-time.Second), 0
	return w
}

// boot starts more members, whose wall clocks are wrong by so much.
func (w *world) boot(n int, wrong time.Duration) {
	for range n {
		w.members = append(w.members, &member{Clock: new(nettime.Clock), wrong: wrong})
	}
	w.past = nil
}

// reboot has every member's machine be off for a while.
func (w *world) reboot(away time.Duration) {
	if first := w.members[0]; first.State() == nettime.Keeping {
		w.decided = first.At(w.read(first).Steady)
	}
	w.now, w.past = w.now.Add(away), nil
	for _, m := range w.members {
		m.Clock = nettime.Resume(m.Saved(), w.read(m).Steady, time.Time{})
	}
}

// restart ends a member's process, and starts another.
func (w *world) restart(m *member) {
	steady := w.read(m).Steady
	m.Clock = nettime.Resume(m.Saved(), steady, m.At(steady))
}

// pause stops the steady clocks of the first n members for a while. Their wall clocks are stepped at once.
func (w *world) pause(n int, d time.Duration) {
	w.now = w.now.Add(d)
	for _, m := range w.members[:n] {
		m.lost += d
	}
	if n < len(w.members) {
		w.past = nil
	}
}

// hide is pause for wall clocks that stand still too.
func (w *world) hide(n int, d time.Duration) {
	w.pause(n, d)
	for _, m := range w.members[:n] {
		m.wrong -= d
	}
}

func (w *world) setWalls(wrong time.Duration) {
	for _, m := range w.members {
		m.wrong = wrong
	}
}

func (w *world) confirm(members ...*member) {
	for _, m := range members {
		m.Confirm(w.read(m))
	}
}

func (w *world) read(m *member) timebound.Reading {
	return timebound.Reading{Steady: w.now.Add(-m.lost), Wall: w.now.Add(m.wrong)}
}

// said returns a member's note, as if it were heard at once.
func (w *world) said(m *member) nettime.Heard {
	return nettime.Heard{Note: m.Note(w.read(m)), Asked: w.now, Answered: w.now}
}

func (w *world) run(d time.Duration) { w.runBy(d, tick) }

// wait is run for a long time in which nothing should happen. It takes fewer steps.
func (w *world) wait(d time.Duration) { w.runBy(d, 9*tick) }

func (w *world) runBy(d, tick time.Duration) {
	for range d / tick {
		w.now, w.ticks = w.now.Add(tick), w.ticks+1
		var notes, heard []nettime.Note
		for _, m := range w.members {
			notes = append(notes, w.said(m).Note)
		}
		if w.past = append(w.past, notes); len(w.past) > int(w.delay/tick) {
			w.past = w.past[len(w.past)-1-int(w.delay/tick):]
			heard = w.past[0]
		}
		for i, m := range w.members {
			in := nettime.Input{Reading: w.read(m), Roster: w.roster, Decided: w.decided}
			for j, note := range heard {
				if j != i {
					in.Others = append(in.Others, nettime.Heard{Note: note, Asked: in.Steady.Add(-2 * w.delay), Answered: in.Steady})
				}
			}
			if w.lies != nil {
				in.Others = append(in.Others, w.lies(i)...)
			}
			for p, ahead := range w.portals {
				if (w.ticks+p)%max(int(time.Second/2/tick), 1) == 0 {
					m.Hear(w.roster.Portals[p].Key, w.now.Add(ahead), in.Steady)
				}
			}
			if m.Step(in); m.State() == nettime.Keeping {
				w.furthestAhead, w.furthestBehind = max(w.furthestAhead, w.ahead(m)), max(w.furthestBehind, -w.ahead(m))
			} else {
				w.withheld++
			}
		}
	}
}

func (w *world) ahead(m *member) time.Duration { return m.At(w.read(m).Steady).Sub(w.now) }

// want checks that each member gives a time that is ahead of the true one by so much.
func (w *world) want(ahead time.Duration) {
	w.t.Helper()
	w.wantWithin(ahead, nettime.Tolerance)
}

func (w *world) wantWithin(ahead, margin time.Duration) {
	w.t.Helper()
	w.wantState(nettime.Keeping)
	for i, m := range w.members {
		if (w.ahead(m) - ahead).Abs() > margin {
			w.t.Fatalf("member %d of %d is %v ahead, want %v", i, len(w.roster.Members), w.ahead(m), ahead)
		}
	}
}

func (w *world) wantState(s nettime.State) {
	w.t.Helper()
	for i, m := range w.members {
		if m.State() != s {
			w.t.Fatalf("member %d of %d is %v and %v ahead, want %v", i, len(w.roster.Members), m.State(), w.ahead(m), s)
		}
	}
}

// wantNeverWrong checks every time that a member has given.
func (w *world) wantNeverWrong() {
	w.t.Helper()
	if max(w.furthestAhead, w.furthestBehind) > slack {
		w.t.Fatalf("a council of %d gave times from %v behind to %v ahead", len(w.roster.Members), w.furthestBehind, w.furthestAhead)
	}
}

var sizes = []int{1, 4, 7}
