package paths

import (
	"cmp"
	"slices"
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/ask/client/saved"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/tunnel"
)

// A relay is one of the home's, and what trying it has shown.
type relay struct {
	saved.Relay
	tries
	history
	unmet     bool // it was in the wallet at launch, and has answered no dial since
	plainNext bool // the next dial takes the plain way
}

// tries are a relay's dials since the search began, or since the relay last rested. They are made in rounds.
type tries struct {
	open       []dial        // the oldest first
	started    int           // dials so far
	pressed    int           // those that were made ahead of their turn
	pressedAt  time.Time     // when the last of them were
	first      time.Time     // when the first round began
	sent       time.Time     // when a packet of any first left
	introduced time.Time     // see Record
	answered   time.Time     // likewise
	unanswered time.Time     // when the first began since any last had an answer
	round      time.Time     // when the last did
	reached    tunnel.Stage  // the furthest that any has got
	gained     time.Time     // when one first got there
	thinned    bool          // see Machine.Thinned
	refused    bool          // one has ended in an error
	unusable   time.Time     // when the first ended that this machine could not make
	holeless   bool          // the relay is behind NAT, and has opened no hole since the last round
	lag        time.Duration // see Record
}

type dial struct {
	id      machine.ID
	began   time.Time
	tried   time.Time // see Attempt
	stage   tunnel.Stage
	guessed bool // see Attempt
	held    bool // see machine.Held
	plain   bool
}

func (r *relay) overUDP() bool { return kinds.Kind(r.Contact.Carrier).OverUDP() }
func (r *relay) punched() bool { return kinds.Kind(r.Contact.Carrier) == kinds.Punched }

// roundTrip is how long the relay's address takes to answer. A dial's own age is never
// taken for that, since the kernel may have repeated it after any length of outage.
func (m *Machine) roundTrip(r *relay) time.Duration { return m.step.Line.RTT + r.ExtraRTT }

// stageTime is how long a dial that loses no packet takes to get further.
func (m *Machine) stageTime(r *relay) time.Duration {
	rtt := m.roundTrip(r)
	if r.reached == tunnel.ReachedNothing && r.punched() { // It must first open a gateway, and call through that.
		return 4*rtt + PortalLeg + m.step.Line.Slack
	}
	if r.reached == tunnel.ReachedNothing {
		return rtt + rtt/16 + m.step.Line.Slack
	}
	return rtt + PortalLeg + m.step.Line.Slack
}

// dueAfter returns when a dial should have got further than it was at some time. An answer may be queued behind other bytes.
func (m *Machine) dueAfter(r *relay, t time.Time) time.Time {
	if r.reached == tunnel.ReachedNothing {
		return t.Add(m.stageTime(r))
	}
	due := m.step.Line.Deadline(t, m.stageTime(r))
	if r == m.conn.via && r.reached >= tunnel.ReachedRelay { // Its portal is slow, and more dials and requests would only slow it further.
		return machine.Latest(due, r.first.Add(LongStall))
	}
	return due
}

// dialsDue returns when a relay is next to be dialled, and how many times at once.
func (m *Machine) dialsDue(r *relay, outlook Outlook) (at time.Time, n int) {
	switch {
	case r.started == 0 && r.overUDP():
		return r.restUntil, 1
	case r.started == 0:
		return r.restUntil, m.step.Line.Copies()
	}
	least, most := time.Second, slowestDial
	if outlook == Awaited {
		most = slowestAwaiting
	}
	if m.step.Line.Heard.Before(r.first) && !r.overUDP() { // A lost packet is the likeliest cause, and udp retransmits by itself.
		least = 200 * time.Millisecond
	}
	if r == m.conn.via { // It may only be busy. The old connection will tell as soon as a new one could.
		least += r.round.Sub(r.first)
	}
	soonest := machine.Earliest(m.dueAfter(r, machine.Latest(r.round, r.gained)).Add(least), r.round.Add(2*slowestDial+m.step.Line.Slack))
	return machine.Latest(soonest, r.round.Add(min(r.round.Sub(r.first)/2, most)), r.triedAt()), 1
}

