package nettime

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/proto/wire"
)

// A Note is what a member tells the others of its clocks.
type Note struct {
	Wall time.Time
	Time time.Time // the network's, or zero if it has none
	// Lead is how far the network's time was ahead of the wall clock, as it stays for long after
	// the clocks were wrong. A pause then shows only in that the wall clock gains on it.
	Lead      time.Duration
	Confirmed bool // its operator vouches for the wall clock
}

func (n *Note) Code(c *wire.Codec) {
	c.Time(&n.Wall)
	c.Time(&n.Time)
	c.Duration(&n.Lead)
	c.Bool(&n.Confirmed)
}

// Note returns what to tell the others at a reading.
func (c *Clock) Note(r timebound.Reading) Note {
	return Note{Wall: r.Wall, Time: c.At(r.Steady), Lead: c.wall.lead, Confirmed: c.wall.isConfirmed(r)}
}

// The times that a Note shows. Each is unknown if it shows none.

func (n Note) kept() time.Time { return n.Time }
func (n Note) wall() time.Time { return n.Wall }
func (n Note) date() time.Time { return n.Wall.Add(n.Lead) }

func (n Note) keptOrWall() time.Time {
	if known(n.Time) {
		return n.Time
	}
	return n.Wall
}

func (n Note) confirmedWall() time.Time {
	if n.Confirmed {
		return n.Wall
	}
	return time.Time{}
}

// confirmedDate is for a wall clock that has stepped forward. Its operator vouches for that alone, and the lead may
// only be what was mended. So the lead takes the time no further than a pause would need to: until every lease has ended.
func (n Note) confirmedDate(p record.Params) time.Time {
	if !n.Confirmed {
		return time.Time{}
	}
	if limit := later(n.Wall, leasesEnd(n.Time, p)); n.date().After(limit) {
		return limit
	}
	return n.date()
}

// leasesEnd returns a time at which every lease that ran at another has ended.
func leasesEnd(running time.Time, p record.Params) time.Time {
	return running.Add(p.Lease + 2*p.Slack())
}

// Heard is another member's Note, which it made between two of this member's steady readings.
type Heard struct {
	Note
	Asked, Answered time.Time
}

// A council is the notes that count at one moment. The member's own is the first.
type council struct {
	notes  []Heard
	steady time.Time
	slack  time.Duration
}

func (c *Clock) council(in Input) council {
	notes := []Heard{{c.Note(in.Reading), in.Steady, in.Steady}}
	for _, h := range in.Others {
		if !h.Asked.Before(c.wall.stepped) { // If that step was a pause, an earlier note is older than it seems.
			notes = append(notes, h)
		}
	}
	return council{notes, in.Steady, in.Roster.Params.Slack()}
}

func (c council) samples(shown func(Note) time.Time) (samples []timebound.Sample) {
	for _, h := range c.notes {
		if t := shown(h.Note); known(t) {
			samples = append(samples, timebound.Sample{Said: timebound.Exactly(t), Sent: h.Asked, Received: h.Answered})
		}
	}
	return samples
}

// agreed returns the time on which a quorum agree, or the zero Span.
func (c council) agreed(shown func(Note) time.Time, quorum int) timebound.Span {
	return timebound.Agree(c.samples(shown), quorum, c.slack, c.steady)
}

// reached returns the latest time that a quorum have certainly reached, or zero.
func (c council) reached(shown func(Note) time.Time, quorum int) time.Time {
	var times []time.Time
	for _, s := range c.samples(shown) {
		times = append(times, s.At(c.steady).Earliest)
	}
	return nthLatest(times, quorum)
}

// notPast returns a time that a quorum have certainly not passed, and that fewer than
// a quorum may have. If too few have a time, it returns own.
func (c council) notPast(quorum int, own time.Time) time.Time {
	var times []time.Time
	for _, s := range c.samples(Note.kept) {
		times = append(times, s.At(c.steady).Latest)
	}
	if len(times) < quorum {
		return own
	}
	return later(nthLatest(times, quorum), nthLatest(times, len(times)+1-quorum))
}

// nthLatest returns zero if there are too few times. It sorts them.
func nthLatest(times []time.Time, n int) time.Time {
	if n < 1 || len(times) < n {
		return time.Time{}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)-n]
}
