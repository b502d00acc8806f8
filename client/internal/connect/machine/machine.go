// Package machine decides how a client gets a working connection: which relays to dial,
// when to complain to the council about them, and when to spend a voucher to move to
// another home.
//
// It is a pure state machine, with no network, disk, clock or goroutine. Events and the
// time go into [Machine.Step], and actions and the next deadline come out. It trusts its
// caller to report only relays and check results that have been verified.
//
// These are its rules. The transcripts in testdata are numbered by the rule that they show.
//
//  1. Whenever the tunnel is down (as at startup) or its portal's answer is overdue, a search
//     begins. It dials every known relay, and connects to a gateway at the same time. The first
//     connection that responds ends the search, even if that is the old one.
//  2. If no relay responds although the line (the user's internet connection) works, the client
//     complains. It offers a voucher only once more dials have failed than packet loss explains.
//  3. After every answer from the council the client dials again, before it complains
//     again or moves, because the relay may have just come back.
//  4. A relay that is full, or whose connections deliver nothing, is retried with backoff.
//     Silence soon after "full" is no block. One that stays out of service is left
//     once the council says that the home has no relay.
//  5. Whatever the council says, the client leaves a home that has carried nothing for 40 s.
//     The 40 s restart if the home gets a new relay, the line fails, the move fails, or
//     the council reports that every portal has stalled, or that the relay's is overloaded.
//     They stand still while a path that had dropped out works for seconds on end, and 15 s of that in all end them.
//     A ping of the gateways tells whether a silence is the line's.
//     Time for which the client was itself paused does not count, and nor do dials from before.
//  6. If moves keep failing to help, they are spaced further apart: see package reach.
//  7. The previous home's relay is still dialled, so a mistaken move costs only its voucher.
//  8. A dormant client does nothing until it is woken. Then, as after a change of network, it
//     searches afresh, but dials its relays before a gateway, since they probably still work.
//  9. The council knows nothing of a private relay. So its client never complains or moves,
//     and asks the replicas whenever the relay is late.
package machine

import (
	"slices"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/tunnel"
)

const (
	// A connection "has carried something" once it has answered for goodLife, or has
	// delivered reach.ThawBytes. One that stalls sooner is "cut short" if it delivered
	// leastProgress bytes, and "empty" if not.
	goodLife      = 15 * time.Second
	leastProgress = 1 << 10
	// A spell is a time in which a connection answers and is never late. It counts from leastSpell and three round trips.
	// It must follow a break in the path, since a connection that will freeze answers too, while nothing is asked of it.
	leastSpell = 2 * time.Second
	// A censor can make such a break after each freeze. So spells count only up to mostSpells, until a connection carries something.
	mostSpells = 5 * time.Minute
	// From overtime after the deadline, a connection that has carried nothing must answer promptly.
	overtime = 10 * time.Second
	// A step that is leastPause overdue shows that the process was paused, as a phone's apps often are.
	leastPause = 3 * time.Second
	// After frozenCuts connections in a row are cut short, the line counts as frozen: see Machine.frozen.
	frozenCuts = 2
	// frozenLife is how long it still does after the last of them. A frozen line waits long
	// between moves, which is right only while its relay still carries something.
	frozenLife = 2 * time.Minute
	// formerLife is how long after a move the former relay is still dialled. The
	// censor may know its address, and could identify clients that kept dialling it.
	formerLife = 24 * time.Hour
)

// Never is a time later than any real deadline.
var Never = time.Unix(1<<40, 0)

// Now is the current time, and the inputs that can change without an event.
type Now struct {
	Time    time.Time // by the monotonic clock, as are all times here but dates
	Date    time.Time // by the network's clock
	Due     time.Time // the next that the last step returned, or zero
	Line    line.Reading
	Voucher bool // the wallet has a valid one
	Private bool // the home is a private relay's: see rule 9
}

