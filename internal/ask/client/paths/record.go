package paths

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/ask/client/saved"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/tunnel"
)

// How is a way in which an attempt fails.
type How int

const (
	Silent     How = iota // nothing came back over TCP, where even a busy relay's kernel answers
	Unproven              // the relay did not prove its key
	Unusable              // this machine could not dial it: see machine.DialFailed
	Unsent                // it waited for the line's resolver, which did not answer
	Swallowed             // it did, and no portal answered
	Empty                 // the connection was used, and delivered nothing
	Cut                   // it delivered a little, and stalled
	TurnedAway            // the relay or its portal had no room
)

func (h How) String() string {
	return [...]string{"silent", "unproven", "unusable", "unsent", "swallowed", "empty", "cut", "refused"}[h]
}

// Stalled reports whether a connection failed, and not a dial.
func (h How) Stalled() bool { return h == Empty || h == Cut }

// Explained reports whether the failure has a known cause, and so says nothing against the path.
func (h How) Explained() bool { return h == TurnedAway || h == Unusable || h == Unsent }

// An Attempt is a dial or a connection that has not worked.
type Attempt struct {
	Began   time.Time // the wait for the answer that did not come
	Tried   time.Time // an open dial's silence counts from this, if it is later; Never until the dial has been sent
	Ended   time.Time // zero if the dial is still open, and may yet work
	How     How
	Guessed bool // its timestamp was a guess, or it had no hole, so the relay may be blameless
}

// history is what a relay has done since a connection through it last served.
type history struct {
	failed  []Attempt // the latest that have ended
	since   time.Time // when the first began, if there are any
	lost    time.Time // when the last stall or dial began that may have met a fault of its own
	stalls  int       // connections that stalled
	cuts    int       // those that were Cut
	lastCut time.Time
	froze   bool // one fell silent, and was not closed, while the relay was frozen
	empties int  // those that were Empty, since one delivered something

	plainSince time.Time // when it was first dialled the plain way, if it has been

	restUntil time.Time         // it is not dialled before this
	full      *tunnel.FullError // why it is resting; nil if that is because its connections were empty
	rests     machine.Backoff
}

func (h *history) note(a Attempt) {
	if len(h.failed) == 0 {
		h.since = a.Began
	}
	h.failed = append(h.failed[max(0, len(h.failed)+1-MaxOpen):], a)
}

// explained reports that of the last failure.
func (h *history) explained() bool {
	n := len(h.failed)
	return n > 0 && h.failed[n-1].How.Explained()
}

func (h *history) suspect() bool { return h.stalls >= suspectStalls }

// frozen reports whether connections keep being cut short. Some networks let each
// carry a few kilobytes, while a new handshake always works.
func (h *history) frozen(now time.Time) bool {
	return h.cuts >= suspectStalls && now.Sub(h.lastCut) < frozenLife
}

// howOf says how a dial is failing. One that gets anywhere shows that the others may only have lost a packet.
func (r *relay) howOf(d dial) How {
	switch {
	case d.held:
		return Unsent
	case r.reached >= tunnel.ReachedRelay:
		return Swallowed
	case r.reached > tunnel.ReachedNothing, r.refused, r.overUDP(), r.suspect():
		return Unproven
	}
	return Silent
}

// A Record is what is known against one relay.
type Record struct {
	Attempts   []Attempt     // the oldest first
	Since      time.Time     // when they began, though the first may have been forgotten
	Lost       time.Time     // when the present fault began: that is Since, unless a connection has worked or another fault has ended in between
	Dialled    time.Time     // since when every dial has failed; zero if the relay is suspect, and has answered since the launch
	Unanswered time.Time     // since when no dial has had any answer, whether or not it is suspect
	Introduced time.Time     // when a relay behind NAT first opened a hole for one; zero if it has not
	Answered   time.Time     // when its address first answered one whose timestamp was sure; zero if it has not, or is suspect
	Gained     time.Time     // when a dial last got further than those before it; zero if none has got anywhere
	Lag        time.Duration // how late its first answer came, or behind NAT how much later than its receipts its datagrams have
	Saved      saved.Relay
	Connected  bool // its last connection is still open
	OverUDP    bool
	Punched    bool // it is behind NAT
	Frozen     bool
	Unusable   bool // so was the latest attempt
}

