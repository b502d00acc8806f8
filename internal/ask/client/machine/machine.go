// Package machine is what the client's two state machines, paths and moves, share with each
// other and with their driver: the events that go in, the actions that come out, and the view.
//
// Like them it has no network, disk, clock or goroutine. It trusts the driver to report only
// relays, facts and answers that have been verified.
package machine

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/proto/timing"
)

// Never is a time later than any real deadline.
var Never = time.Unix(1<<40, 0)

// Now is the current time, and the inputs that can change without an event.
type Now struct {
	Time  time.Time      // by the monotonic clock, as are all times here but dates
	Date  time.Time      // the best guess at the network's time
	Clock timebound.Span // what is certain of that
	Due   time.Time      // the next that the last step returned, or zero
	Line  line.Reading
	// Since the last step the process has been short of processors, or its machine may have dropped its datagrams.
	Starved, Dropping bool

	Voucher        bool // the wallet has a valid one
	Offered        bool // one has been sent in a move, and may have been spent
	Private        bool // the home is a private relay's, of which the council knows nothing
	Lifeline       bool // there is one that the client may use
	OtherLifelines int  // how many more there are
	WithoutTLS     bool // the person has agreed to dials by a relay's plain way
	Proxied        bool // dials go through a proxy, which may say "connected" while the line is down
}

// SpanAt returns what is certain of the network's time at an earlier moment.
func (n Now) SpanAt(t time.Time) timebound.Span {
	if !n.Clock.Known() {
		return timebound.Span{}
	}
	ago := n.Time.Sub(t)
	return timebound.Span{Earliest: n.Clock.Earliest.Add(-ago), Latest: n.Clock.Latest.Add(-ago)}
}

// Corrects reports whether the earliest that the time can be, by which dials are dated, has been learnt since an earlier step, or has jumped.
func (n Now) Corrects(earlier Now) bool {
	return n.Clock.Known() && (!earlier.Clock.Known() || n.SpanAt(earlier.Time).Earliest.Sub(earlier.Clock.Earliest).Abs() > timing.Settle)
}

// Surely returns the moment by which the network's time had certainly reached a date that is past.
func (n Now) Surely(date time.Time) time.Time {
	if !n.Clock.Known() {
		return n.Time
	}
	return Earliest(n.Time, n.Time.Add(date.Sub(n.Clock.Earliest)))
}

// A Step holds the inputs and the actions of the step in progress.
type Step struct {
	Now
	Random  Random
	Actions []Action
	lastID  ID
}

// Do adds an action.
func (s *Step) Do(a Action) { s.Actions = append(s.Actions, a) }

// NewID names a new dial or request.
func (s *Step) NewID() ID {
	s.lastID++
	return s.lastID
}

// Cancel ends the dial or request that id names, if any, and clears id.
func (s *Step) Cancel(id *ID) {
	if *id != 0 {
		s.Do(Cancel{*id})
	}
	*id = 0
}

// Past reports whether a time has come.
func (s *Step) Past(t time.Time) bool { return !t.After(s.Time) }

// A Rule is something to do, and when. The machines' methods named ...At return such times: one
// that has passed means now, and Never means not before something else happens.
type Rule struct {
	At time.Time
	Do func()
}

// Run does the first rule that is due until none is, and returns when one will be.
func (s *Step) Run(rules func() []Rule) (next time.Time) {
	const most = 32 // Each rule makes itself not due. This keeps a mistake in one from dialling without end.
	for range most {
		list := rules()
		due := slices.IndexFunc(list, func(r Rule) bool { return s.Past(r.At) })
		if due < 0 {
			return slices.MinFunc(list, func(a, b Rule) int { return a.At.Compare(b.At) }).At
		}
		list[due].Do()
	}
	return s.Time.Add(maxBackoff)
}

// Latest returns the last of some times.
func Latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// Earliest returns the first of some times.
func Earliest(times ...time.Time) time.Time { return slices.MinFunc(times, time.Time.Compare) }
