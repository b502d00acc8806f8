package council

import (
	"context"
	"slices"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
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
	// departureLife is how long one member's paying to leave a relay speaks for the
	// next. The rest of a blocked home then need not wait for the portal one by one.
	departureLife = time.Minute
	// promptly is how soon a relay must answer for that to show that it was alive
	// while the client was dialling it, and not merely that it has come back.
	promptly  = time.Second
	lookAgain = 250 * time.Millisecond
	// checksEach bounds one identity's checks in progress, with room for a client's
	// retries. A hostile relay can keep all those of its home waiting, and they
	// would otherwise take the places of all other checks.
	checksEach = 4
)

// A seatedRelay is one that has a seat in a home and has not been reported gone.
type seatedRelay struct {
	seating.Relay
	record []byte // its registration, if this member has it
}

// seatedIn returns a home's relays, and whether someone has paid to leave them.
func (m *member) seatedIn(home record.Home) (seated []seatedRelay, suspected bool) {
	var status seating.HomeStatus
	var region record.Region
	m.machine.view(func(s *state.State) {
		status, _ = s.Seating().Home(seating.HomeID(home.ID))
		region, _ = s.Region(home, m.epoch())
	})
	for _, r := range status.Seated {
		if r.Standing != seating.Gone {
			seated = append(seated, seatedRelay{r.Relay, m.copies.get(region, r.Key, m.clock.Now())})
		}
	}
	return seated, status.Suspected
}

func records(seated []seatedRelay) (records [][]byte) {
	for _, r := range seated {
		if r.record != nil {
			records = append(records, r.record)
		}
	}
	return records
}

// registering reports whether a relay's registration is likely to come any moment.
func (m *member) registering(r seatedRelay) bool {
	return r.record == nil && m.notices.changes.since(r.Key, time.Now().Add(-registrationWait))
}

// newsOf returns what wakes those who wait for news of a home. Homes share a fixed
// number of notifiers, so a waiter may be woken for nothing.
func (m *member) newsOf(home uint64) *host.Notifier { return &m.homes[home%uint64(len(m.homes))] }

// notifyHomes wakes those who wait on any of a relay's homes.
func (m *member) notifyHomes(relay record.Key) {
	m.machine.view(func(s *state.State) {
		for _, seat := range s.Seating().Seats(relay, s.Seating().Epoch()) {
			m.newsOf(uint64(seat.Home)).Notify()
		}
	})
}

// awaitRecords returns a home's registrations. If there are none yet, it waits for
// as long as one is likely to come.
func (m *member) awaitRecords(ctx context.Context, home record.Home) [][]byte {
	for {
		news := m.newsOf(home.ID).Next()
		seated, _ := m.seatedIn(home)
		found := records(seated)
		worthWaiting := len(found) == 0 && slices.ContainsFunc(seated, m.registering)
		if !worthWaiting || !host.Await(ctx, lookAgain, news, nil) {
			return found
		}
	}
}

func (m *member) check(ctx context.Context, _ uint16, post *message.Post) message.Reply {
	var q message.Check
	if err := post.Decode(&q); err != nil {
		return m.failed(err)
	}
	claim := &q.Claim
	complainant := claim.Complainant()
	home, known := m.homeOf(complainant)
	if !known {
		return message.Decline(message.Unknown, "no such identity: redeem a voucher")
	}
	if err := m.timely(claim.Complaint.Time); err != nil {
		return message.Decline(message.WrongEpoch, err.Error())
	}
	if err := claim.Verify(m.Network.ID()); err != nil {
		return m.failed(err)
	}
	defer m.checking.Add(complainant, -1)
	if m.checking.Add(complainant, 1) > checksEach {
		return m.busy()
	}

	verdict, err := m.investigate(ctx, home, &q)
	if err != nil {
		return m.failed(err)
	}
	m.counts.findings[verdict.Finding].Inc()
	return verdict.Answer(verdict)
}