// triedAt returns when the last dial will have had its turn at a processor, both to leave and to be answered. Another
// would only wait behind it. It may never leave, so that has a bound. Behind NAT, or a resolver, it waits for others.
func (r *relay) triedAt() time.Time {
	if len(r.open) == 0 || r.punched() || r.open[len(r.open)-1].held {
		return time.Time{}
	}
	d := r.open[len(r.open)-1]
	return machine.Earliest(d.tried, d.began.Add(2*slowestDial))
}

// TriedAt is that of a relay by its key.
func (m *Machine) TriedAt(key record.Key) time.Time {
	if r := m.find(key); r != nil {
		return r.triedAt()
	}
	return time.Time{}
}

// OverdueAt returns when every relay will have kept the search waiting. Less urgent traffic waits until then,
// since on a slow line it would delay the dials, and since no gateway need see a client whose relay works.
func (m *Machine) OverdueAt() time.Time {
	if !m.Adrift() {
		return machine.Never
	}
	at := m.trusted
	for _, r := range m.relays {
		switch {
		case r.full != nil && r.full != tunnel.ErrNotInService: // It is there, so its home has no other.
			at = machine.Latest(at, m.began.Add(2*timing.Settle))
		case r.started == 0 && m.step.Past(r.restUntil): // It is about to be dialled.
			return machine.Never
		case r.started == 0:
		case r.thinned: // Its answers may go on, and lead nowhere.
			at = machine.Latest(at, machine.Earliest(m.dueAfter(r, r.gained), r.first.Add(2*timing.Settle)))
		default:
			at = machine.Latest(at, m.dueAfter(r, r.gained))
		}
	}
	return at
}

// DoubtedAt is OverdueAt, but sooner if the relay in use, or one that has just been given, is behind NAT: its dial has gone to a gateway already.
func (m *Machine) DoubtedAt() time.Time {
	calling := func(r *relay) bool { return r.punched() && !r.first.IsZero() && r.reached == tunnel.ReachedNothing }
	at := m.OverdueAt()
	if !m.Adrift() {
		return at
	}
	if r := m.conn.via; r != nil && calling(r) {
		at = machine.Earliest(at, r.first.Add(m.roundTrip(r)))
	}
	if n := len(m.relays); n > 0 && m.learned.After(m.began) {
		if r := m.relays[n-1]; calling(r) && !r.introduced.IsZero() { // A sound one answers a round trip after its receipt.
			at = machine.Earliest(at, r.introduced.Add(m.roundTrip(r)))
		}
	}
	return at
}

// PressAt returns when a relay may have a round of dials ahead of its turn: once the
// last such is overdue, and something has crossed the line since that began.
func (m *Machine) PressAt(key record.Key) time.Time {
	r := m.find(key)
	if r == nil || r.full != nil || r.holeless || !m.Adrift() || !m.step.Line.Heard.After(machine.Latest(r.first, r.pressedAt)) {
		return machine.Never
	}
	rest := min(time.Duration(r.pressed/oneTry)*LongStall, slowestDial) // Those that have proved nothing may be what keeps it slow.
	return machine.Latest(machine.Latest(r.pressedAt, r.gained).Add(m.stageTime(r)), r.pressedAt.Add(rest), m.conn.watched, r.triedAt())
}

// Press begins such a round.
func (m *Machine) Press(key record.Key, dials int) {
	r := m.find(key)
	if r.started == 0 { // It was resting, and its dials do not fail.
		dials = 1
	}
	m.dial(r, dials, MaxOpen)
	r.pressed, r.pressedAt = r.pressed+dials, m.step.Time
}