// Record returns a relay's record, and whether the relay is known.
func (m *Machine) Record(key record.Key) (_ Record, known bool) {
	r := m.find(key)
	if r == nil {
		return Record{}, false
	}
	attempts := append(make([]Attempt, 0, len(r.failed)+len(r.open)), r.failed...)
	rec := Record{Attempts: attempts, Saved: r.Relay, Connected: r == m.conn.via, OverUDP: r.overUDP(), Frozen: r.frozen(m.step.Time)}
	rec.Punched, rec.Introduced, rec.Answered, rec.Lag = r.punched(), r.introduced, r.answered, r.lag
	if rec.Since = r.first; len(r.failed) > 0 {
		rec.Since = r.since
	}
	rec.Lost = machine.Latest(rec.Since, r.lost)
	if !r.suspect() || r.unmet {
		rec.Dialled = machine.Latest(r.first, r.sent)
	}
	if !r.suspect() { // Until then the fault may have been this machine's.
		rec.Lost = machine.Latest(rec.Lost, r.sent)
	}
	if !r.unanswered.IsZero() {
		rec.Unanswered = machine.Latest(r.unanswered, r.sent)
	}
	if r.reached > tunnel.ReachedNothing && (!r.suspect() || r.thinned) {
		rec.Gained = r.gained
	}
	for _, d := range r.open {
		rec.Attempts = append(rec.Attempts, Attempt{Began: d.began, Tried: d.tried, How: r.howOf(d), Guessed: d.guessed})
	}
	slices.SortStableFunc(rec.Attempts, func(a, b Attempt) int { return a.Began.Compare(b.Began) })
	// A relay ignores a dial whose timestamp is wrong, and one behind NAT hears none that had no hole. So a fault begins with the first that had its chance.
	if i := slices.IndexFunc(rec.Attempts, func(a Attempt) bool { return !a.Guessed || a.How == Silent }); i > 0 {
		rec.Lost = machine.Latest(rec.Lost, rec.Attempts[i].Began)
	}
	if n := len(rec.Attempts); n > 0 && rec.Attempts[n-1].How == Unusable && !r.unusable.IsZero() {
		rec.Unusable, rec.Lost = true, r.unusable
	}
	return rec, true
}

// Knows is Record's second result.
func (m *Machine) Knows(key record.Key) bool { return m.find(key) != nil }

// Suspect reports whether the connections of the relay that last worked keep stalling.
func (m *Machine) Suspect() bool {
	return m.state != Dormant && len(m.relays) > 0 && m.relays[0].suspect()
}

// OnlyAddressAnswers reports whether dials of the ith of Relays connect, and get no further.
func (m *Machine) OnlyAddressAnswers(i int) bool {
	return i < len(m.relays) && m.relays[i].reached == tunnel.ReachedAddress
}

// Distrust makes a relay suspect, for what it did before the app was restarted.
func (m *Machine) Distrust(key record.Key) {
	if r := m.find(key); r != nil {
		r.stalls = suspectStalls
	}
}

// Frozen reports whether the connections of the relay that last worked keep stalling after some kilobytes.
func (m *Machine) Frozen() bool { return len(m.relays) > 0 && m.relays[0].frozen(m.step.Time) }

// SeenToFreeze is Frozen, with enough to show for it that the person is told. A few restarts of a portal cut connections too.
func (m *Machine) SeenToFreeze() bool { return m.Frozen() && m.relays[0].froze }

// Refusal returns why a relay has turned the client away, if one has, and when it will be dialled again.
func (m *Machine) Refusal() (*tunnel.FullError, time.Time) {
	for _, r := range m.relays {
		if r.full != nil {
			return r.full, r.restUntil
		}
	}
	return nil, time.Time{}
}
