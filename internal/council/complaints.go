package council

import (
	"context"
	"slices"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/seating"
)

const (
	// registrationWait is how long after a relay is seated an answer waits for
	// its registration. Without one, the client looks it up.
	registrationWait = 2 * time.Second
	// freshness is how lately before a complaint's arrival a relay must have been heard to
	// count as alive, however early the client dates its failure.
	freshness = 300 * time.Millisecond
	// departureLife is how long a home's hasty complaints are believed after one of its clients has paid to leave.
	departureLife = time.Minute
	// restartWait is how long a relay that has gone is given to come back, if its home can have
	// no successor. One that restarts with a wrong clock needs a few tries to reach its portal.
	restartWait = 5 * time.Second
	// lookAgain is how often a complaint that waits is looked at, if there is no news of its home.
	lookAgain = 500 * time.Millisecond
	// complaintsEach bounds one identity's complaints in progress, with room for a client's
	// retries. A hostile relay can keep all those of its home waiting, and they
	// would otherwise take the places of all others.
	complaintsEach = 4
)

// A seatedRelay is one that has a seat in a home and has not been reported gone.
type seatedRelay struct {
	seating.Relay
	record []byte // its registration, if this member has it and the client lacks it
}

// seatedIn returns a home's relays, for a client that has tried some.
func (m *member) seatedIn(home record.Home, tried []record.Key) (seated []seatedRelay) {
	m.machine.view(func(s *state.State) {
		for _, r := range s.Seating().Seated(seating.HomeID(home.ID)) {
			switch {
			case r.State == seating.Gone:
			case slices.Contains(tried, r.Key):
				seated = append(seated, seatedRelay{Relay: r.Relay})
			default:
				region, _ := s.Region(home, m.epoch())
				seated = append(seated, seatedRelay{r.Relay, m.copies.get(region, r.Key, m.clock.Now())})
			}
		}
	})
	return seated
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
func (m *member) notifyHomes(s *state.State, relay record.Key) {
	for _, seat := range s.Seating().Seats(relay, s.Seating().Epoch()) {
		m.newsOf(uint64(seat.Home)).Notify()
	}
}

// awaitRecords returns a home's registrations. If there are none yet, it waits for
// as long as one is likely to come.
func (m *member) awaitRecords(ctx context.Context, home record.Home) [][]byte {
	for {
		news := m.newsOf(home.ID).Next()
		seated := m.seatedIn(home, nil)
		found := records(seated)
		worthWaiting := len(found) == 0 && slices.ContainsFunc(seated, m.registering)
		if !worthWaiting || !host.Await(ctx, lookAgain, news, nil) {
			return found
		}
	}
}

func (m *member) complaint(ctx context.Context, homeRequest *message.HomeRequest) message.Reply {
	complainant := homeRequest.Complainant()
	home, known := m.homeOf(complainant)
	if !known {
		return message.Decline(message.Unknown, "no such identity: redeem a voucher")
	}
	if err := m.timely(homeRequest.Complaint.Time); err != nil {
		return message.Decline(message.WrongEpoch, err.Error())
	}
	if err := homeRequest.VerifyComplainant(m.Network.ID()); err != nil {
		return m.failed(err)
	}
	defer m.checking.Add(complainant, -1)
	if m.checking.Add(complainant, 1) > complaintsEach {
		return m.busy()
	}

	decision, err := m.settle(ctx, home, homeRequest)
	if err != nil {
		return m.failed(err)
	}
	m.counts.results[decision.Result].Inc()
	return decision.Reply()
}

// settle waits for a check result on a complaint. If that calls for a successor or a move,
// it puts the home request to the council before it answers.
func (m *member) settle(ctx context.Context, home record.Home, homeRequest *message.HomeRequest) (*message.Decision, error) {
	arrived := m.clock.Now()
	submitted := map[submission]bool{}
	for {
		news := m.newsOf(home.ID).Next()
		if next, moved := m.homeOf(homeRequest.Identity); homeRequest.From != nil && moved { // the offered voucher has been spent
			if len(submitted) > 0 { // then the ledger has verified all of the home request, and this is no replay
				m.left.note(home.ID, time.Now())
			} else if err := homeRequest.Verify(m.Network.ID()); err != nil {
				return nil, err
			}
			return m.giveHome(ctx, homeRequest, next)
		}
		d := m.find(home, homeRequest.Complaint, arrived)
		// A relay that has only just gone may be restarting. A successor is free, but a move waits.
		tooSoon := d != nil && d.Result == message.Vacant && slices.ContainsFunc(homeRequest.Complaint.Tried, m.justChanged)
		needsLedger := d != nil && (d.Result == message.Vacant || d.Result == message.Blocked && m.mayBuy(homeRequest))
		switch {
		case needsLedger && !submitted[submission{d.Result, tooSoon}] && !m.declinedLately(home, homeRequest):
			if err := m.submitComplaint(ctx, home, homeRequest, tooSoon); err != nil {
				return nil, err
			}
			submitted[submission{d.Result, tooSoon}] = true
		case d != nil && !tooSoon:
			return d, nil
		case !host.Await(ctx, lookAgain, news, nil):
			return nil, ctx.Err()
		}
	}
}

// A submission is the grounds on which a complaint has been put to the council, so that it is not put twice on the same.
type submission struct {
	result    message.CheckResult
	keepOffer bool
}

// justChanged reports whether the ledger has changed a relay's state, portal or seats within restartWait.
func (m *member) justChanged(relay record.Key) bool {
	return m.notices.changes.since(relay, time.Now().Add(-restartWait))
}

// find returns what is so of a complaint's home, or nil if that is not known yet. The
// client's word makes the portal watch the relays, and no more. The rule for paying is:
//
//	A relay is blocked if it was answering its portal while the client failed to reach it.
func (m *member) find(home record.Home, complaint *message.Complaint, arrived time.Time) *message.Decision {
	tried := func(r seatedRelay) bool { return slices.Contains(complaint.Tried, r.Key) }
	// A relay that was last heard before the client failed may have died in between.
	age := min(max(arrived.Sub(complaint.Time), 0), freshness)
	alive := func(r seatedRelay) bool { return m.responsive.get(r.Key).Heard.After(arrived.Add(-age)) }
	ready := func(r seatedRelay) bool { return r.record != nil || alive(r) && !m.registering(r) }
	blocked := func(r seatedRelay) bool {
		since := m.responsive.get(r.Key).Since
		return !since.After(complaint.Time) && since.Before(arrived) // in case the client's clock is ahead
	}

	seated := m.seatedIn(home, complaint.Tried)
	untried := slices.DeleteFunc(slices.Clone(seated), tried)
	switch {
	case len(seated) == 0:
		return &message.Decision{Result: message.Vacant}
	case slices.ContainsFunc(untried, ready):
		return &message.Decision{Result: message.Refilled, Records: records(untried)}
	}
	for _, r := range seated {
		if tried(r) || !m.registering(r) {
			m.notices.probe(r.Relay)
		}
	}
	if i := slices.IndexFunc(seated, alive); i >= 0 && len(untried) == 0 {
		believed := !complaint.Hasty || m.left.since(home.ID, time.Now().Add(-departureLife))
		if blocked(seated[i]) && believed {
			return &message.Decision{Result: message.Blocked}
		}
		return &message.Decision{Result: message.Alive}
	}
	switch unheard, allSilent := m.unheard(seated); {
	case unheard && allSilent:
		return &message.Decision{Result: message.Stalled}
	case unheard:
		return &message.Decision{Result: message.Unheard}
	}
	return nil
}

// mayBuy reports whether a home request's voucher could be spent now, if it proves genuine.
// A client whose voucher could not is told why when it tries to redeem it.
func (m *member) mayBuy(homeRequest *message.HomeRequest) bool {
	v := homeRequest.Voucher
	return v != nil && homeRequest.From != nil && !v.Expired(m.Network.Params(), m.epoch()) && v.Era == m.era()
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

// declinedLately reports whether a home request has been put to the council in vain within
// declineLife, so that a retry would only add to the ledger.
func (m *member) declinedLately(home record.Home, homeRequest *message.HomeRequest) bool {
	lately := time.Now().Add(-declineLife)
	return m.putOff.since(homeRequest.Identity, lately) || homeRequest.Voucher == nil && m.vacant.since(home.ID, lately)
}

// submitComplaint has the council refill the home. Failing that it spends the voucher, unless keepOffer is set.
func (m *member) submitComplaint(ctx context.Context, home record.Home, homeRequest *message.HomeRequest, keepOffer bool) error {
	outcome, err := m.decide(ctx, &state.Entry{HomeRequest: homeRequest, KeepOffer: keepOffer})
	if outcome != (state.Outcome{}) {
		m.putOff.note(homeRequest.Identity, time.Now())
	}
	if outcome.Refused && homeRequest.Voucher == nil {
		m.vacant.note(home.ID, time.Now())
	}
	return err
}