// dial begins a round of n dials. It ends those that are too old or too many, but
// never the one that has got furthest, in case the path is only slow.
func (m *Machine) dial(r *relay, n, most int) {
	now := m.step.Time
	if r.round = now; r.started == 0 {
		r.first, r.gained, r.full = now, now, nil
	}
	if len(r.open) == 0 && r.explained() { // If these fail in another way, that is a new fault.
		r.lost = now
	}
	spare, leads := len(r.open)+n-most, r.reached > tunnel.ReachedNothing
	r.open = slices.DeleteFunc(r.open, func(d dial) bool {
		if leads && d.stage == r.reached {
			leads = false
		} else if spare--; spare >= 0 || now.Sub(d.began) > timing.EvidenceLife {
			m.step.Cancel(&d.id)
		}
		return d.id == 0
	})
	r.holeless, r.unanswered = r.punched(), cmp.Or(r.unanswered, now)
	for range n {
		plain, short := r.nextWay(now)
		d := dial{id: m.step.NewID(), began: now, tried: machine.Never, guessed: !m.step.Clock.Known() || r.punched(), plain: plain}
		r.open, r.started = append(r.open, d), r.started+1
		m.step.Do(machine.Dial{ID: d.id, Relay: r.Relay, Attempt: r.started, Plain: plain, Short: short})
	}
}

// Redate follows the first setting of the clock, or its correction. Relays may have ignored the dials so far, so they are dialled again at once.
func (m *Machine) Redate() {
	for _, r := range m.relays {
		if r.punched() || r.started == 0 || r.reached >= tunnel.ReachedRelay { // A receipt, or the relay, has shown the timestamp to be good.
			continue
		}
		r.answered = time.Time{}
		for i := range r.open {
			r.open[i].guessed = true
		}
		if r.overUDP() || r.reached == tunnel.ReachedAddress { // Any other is dated once it connects.
			m.dial(r, 1, MaxOpen)
		}
	}
}

// stopDialling ends a relay's dials, and forgets them.
func (m *Machine) stopDialling(r *relay) {
	for _, d := range r.open {
		m.step.Cancel(&d.id)
	}
	r.tries = tries{}
}

// rest stops dialling a relay for a while. Full is nil unless the relay has said that it is full.
func (m *Machine) rest(r *relay, full *tunnel.FullError) {
	var hint time.Duration
	if full != nil {
		hint = full.RetryAfter
	}
	m.stopDialling(r)
	r.restUntil, r.full = m.step.Time.Add(r.rests.After(hint, m.step.Random)), full
}

func (m *Machine) turnedAway(r *relay, began time.Time, full *tunnel.FullError) {
	r.note(Attempt{Began: began, Ended: m.step.Time, How: TurnedAway})
	m.rest(r, full)
}

func (m *Machine) findDial(id machine.ID) (r *relay, i int) {
	for _, r := range m.relays {
		if i := slices.IndexFunc(r.open, func(d dial) bool { return d.id == id }); i >= 0 {
			return r, i
		}
	}
	return nil, 0
}

// Sent takes a dial's first packet. A machine that was slow to send that may be as slow to read the answer.
func (m *Machine) Sent(e machine.Sent) {
	r, i := m.findDial(e.ID)
	if r == nil {
		return
	}
	now := m.step.Time
	r.open[i].tried = now.Add(now.Sub(r.open[i].began))
	if r.sent.IsZero() && !r.punched() { // Behind NAT a dial counts from its receipt.
		r.sent = now
	}
}

// Introduced takes a relay's receipt for a dial. That shows the timestamp to be good and the way to be open, so the dial counts from now.
func (m *Machine) Introduced(e machine.Introduced) {
	if r, i := m.findDial(e.ID); r != nil {
		r.open[i].began, r.open[i].guessed, r.holeless = m.step.Time, false, false
		r.introduced = cmp.Or(r.introduced, m.step.Time)
		if r.open[i].tried != machine.Never { // Its flight goes again now. A frugal one has yet to be sent.
			r.open[i].tried = m.step.Time
		}
	}
}

// HoleHeard takes the datagram that a relay sent with its receipt. If that comes later, the path is so much slower than the gateway's.
// It is no answer: a block of one direction passes it.
func (m *Machine) HoleHeard(e machine.HoleHeard) {
	if r, i := m.findDial(e.ID); r != nil && !r.open[i].guessed {
		r.lag = min(max(r.lag, m.step.Time.Sub(r.open[i].began)), mostLag)
	}
}