// A Machine is one client's state. It is not safe for concurrent use.
type Machine struct {
	random  Random   // for jitter
	now     Now      // of the present step
	actions []Action // of the present step
	lastID  ID

	hasHome     bool
	relays      []*candidate // of the home, the last that worked first
	former      *candidate   // the relay of the home before; may be nil
	formerUntil time.Time    // the date until which that is dialled
	used        *candidate   // the one that was last connected to; nil if none since the last move
	failures    reach.Log

	changed time.Time // when the network last did. What was heard before says nothing about the line.
	conn    connection
	dormant bool
	search  *search // nil while the tunnel is up or dormant
	// deadline is when the home will have failed for too long. It is Never until a search
	// finds the line working, and again once a connection has carried something, or spells have added up.
	deadline     time.Time
	spells       time.Duration // their sum, since the home last ended a deadline
	excusedSince time.Time     // the first unanswered ping since then, a move, a fresh search, or no gateway was reached
	stalledEarly bool          // since the last connection that carried something, one has stalled without doing so
	filtered     bool          // see noteFiltering
	move         task
	failedMoves  int  // since the last move, or the home last ended a deadline
	ping         ping // the latest
	lookup       ID   // the one in progress, or 0
}

// A connection is the state of the tunnel's current connection.
type connection struct {
	via     *candidate
	began   time.Time
	up      bool
	upSince time.Time     // when the present spell began
	resumed bool          // the path had dropped out, and not just a connection: its first dials went unanswered, or this one recovered
	unseen  bool          // or it may have, unseen
	counted time.Duration // of that spell, by countSpell
	owed    time.Duration // as the tunnel last said
	settled bool          // it has carried something, or its stall has been counted against its relay
}

// waitedOutABreak reports whether a connection has become late only after as long as a break may last. One break
// makes the tunnel that patient with the next. The benefit of this doubt is not handed on, so a freeze alone never has it.
func (c connection) waitedOutABreak(l line.Reading) bool {
	return c.resumed && c.owed >= leastSpell+3*l.RTT
}

// New returns a Machine that begins a search at its first step.
func New(hasHome bool, saved wallet.Paths, random Random) *Machine {
	m := &Machine{random: random, hasHome: hasHome, formerUntil: saved.FormerUntil, failures: saved.Failures, deadline: Never}
	for _, relay := range saved.Relays {
		m.relays = append(m.relays, &candidate{relay: relay})
	}
	if saved.Former != nil {
		m.former = &candidate{relay: *saved.Former}
	}
	return m
}

// Step takes one event, and returns what to do, in order. Unless another event comes
// first, call it at next with the [Tunnel]'s state.
func (m *Machine) Step(now Now, event Event) (actions []Action, next time.Time) {
	if now.Line.Heard.After(now.Time) { // The caller read the line later than the clock.
		now.Line.Heard = now.Time
	}
	m.now, m.actions = now, nil
	if late := now.Time.Sub(now.Due); !now.Due.IsZero() && late >= leastPause {
		m.resume(late)
	}
	event.apply(m)
	switch {
	case m.dormant:
		next = Never
	case !m.conn.up:
		next = m.runSearch()
	case m.onTrial():
		m.watchLine()
		next = now.Time.Add(portalLeg / 2)
	case m.past(m.deadline):
		next = now.Time.Add(portalLeg) // to see whether it owes an answer
	case m.deadline != Never || m.failures.Failing(now.Date):
		next = now.Time.Add(goodLife / 3) // to see whether the connection has carried something
	default:
		next = Never
	}
	m.noteFiltering()
	return m.actions, next
}

// resume holds nothing against a relay that the client was not there to hear.
func (m *Machine) resume(pause time.Duration) {
	m.endSearch()
	m.conn.settled, m.conn.upSince = true, m.conn.upSince.Add(pause)
	if m.deadline != Never {
		m.deadline = latest(m.deadline.Add(pause), m.now.Time.Add(overtime))
	}
}

func (m *Machine) do(a Action) { m.actions = append(m.actions, a) }

func (m *Machine) newID() ID {
	m.lastID++
	return m.lastID
}

// cancel ends the request that id names, if any, and clears id.
func (m *Machine) cancel(id *ID) {
	if *id != 0 {
		m.do(Cancel{*id})
	}
	*id = 0
}

