// Package machine decides how a client gets a working connection: which relays to
// dial, when to complain of them, and when to pay a voucher for another home.
//
// It has no network, disk, clock or goroutine. Events and the time go into
// [Machine.Step], and actions and the next deadline come out. It trusts its caller
// to report only relays and check results that have been verified.
//
// The rules, of which testdata has a transcript each:
//
//  1. An opened app, a late answer and a broken tunnel all begin the same search.
//     It dials every known relay, and a gateway beside them. The first connection
//     to speak ends it, and that may be the old one.
//  2. If every relay is silent while the line works, the client complains. It offers
//     a voucher only when lost packets cannot explain the silence.
//  3. Every answer of the council is followed by fresh dials, before the client
//     complains again or pays. The relay may only just have come back.
//  4. A relay that is full, or whose connections deliver nothing, is rested for ever longer.
//  5. Whatever the council says, a home that has carried nothing for 40 s is left.
//     The 40 s begin again if the home gets a new relay, the line fails, the move
//     fails, or the council finds that every portal has stalled.
//  6. Moves that lead to nothing slow down: see package reach.
//  7. The relay of the last home stays a candidate, so a wrong move costs only its voucher.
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
	// A connection has carried something once it has answered for goodLife, or has
	// delivered reach.Thawed bytes. One that stalls sooner was cut short if it
	// delivered leastProgress, and is otherwise empty.
	goodLife      = 15 * time.Second
	leastProgress = 1 << 10
	// frozenCuts connections in a row that are cut short are not ordinary bad luck.
	frozenCuts = 2
	// frozenLife is how long after the last of them the line counts as frozen. The long
	// waits between moves on such a line are for a relay that still carries something.
	frozenLife = 2 * time.Minute
	// formerLife is how long after a move the former relay is worth a dial. The
	// censor may know its address, and would mark whoever kept calling there.
	formerLife = 24 * time.Hour
)

// Never is the deadline of what is not due at any time.
var Never = time.Unix(1<<40, 0)

// Now is the present, and what can change without an event.
type Now struct {
	Time    time.Time // by a steady clock, as are all other times here
	Date    time.Time // by the network's clock
	Line    line.Reading
	Voucher bool // a good one is at hand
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
	formerUntil time.Time    // the date until which that is worth a dial
	used        *candidate   // the one that was last connected to; nil if none since the last move
	failures    reach.Log

	conn   connection
	search *search // nil while the tunnel is up
	// deadline is when the home will have failed for too long. It is Never until a search
	// finds the line working, and again once a connection has carried something.
	deadline     time.Time
	stalledEarly bool // since the last connection that carried something, one has stalled without doing so
	move         task
	lookup       ID // the one in progress, or 0
}

// A connection is the tunnel's present one.
type connection struct {
	via     *candidate
	began   time.Time
	up      bool
	settled bool // it has carried something, or its stall has been held against its relay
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
	event.apply(m)
	switch {
	case !m.conn.up:
		next = m.runSearch()
	case m.deadline != Never || m.failures.Failing(now.Date):
		next = now.Time.Add(goodLife / 3) // to see whether the connection has carried something
	default:
		next = Never
	}
	return m.actions, next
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
	m.conn.up = e.State == tunnel.Up
	if wasUp || m.conn.up {
		m.credit(e)
	}
	switch {
	case m.conn.up:
		m.endSearch()
	case e.Full != nil:
		m.rest(m.conn.via, e.Full)
	case wasUp && !m.conn.settled:
		m.blame(e)
	}
	if e.State == tunnel.Down {
		m.conn = connection{}
	}
}

// credit forgives whatever the connection's deliveries disprove.
func (m *Machine) credit(e Tunnel) {
	c := m.conn.via
	life := m.now.Time.Sub(m.conn.began) - 3*m.now.Line.RTT // A stall takes that long to notice.
	carried := e.Delivered > reach.Thawed || e.Answered && life > goodLife
	if carried {
		c.cuts, m.stalledEarly, m.deadline, m.conn.settled = 0, false, Never, true
	}
	if carried || e.Delivered >= leastProgress {
		c.empties, c.rests = 0, Backoff{}
	}
	if log, changed := m.failures.Worked(c.relay.Contact.Carrier, e.Delivered, m.now.Date); changed {
		m.failures = log
		m.save()
	}
}

// blame holds a connection's early stall against its relay.
func (m *Machine) blame(e Tunnel) {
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
	m.conn, m.used = connection{via: c, began: m.now.Time, up: true}, c
	m.do(Use{id, m.frozen()})
	m.endSearch()
	if i := slices.Index(m.relays, c); i > 0 {
		m.relays = slices.Insert(slices.Delete(m.relays, i, i+1), 0, c)
	}
	m.save()
}

// learn takes relays of the home, and reports whether any was new.
func (m *Machine) learn(relays []wallet.Relay) (added bool) {
	for _, relay := range relays {
		i := slices.IndexFunc(m.relays, func(c *candidate) bool { return c.relay.Key == relay.Key })
		if i >= 0 {
			// A relay can change its contact at will, so that earns it no more time.
			m.relays[i].relay = m.relays[i].relay.Renewed(relay)
			continue
		}
		if len(m.relays) == wallet.MaxRelays {
			m.reset(m.relays[1]) // the oldest, but for the last that worked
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

// A new home is taken whenever it comes, since its voucher is spent. A connection
// that works is kept even so.
func (e Moved) apply(m *Machine) {
	m.endSearch()
	m.cancel(&m.lookup)
	m.cancel(&m.move.id)
	m.failures = m.failuresIfMoved()
	if left := m.present(); left != nil && left != m.former { // Leaving it twice earns it no second day.
		m.former, m.formerUntil = &candidate{relay: left.relay}, m.now.Date.Add(formerLife)
	}
	m.hasHome, m.relays, m.used = true, nil, nil
	m.deadline, m.stalledEarly, m.move = Never, false, task{}
	if !m.learn(e.Relays) {
		m.save()
	}
}

// present returns the relay that a move would leave, or nil.
func (m *Machine) present() *candidate {
	if m.used == nil && len(m.relays) > 0 {
		return m.relays[0]
	}
	return m.used
}

// failuresIfMoved returns the log as a move would leave it. That counts against the
// present relay's carrier, whatever the reason for the move.
func (m *Machine) failuresIfMoved() reach.Log {
	left := m.present()
	if left == nil {
		return m.failures
	}
	return m.failures.Left(left.relay.Contact.Carrier, m.frozen(), m.now.Date)
}