// Thinned takes a relay's answer on a line that passes few datagrams. That counts as getting further, which puts off both the
// next dial and any blame. A relay can pretend it, so it lasts no longer than the patience with a frozen one.
func (m *Machine) Thinned(e machine.Thinned) {
	r := m.find(e.Relay)
	if r == nil || r.started == 0 {
		return
	}
	since := r.first
	if len(r.failed) > 0 {
		since = machine.Earliest(since, r.since)
	}
	if m.step.Time.Sub(since) < timing.Frozen {
		r.reached, r.gained, r.thinned = max(r.reached, tunnel.ReachedAddress), m.step.Time, true
		r.unanswered = time.Time{}
	}
}

// Held takes a dial's wait for the resolver. It counts from the end of that, and so does the fault if no other dial has left.
func (m *Machine) Held(e machine.Held) {
	r, i := m.findDial(e.ID)
	if r == nil {
		return
	}
	if e.Released {
		r.open[i].began = m.step.Time
		if (len(r.failed) == 0 || r.explained()) && !slices.ContainsFunc(r.open, func(d dial) bool { return !d.held }) {
			r.lost = m.step.Time
		}
	}
	r.open[i].held = !e.Released
}

// Reached takes a dial's progress, and reports whether a relay has come into use.
func (m *Machine) Reached(e machine.Reached) (used bool) {
	r, i := m.findDial(e.ID)
	if r == nil {
		m.lifelineReached(e)
		return false
	}
	r.unmet, r.unanswered = false, time.Time{}
	if !r.open[i].guessed && !r.suspect() {
		r.answered = cmp.Or(r.answered, m.step.Time)
	}
	if r.reached == tunnel.ReachedNothing {
		r.lag = min(max(r.lag, m.step.Time.Sub(r.open[i].began)-m.roundTrip(r)), mostLag) // Each of its later flights may be as late.
		r.Relay = r.Measured(m.step.Time.Sub(r.open[i].began), m.step.Line.RTT)
		if !r.suspect() { // The path worked just now, so any fault of it begins later.
			r.lost = m.step.Time
		}
		// The address answers, so the other dials would each go on to cost its portal a handshake.
		for len(r.open) > 1+m.step.Line.Copies() {
			spare := slices.IndexFunc(r.open, func(d dial) bool { return d.id != e.ID })
			m.step.Cancel(&r.open[spare].id)
			r.open = slices.Delete(r.open, spare, spare+1)
		}
		_, i = m.findDial(e.ID)
	}
	if r.open[i].stage = e.Stage; e.Stage > r.reached {
		r.reached, r.gained = e.Stage, m.step.Time
	}
	if e.Stage < tunnel.ReachedPortal {
		return false
	}
	winner := r.open[i]
	r.open = slices.Delete(r.open, i, i+1)
	if !r.suspect() { // A handshake clears only a relay whose connections have not belied them.
		r.failed = slices.DeleteFunc(r.failed, func(a Attempt) bool { return !a.How.Stalled() })
	}
	for _, d := range r.open {
		if overdue := d.began.Add(2*m.roundTrip(r) + LongStall); r.suspect() && m.step.Past(overdue) {
			r.note(Attempt{Began: d.began, Ended: overdue, How: Swallowed, Guessed: d.guessed})
		}
	}
	m.use(r, winner)
	return true
}

// DialFailed takes the end of a dial.
func (m *Machine) DialFailed(e machine.DialFailed) {
	r, i := m.findDial(e.ID)
	if r == nil {
		m.lifelineFailed(e)
		return
	}
	d := r.open[i]
	if r.open = slices.Delete(r.open, i, i+1); e.Full != nil {
		m.turnedAway(r, d.began, e.Full)
		return
	}
	how := Unusable
	if !e.Unusable {
		r.refused = r.refused || !d.held
		how = r.howOf(d)
	} else if r.unusable.IsZero() {
		r.unusable = m.step.Time
	}
	r.note(Attempt{Began: d.began, Ended: m.step.Time, How: how, Guessed: d.guessed})
}