func (m *Machine) save() {
	saved := wallet.Paths{FormerUntil: m.formerUntil, Failures: m.failures}
	for _, c := range m.relays {
		saved.Relays = append(saved.Relays, c.relay)
	}
	if m.former != nil {
		saved.Former = new(m.former.relay)
	}
	m.do(Save{saved})
}

// candidates returns the home's relays and the former one.
func (m *Machine) candidates() []*candidate {
	if m.former == nil {
		return m.relays
	}
	return append(slices.Clone(m.relays), m.former)
}

// frozen reports whether connections keep being cut short. Some networks let each
// carry a few kilobytes, while a new handshake always works.
func (m *Machine) frozen() bool {
	return m.used != nil && m.used.cuts >= frozenCuts && !m.past(m.used.lastCut.Add(frozenLife))
}

func (e Tunnel) apply(m *Machine) {
	if m.conn.via == nil {
		return
	}
	wasUp := m.conn.up
	m.conn.up, m.conn.owed = e.State == tunnel.Up, e.Owed
	if !wasUp {
		m.conn.upSince, m.conn.counted, m.conn.resumed = m.now.Time, 0, m.conn.resumed || m.conn.up
	}
	if wasUp || m.conn.up {
		m.noteDelivery(e)
	}
	if m.conn.up && m.past(m.deadline.Add(overtime)) && e.Owed > 3*m.now.Line.RTT+portalLeg {
		m.conn.up = false // However slow its handshake was, the minute leaves it no longer.
	}
	switch {
	case m.conn.up:
		m.endSearch()
	case e.Full != nil:
		m.rest(m.conn.via, e.Full)
		if m.search == nil {
			m.beginSearch()
			m.search.evicted, m.search.relayAnswers = true, m.conn.via != m.former
		}
	case wasUp && !m.conn.settled:
		m.noteEarlyStall(e)
	}
	if e.State == tunnel.Down {
		m.conn = connection{}
	}
}

func (Sleep) apply(m *Machine) {
	m.endSearch()
	m.conn, m.dormant = connection{}, true
}

func (Wake) apply(m *Machine) {
	if m.dormant {
		m.dormant = false
		m.searchAfresh(true)
	}
}

func (NetworkChanged) apply(m *Machine) {
	m.changed = m.now.Time
	if m.move.offline() { // The council's own retry hints still hold.
		m.move.after = time.Time{}
	}
	if !m.dormant {
		m.searchAfresh(m.conn.via != nil)
	}
}

// searchAfresh begins a search that holds no earlier silence against the home's relays.
func (m *Machine) searchAfresh(relayWorked bool) {
	m.endSearch()
	m.conn, m.deadline, m.excusedSince, m.filtered = connection{}, Never, time.Time{}, false
	m.beginSearch()
	if relayWorked {
		m.search.relaysOnlyUntil = m.now.Time.Add(m.now.Line.RTT + radioWakeUp)
	}
}

// noteDelivery clears the failures that the connection's traffic has disproved.
func (m *Machine) noteDelivery(e Tunnel) {
	c := m.conn.via
	answeredUntil := m.now.Time.Add(-max(e.Owed, 3*m.now.Line.RTT)) // The silence at its end does not count.
	carried := e.Delivered > reach.ThawBytes || (e.Answered && answeredUntil.Sub(m.conn.began) > goodLife)
	if carried {
		c.cuts, c.spelled, m.stalledEarly, m.conn.settled = 0, 0, false, true
	}
	if e.Answered && (m.conn.resumed || m.conn.unseen) && c.spelled < mostSpells {
		m.countSpell(answeredUntil.Sub(m.conn.upSince), e.Delivered)
	}
	if carried || m.spells > goodLife {
		m.deadline, m.spells, m.failedMoves, m.excusedSince = Never, 0, 0, time.Time{}
	}
	if carried || e.Delivered >= leastProgress {
		c.empties, c.rests = 0, Backoff{}
	}
	if log, changed := m.failures.Worked(c.relay.Contact.Carrier, e.Delivered, m.now.Date); changed {
		m.failures = log
		m.save()
	}
}

