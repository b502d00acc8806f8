package council

import (
	"context"
	"slices"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/seating"
)

const (
	// registrationWait is how long after a relay is seated an answer waits for
	// its registration. Without one, the client looks it up.
	registrationWait = 2 * time.Second
	// probeLife is how long a portal's word that a relay answered speaks for later checks.
	probeLife = time.Second
	lookAgain = 250 * time.Millisecond
	// checksEach bounds one identity's checks in progress, with room for a client's
	// retries. A hostile relay can keep all those of its home waiting, and they
	// would otherwise fill the lane.
	checksEach = 4
)

// A sitter is a relay that is seated in a home and has not been reported gone.
type sitter struct {
	seating.Relay
	record []byte // its registration, if this member has it
}

func (m *member) sitters(home record.Home) (sitters []sitter) {
	var status seating.HomeStatus
	var region record.Region
	m.machine.view(func(s *state.State) {
		status, _ = s.Seating().Home(seating.HomeID(home.ID))
		region, _ = s.Region(home, m.epoch())
	})
	for _, r := range status.Seated {
		if r.Standing != seating.Gone {
			sitters = append(sitters, sitter{r.Relay, m.copies.get(region, r.Key, m.clock.Now())})
		}
	}
	return sitters
}

func records(sitters []sitter) (records [][]byte) {
	for _, r := range sitters {
		if r.record != nil {
			records = append(records, r.record)
		}
	}
	return records
}

// registering reports whether a relay's registration is likely to come any moment.
func (m *member) registering(r sitter) bool {
	return r.record == nil && m.notices.changes.since(r.Key, time.Now().Add(-registrationWait))
}

func (m *member) bellOf(home uint64) *bell { return &m.homes[home%uint64(len(m.homes))] }

// ringFor wakes those who wait on any of a relay's homes.
func (m *member) ringFor(relay record.Key) {
	m.machine.view(func(s *state.State) {
		for _, seat := range s.Seating().Seats(relay, s.Seating().Epoch()) {
			m.bellOf(uint64(seat.Home)).ring()
		}
	})
}

func (m *member) awaitRecords(ctx context.Context, home record.Home) [][]byte {
	for {
		news := m.bellOf(home.ID).next()
		sitters := m.sitters(home)
		if found := records(sitters); len(found) > 0 || !slices.ContainsFunc(sitters, m.registering) || !wait(ctx, lookAgain, news, nil) {
			return found
		}
	}
}

func (m *member) check(ctx context.Context, _ uint16, post *message.Post) message.Reply {
	var q message.Check
	if err := post.Decode(&q); err != nil {
		return m.failed(err)
	}
	if m.outranked(post.Kind, q.Identity) {
		return m.busy()
	}
	home, known := m.homeOf(q.Identity)
	if !known {
		return message.Decline(message.Unknown, "no such identity: redeem a voucher")
	}
	if err := m.timely(q.Time); err != nil {
		return message.Decline(message.WrongEpoch, err.Error())
	}
	if err := q.Verify(m.Network.ID()); err != nil {
		return m.failed(err)
	}
	if !m.checking.enter(q.Identity, checksEach) {
		return m.busy()
	}
	defer m.checking.leave(q.Identity)
	finding, err := m.investigate(ctx, home, &q)
	if err != nil {
		return m.failed(err)
	}
	m.counts.findings[finding].Inc()
	verdict := &message.Verdict{Finding: finding}
	if q.Full && finding == message.Refilled {
		verdict.Records = records(m.sitters(home))
	}
	return message.Answer(verdict)
}

// investigate asks portals whether a home's relays are alive, and waits until it can
// say what the client should do. The client's word causes that question, and no more.
func (m *member) investigate(ctx context.Context, home record.Home, q *message.Check) (message.Finding, error) {
	fresh := m.clock.Now().Add(-probeLife)
	answered := func(r sitter) bool { return m.notices.answers.since(r.Key, fresh) }
	for {
		block, news := m.machine.blocks.next(), m.bellOf(home.ID).next()
		sitters := m.sitters(home)
		untried := slices.DeleteFunc(slices.Clone(sitters), func(r sitter) bool { return slices.Contains(q.Tried, r.Key) })
		switch {
		case len(sitters) == 0:
			if vacant, err := m.refill(ctx, home, *q); err != nil || vacant {
				return message.Vacant, err
			}
			if len(m.sitters(home)) > 0 {
				continue
			}
		case slices.ContainsFunc(untried, func(r sitter) bool { return r.record != nil || answered(r) && !m.registering(r) }):
			return message.Refilled, nil
		case len(untried) == 0 && slices.ContainsFunc(sitters, answered):
			return message.Alive, nil
		case m.unheard(sitters):
			return message.Unheard, nil
		}
		for _, r := range sitters {
			noSignOfLife := !answered(r) && !m.registering(r)
			if noSignOfLife || slices.Contains(q.Tried, r.Key) {
				m.notices.probe(r.Relay)
			}
		}
		if !wait(ctx, lookAgain, block, news) {
			return 0, ctx.Err()
		}
	}
}

// unheard reports whether the portals of all these relays are silent. The council
// must have agreed on that, so that leaving the relays is not held against them.
func (m *member) unheard(sitters []sitter) (all bool) {
	m.machine.view(func(s *state.State) {
		all = !slices.ContainsFunc(sitters, func(r sitter) bool {
			return !s.Seating().Silent(r.Portal) || !m.notices.silent(r.Portal)
		})
	})
	return all
}

// refill asks for a relay for a home that has none, and reports whether it stays vacant.
func (m *member) refill(ctx context.Context, home record.Home, q message.Check) (vacant bool, err error) {
	if m.vacant.since(home.ID, time.Now().Add(-declineLife)) {
		return true, nil
	}
	q.Full = false // so that every member submits the same bytes
	outcome, err := m.decide(ctx, &state.Entry{Check: &q})
	if outcome.Refused {
		m.vacant.note(home.ID, time.Now())
	}
	return outcome.Refused, err
}