// investigate asks portals whether a home's relays are alive, and waits until it can
// say what the client should do. The client's word causes that question, and no more.
func (m *member) investigate(ctx context.Context, home record.Home, q *message.Check) (*message.Verdict, error) {
	claim, began := &q.Claim, m.clock.Now()
	offers := m.mayBuy(claim)
	certain := offers && claim.Complaint.Certain
	if certain {
		m.noteComplaint(claim, began)
	}
	tried := func(r seatedRelay) bool { return slices.Contains(claim.Complaint.Tried, r.Key) }
	answered := func(r seatedRelay) bool { return m.notices.answers.since(r.Key, began.Add(-probeLife)) }
	leftLately := func(r seatedRelay) bool { return m.departures.since(r.Key, m.clock.Now().Add(-departureLife)) }
	ready := func(r seatedRelay) bool { return r.record != nil || answered(r) && !m.registering(r) }
	// submitted is the finding on which the claim went to the ledger, if it has.
	var submitted *message.Finding

	for {
		block, news := m.machine.blocks.Next(), m.newsOf(home.ID).Next()
		if next, moved := m.homeOf(claim.Identity); claim.From != nil && moved {
			redeemed, err := m.redeemed(ctx, claim, next, q.Full)
			return &message.Verdict{Finding: message.Moved, Redeemed: redeemed}, err
		}
		seated, suspected := m.seatedIn(home)
		untried := slices.DeleteFunc(slices.Clone(seated), tried)
		if slices.ContainsFunc(untried, ready) {
			verdict := &message.Verdict{Finding: message.Refilled}
			if q.Full {
				verdict.Records = records(untried)
			}
			return verdict, nil
		}
		for _, r := range seated {
			if tried(r) || !m.registering(r) {
				m.notices.probe(r.Relay)
			}
		}

		vacant := len(seated) == 0
		alive := len(untried) == 0 && slices.ContainsFunc(seated, answered)
		knownBlocked := len(untried) == 0 && suspected && slices.ContainsFunc(seated, leftLately)
		provenBlocked := alive && certain && m.complaints.since(subjectOf(claim), m.clock.Now().Add(-promptly))
		finding := message.Alive
		if vacant {
			finding = message.Vacant
		}
		worthSubmitting := vacant || offers && (knownBlocked || provenBlocked)
		unheard, allSilent := m.unheard(seated)
		switch {
		case worthSubmitting && (submitted == nil || *submitted != finding):
			if err := m.submitComplaint(ctx, home, claim); err != nil {
				return nil, err
			}
			submitted = &finding
		case vacant || alive:
			return &message.Verdict{Finding: finding}, nil
		case unheard && allSilent:
			return &message.Verdict{Finding: message.Stalled}, nil
		case unheard:
			return &message.Verdict{Finding: message.Unheard}, nil
		case !host.Await(ctx, lookAgain, block, news):
			return nil, ctx.Err()
		}
	}
}

// subjectOf names who complains and of which relays.
func subjectOf(claim *message.Claim) record.Hash {
	parts := [][]byte{new(claim.Complainant())[:]}
	for _, relay := range claim.Complaint.Tried {
		parts = append(parts, relay[:])
	}
	return record.Sum("complaint", parts...)
}

// noteComplaint dates a certain complaint by the first of its copies. A client sends it
// again when the answer is late, and a gateway can for as long as its time is accepted.
// By then a relay that was only away while it was dialled would answer promptly.
func (m *member) noteComplaint(claim *message.Claim, now time.Time) {
	if subject := subjectOf(claim); !m.complaints.since(subject, now.Add(-2*state.Window)) {
		m.complaints.note(subject, now)
	}
}

// mayBuy reports whether a claim's voucher could be spent now, if it proves genuine.
// A client whose voucher could not is told why when it tries to redeem it.
func (m *member) mayBuy(claim *message.Claim) bool {
	v, epoch := claim.Voucher, m.epoch()
	current := uint64(claim.Epoch)+1 >= uint64(epoch)
	return v != nil && claim.From != nil && current && !v.Expired(m.Network.Params(), epoch) && v.Era == m.era()
}

// unheard reports whether the portals of these relays are silent, and whether all are.
// The council must have agreed on that, so that leaving the relays is not held against them.
func (m *member) unheard(seated []seatedRelay) (these, all bool) {
	m.machine.view(func(s *state.State) {
		all = s.Seating().AllSilent()
		these = !slices.ContainsFunc(seated, func(r seatedRelay) bool {
			return !s.Seating().Silent(r.Portal) || !m.notices.silent(r.Portal)
		})
	})
	return these, all
}

// submitComplaint has the council refill the home or spend the voucher, if it can.
// A claim that was declined is not submitted again for declineLife, so that retries
// add nothing to the ledger.
func (m *member) submitComplaint(ctx context.Context, home record.Home, claim *message.Claim) error {
	lately := time.Now().Add(-declineLife)
	if m.putOff.since(claim.Identity, lately) || claim.Voucher == nil && m.vacant.since(home.ID, lately) {
		return nil
	}
	if err := ctx.Err(); err != nil { // the client has hung up, so its relay may have answered
		return err
	}
	outcome, err := m.decide(ctx, &state.Entry{Claim: claim})
	if outcome != (state.Outcome{}) {
		m.putOff.note(claim.Identity, time.Now())
	}
	if outcome.Refused && claim.Voucher == nil {
		m.vacant.note(home.ID, time.Now())
	}
	return err
}
