// Package timebound computes an interval that certainly holds the network's time, from
// the times that servers report. Leases are checked against that interval, so a wrong
// local clock cannot make an expired one look valid. It has no network, disk or clock.
//
// It trusts the machine to measure elapsed time, but not to know the date. The caller
// chooses which servers to believe, and never lets nodes or gateways set its clock.
package timebound

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/wire"
)

// drift is the most that a machine's clock gains or loses, as one part in so many.
const drift = 10_000

// A Span is an interval that holds the network's time. The zero Span means unknown.
type Span struct{ Earliest, Latest time.Time }

// Exactly returns the span that holds only t.
func Exactly(t time.Time) Span { return Span{t, t} }

// Known reports whether s is not the zero Span.
func (s Span) Known() bool { return s.Latest.UnixMilli() > 0 }

// Before reports whether t is certainly still to come.
func (s Span) Before(t time.Time) bool { return s.Known() && s.Latest.Before(t) }

// Past reports whether t has certainly come.
func (s Span) Past(t time.Time) bool { return s.Known() && !s.Earliest.Before(t) }

// Meets reports whether s and o could be within slack of the same time.
func (s Span) Meets(o Span, slack time.Duration) bool {
	return !s.Earliest.After(o.Latest.Add(slack)) && !o.Earliest.After(s.Latest.Add(slack))
}

// Clamp returns the time in s that is nearest to t.
func (s Span) Clamp(t time.Time) time.Time { return earlier(later(t, s.Earliest), s.Latest) }

// Reaching returns s, prolonged if need be so that it ends no earlier than t. The zero Span stays unknown.
func (s Span) Reaching(t time.Time) Span {
	if s.Known() {
		s.Latest = later(s.Latest, t)
	}
	return s
}

func (s *Span) Code(c *wire.Codec) {
	c.Time(&s.Earliest)
	c.Time(&s.Latest)
}

// A Sample is the time that a server reported, in a reply that is bound to its
// request. So the server read its clock between Sent and Received, by the steady clock.
type Sample struct {
	Said           Span
	Sent, Received time.Time
}

// At returns the time that the server would report when the steady clock reads now. Whoever
// delays the answer can widen the span, but not make it end earlier. Nor can a pause of the
// machine: readings from time.Now also carry the wall clock, which counts if it has run further.
func (w Sample) At(now time.Time) Span {
	const rounding = time.Millisecond // times are truncated on the wire
	most := max(now.Sub(w.Sent), now.Round(0).Sub(w.Sent.Round(0)))
	return Span{w.Said.Earliest.Add(now.Sub(w.Received)), w.Said.Latest.Add(most + rounding)}
}

// Agree returns a span that holds the time if any group of quorum samples
// includes an honest one. It returns the zero Span unless that many are within slack
// of one another, since a hostile server could otherwise make the span as wide as it liked.
func Agree(samples []Sample, quorum int, slack time.Duration, now time.Time) Span {
	var spans []Span
	for _, w := range samples {
		if w.Said.Known() {
			spans = append(spans, w.At(now))
		}
	}
	group := largestAgreeing(spans, slack)
	if len(group) == 0 || len(group) < quorum {
		return Span{}
	}
	// Each end is at least as far out as that of one honest server.
	slices.SortFunc(group, func(a, b Span) int { return b.Earliest.Compare(a.Earliest) })
	earliest := group[quorum-1].Earliest
	slices.SortFunc(group, func(a, b Span) int { return a.Latest.Compare(b.Latest) })
	latest := group[quorum-1].Latest
	// Honest clocks differ a little, so the ends may cross.
	return Span{earlier(earliest, latest), later(earliest, latest)}
}

// Latest returns the earliest time that a quorum of samples say has not passed, whether or not
// they agree. So fewer than quorum cannot put it back. It is zero if there are too few.
func Latest(samples []Sample, quorum int, now time.Time) time.Time {
	var ends []time.Time
	for _, w := range samples {
		if w.Said.Known() {
			ends = append(ends, w.At(now).Latest)
		}
	}
	if len(ends) < quorum {
		return time.Time{}
	}
	slices.SortFunc(ends, time.Time.Compare)
	return ends[quorum-1]
}

// largestAgreeing returns the most spans that all meet one another. Spans do so if
// they all meet the one that begins last, so each is tried in that role.
func largestAgreeing(spans []Span, slack time.Duration) (group []Span) {
	for _, last := range spans {
		near := slices.DeleteFunc(slices.Clone(spans), func(s Span) bool {
			return s.Earliest.After(last.Earliest) || !s.Meets(last, slack)
		})
		if len(near) > len(group) {
			group = near
		}
	}
	return group
}

// A Floor is a time that the network's had reached at one steady reading. The zero Floor says nothing.
type Floor struct{ Reached, Steady time.Time }

// At returns a time that the network's has reached by a later reading, or zero. The council
// may run its time slow by 1%, to meet its wall clocks, so a floor rises by 2% less than a clock.
func (f Floor) At(now time.Time) time.Time {
	if f.Reached.UnixMilli() <= 0 {
		return time.Time{}
	}
	passed := now.Sub(f.Steady)
	return f.Reached.Add(passed - passed/50)
}

// A Reading is what a machine's two clocks show at one moment.
type Reading struct {
	Steady time.Time // never jumps; only differences mean anything
	Wall   time.Time // the date, as far as the machine knows it
}

// An Estimate is what was known of the network's time at one reading.
type Estimate struct {
	Reading Reading
	Guess   time.Time // the likeliest time, for uses where a mistake is harmless
	Span    Span      // what is certain, which may be nothing
}

// Unconfirmed returns the estimate of a machine whose clock has not been set.
func Unconfirmed(now Reading) Estimate { return Estimate{Reading: now, Guess: now.Wall} }

// At returns the estimate for a later reading.
//
// A steady clock may stand still while its machine is suspended. So if the wall
// clock has run further, that may be the truth, and the span grows to hold it.
func (e Estimate) At(now Reading) Estimate {
	least := now.Steady.Sub(e.Reading.Steady)
	most := max(least, now.Wall.Sub(e.Reading.Wall))
	moved := Estimate{Reading: now, Guess: e.Guess.Add(least)}
	if e.Span.Known() {
		moved.Span = Span{e.Span.Earliest.Add(least - least/drift), e.Span.Latest.Add(most).Add(most / drift)}
	}
	return moved
}

// Told returns the estimate once the time is known to be within a span. The old
// bounds are discarded even if they were tighter, so that a machine that has
// mismeasured elapsed time is corrected.
func (e Estimate) Told(span Span) Estimate { return Estimate{e.Reading, span.Clamp(e.Guess), span} }

// Advanced is Told for the word of a single server. If there is a span already, that server can
// only prolong it: the span must still hold the time if the server lies, in either direction.
func (e Estimate) Advanced(span Span) Estimate {
	if !e.Span.Known() {
		return e.Told(span)
	}
	e.Guess = span.Clamp(e.Guess)
	return e.Told(e.Span.Reaching(span.Latest))
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