// countSpell credits the home with the present spell, which stops the deadline's clock unless the connection is empty.
// A path that keeps dropping out is thus held to what one connection is: goodLife of answers for each relayDeadline without.
func (m *Machine) countSpell(spell time.Duration, delivered uint64) {
	more := spell - m.conn.counted
	if more <= 0 || spell < leastSpell+3*m.now.Line.RTT {
		return
	}
	m.spells, m.conn.counted = m.spells+more, spell
	m.conn.via.spelled += more
	if m.deadline != Never && delivered >= leastProgress {
		m.deadline = m.deadline.Add(more)
	}
}

// noteEarlyStall counts a connection as cut short or as empty.
func (m *Machine) noteEarlyStall(e Tunnel) {
	c := m.conn.via
	m.conn.settled, m.stalledEarly = true, true
	if e.Delivered >= leastProgress {
		c.cuts++
		c.lastCut = m.now.Time
		return
	}
	c.empties++
	c.stalled = m.now.Time
	if c.empties > 1 {
		m.rest(c, nil)
	}
}

// use ends the search with a dial that has reached a portal.
func (m *Machine) use(c *candidate, id ID) {
	c.relay = c.relay.Measured(c.rtt - m.now.Line.RTT)
	m.conn, m.used = connection{via: c, began: m.now.Time, up: true, upSince: m.now.Time, resumed: c.missed, unseen: c.unseen}, c
	m.do(Use{id, m.frozen()})
	m.endSearch()
	if i := slices.Index(m.relays, c); i > 0 {
		m.relays = slices.Insert(slices.Delete(m.relays, i, i+1), 0, c)
	}
	m.save()
}

// learn adds relays of the home, and reports whether any was new.
func (m *Machine) learn(relays []wallet.Relay) (added bool) {
	for _, relay := range relays {
		i := slices.IndexFunc(m.relays, func(c *candidate) bool { return c.relay.Key == relay.Key })
		if i >= 0 {
			// A relay can change its contact at will, so that does not restart the deadline.
			m.relays[i].relay = m.relays[i].relay.Renewed(relay)
			continue
		}
		if len(m.relays) == wallet.MaxRelays {
			m.reset(m.relays[1]) // the oldest, apart from the last that worked
			m.relays = slices.Delete(m.relays, 1, 2)
		}
		m.relays, added = append(m.relays, &candidate{relay: relay}), true
	}
	if added && m.search != nil {
		m.startOver()
	}
	if added {
		m.save() // On a slow line the app may be closed before any has answered.
	}
	return added
}

func (e Found) apply(m *Machine) {
	m.learn(e.Relays)
	if !e.All || m.search != nil {
		return
	}
	m.relays = slices.DeleteFunc(m.relays, func(c *candidate) bool {
		return c != m.used && !slices.ContainsFunc(e.Relays, func(r wallet.Relay) bool { return r.Key == c.relay.Key })
	})
	m.save()
}

// A new home is adopted however late it comes, since its voucher has been spent. A
// connection that works meanwhile stays in use.
func (e Moved) apply(m *Machine) {
	m.endSearch()
	m.cancel(&m.lookup)
	m.cancel(&m.move.id)
	m.failures = m.failuresIfMoved()
	if left := m.currentRelay(); left != nil && left != m.former { // Leaving it twice does not extend formerLife.
		m.former, m.formerUntil = &candidate{relay: left.relay}, m.now.Date.Add(formerLife)
	}
	m.hasHome, m.relays, m.used, m.failedMoves = true, nil, nil, 0
	m.deadline, m.spells, m.excusedSince, m.stalledEarly, m.move = Never, 0, time.Time{}, false, task{}
	if !m.learn(e.Relays) {
		m.save()
	}
}

// currentRelay returns the relay that a move would leave, or nil.
func (m *Machine) currentRelay() *candidate {
	if m.used == nil && len(m.relays) > 0 {
		return m.relays[0]
	}
	return m.used
}

// failuresIfMoved returns the log as it would be after a move. A move counts against the
// current relay's carrier, whatever the reason for the move.
func (m *Machine) failuresIfMoved() reach.Log {
	left := m.currentRelay()
	if left == nil {
		return m.failures
	}
	return m.failures.Left(left.relay.Contact.Carrier, m.frozen(), m.now.Date)
}
