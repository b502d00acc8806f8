package council

import (
	"context"
	"slices"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
)

// A client complains when the relays of its home fail. It may offer a voucher, to be spent on
// a move only if that is necessary. The member has the portal watch those relays, and answers
// with a message.CheckResult. The rule for spending the voucher is:
//
//	A relay is blocked if it was answering its portal while the client failed to reach it.

const (
	// registrationWait is how long after a relay is seated an answer waits for
	// its registration. Without one, the client looks it up.
	registrationWait = 2 * time.Second
	// A relay counts as alive if it has been heard since the client failed, and also no more
	// than freshness before the complaint arrived.
	freshness = 300 * time.Millisecond
	// restartWait is how long a relay that has gone is given to come back, if its home can have
	// no successor. One that restarts with a wrong clock needs a few tries to reach its portal.
	restartWait = 5 * time.Second
	// recheckInterval is how often a waiting complaint is checked again, if there is no news of its home.
	recheckInterval = 500 * time.Millisecond
	// turnedAwayLife is how long a portal's word that it is overloaded stands. Such a portal's reports may be late.
	turnedAwayLife = 5 * time.Second
	// undecidedLife is how long its word stands that a decision is late. That outlasts the decision, so
	// that a client which is trying to move complains again first, and learns of the successor.
	undecidedLife = 15 * time.Second
	// complaintsEach bounds one identity's complaints in progress, with room for a client's
	// retries. A hostile relay can keep all the complaints of its home waiting, and they
	// would otherwise take the places of everyone else's.
	complaintsEach = 4
)

// A seatedRelay is one that has a seat in a home and has not been reported gone.
type seatedRelay struct {
	seating.Relay
	relayInfo
	tried  bool   // the client has it already
	record []byte // its registration, if this member has it and the client has not tried it
}

// seatedIn returns a home's relays, for a client that has tried some.
func (m *member) seatedIn(home record.Home, tried []record.Key) (seated []seatedRelay) {
	m.machine.view(func(s *state.State) {
		for _, status := range s.Seating().Seated(seating.HomeID(home.ID)) {
			if status.State == seating.Gone {
				continue
			}
			r := seatedRelay{Relay: status.Relay, relayInfo: m.relays.get(status.Key), tried: slices.Contains(tried, status.Key)}
			if !r.tried {
				region, _ := s.Region(home, m.epoch())
				r.record = r.registration(region, m.clock.Now())
			}
			seated = append(seated, r)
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

// registering reports whether the relay's registration is likely to come at any moment.
func (r seatedRelay) registering() bool {
	return r.record == nil && time.Since(r.changedAt) < registrationWait
}

// toldToWait reports whether the relay's portal is overloaded, and turns its clients away.
func (r relayInfo) toldToWait() bool { return time.Since(r.turnedAway) < turnedAwayLife }

// newsOf returns the notifier that fires when one of a home's relays changes, registers or answers
// its portal. Homes share a fixed number of notifiers, so a waiter may be woken for nothing.
func (m *member) newsOf(home uint64) *host.Notifier { return &m.homeNews[home%uint64(len(m.homeNews))] }

// notifyHomes wakes those who wait on any of a relay's homes.
func (m *member) notifyHomes(s *state.State, relay record.Key) {
	for _, seat := range s.Seating().Seats(relay, s.Seating().Epoch()) {
		m.newsOf(uint64(seat.Home)).Notify()
	}
}

// awaitRegistrations returns a home's registrations. If there are none yet, it waits for
// as long as one is likely to come.
func (m *member) awaitRegistrations(ctx context.Context, home record.Home) [][]byte {
	for {
		news := m.newsOf(home.ID).Next()
		seated := m.seatedIn(home, nil)
		found := records(seated)
		worthWaiting := len(found) == 0 && slices.ContainsFunc(seated, seatedRelay.registering)
		if !worthWaiting || !host.Await(ctx, recheckInterval, news, nil) {
			return found
		}
	}
}

// complaint checks who is complaining, and answers once the complaint is settled.
func (m *member) complaint(ctx context.Context, q *message.HomeRequest) message.Reply {
	complainant := q.Complainant()
	home, known := m.homeOf(complainant)
	if !known {
		return message.Decline(message.Unknown, "no such identity: redeem a voucher")
	}
	if err := m.timely(q.Complaint.Time); err != nil {
		return message.Decline(message.WrongEpoch, err.Error())
	}
	if err := q.VerifyComplainant(m.Network.ID()); err != nil {
		return m.failed(err)
	}
	defer m.inProgress.Add(complainant, -1)
	if m.inProgress.Add(complainant, 1) > complaintsEach {
		return m.busy()
	}

	decision, err := m.settle(ctx, home, q)
	if err != nil {
		return m.failed(err)
	}
	m.counts.results[decision.Result].Inc()
	return decision.Reply()
}

// settle waits for a check result on a complaint. If that calls for a successor or a move,
// it submits the request to the ledger before it answers.
func (m *member) settle(ctx context.Context, home record.Home, q *message.HomeRequest) (*message.Decision, error) {
	arrived := m.clock.Now()
	submitted := map[submission]bool{}
	var consented time.Time
	for {
		news, block := m.newsOf(home.ID).Next(), m.machine.blocks.Next()
		if next, moved := m.homeOf(q.Identity); q.From != nil && moved { // the offered voucher has been spent
			if verified := len(submitted) > 0 || !consented.IsZero(); !verified {
				if err := q.Verify(m.Network.ID()); err != nil {
					return nil, err
				}
			}
			return m.giveHome(ctx, q, next)
		}
		d := m.check(home, q.Complaint, arrived)
		// A relay that has only just gone may be restarting. Its home may get a successor at once,
		// which costs the client nothing, but the voucher is not spent until restartWait has passed.
		tooSoon := d != nil && d.Result == message.Vacant && slices.ContainsFunc(q.Complaint.Tried, m.justChanged)
		vacant := d != nil && d.Result == message.Vacant
		payingToLeave := (vacant && !tooSoon || d != nil && d.Result == message.Blocked) && m.maySpend(q)
		needsConsent := payingToLeave && m.lacksConsent(q)
		keepOffer := tooSoon || needsConsent
		needsLedger := vacant || payingToLeave && !needsConsent
		switch {
		case needsLedger && !submitted[submission{d.Result, keepOffer}] && !m.declinedLately(home, q):
			if err := m.submitComplaint(ctx, home, q, keepOffer); err != nil {
				return nil, err
			}
			submitted[submission{d.Result, keepOffer}] = true
		case needsConsent:
			if time.Since(consented) > resubmitAfter {
				if err := m.consent(q); err != nil {
					return nil, err
				}
				consented = time.Now()
			}
			if !host.Await(ctx, recheckInterval, news, block) {
				return nil, ctx.Err()
			}
		case d != nil && !tooSoon:
			return d, nil
		case !host.Await(ctx, recheckInterval, news, nil):
			return nil, ctx.Err()
		}
	}
}

// lacksConsent reports whether too few members have said that a request's offer should be spent.
func (m *member) lacksConsent(q *message.HomeRequest) (lacks bool) {
	m.machine.view(func(s *state.State) { lacks = !s.MaySpendOffer(q.Voucher.Key) })
	return lacks
}

// consent has this member's next report say that a request's offer should be spent, if it is genuine.
func (m *member) consent(q *message.HomeRequest) error {
	if err := m.machine.Verify(wire.Marshal(&state.Entry{HomeRequest: q})); err != nil {
		return err
	}
	m.consents.add(q.Voucher.Key)
	host.Wake(m.toReport)
	return nil
}

// A submission is the reason for which a complaint went to the ledger. It goes only once for each reason.
type submission struct {
	result    message.CheckResult
	keepOffer bool
}

// justChanged reports whether the ledger has changed a relay's state, portal or seats within restartWait.
func (m *member) justChanged(relay record.Key) bool {
	return time.Since(m.relays.get(relay).changedAt) < restartWait
}

// check returns the result for a complaint, or nil if it is not known yet.
func (m *member) check(home record.Home, complaint *message.Complaint, arrived time.Time) *message.Decision {
	// A relay that was last heard before the client failed may have died in between.
	age := min(max(arrived.Sub(complaint.Time), 0), freshness)
	alive := func(r seatedRelay) bool { return r.responsive.Heard.After(arrived.Add(-age)) }
	// Likewise its port may have been shut since the portal last shook hands there.
	portOpen := func(r seatedRelay) bool {
		return r.responsive.Heard.Add(-r.responsive.PortAge).After(arrived.Add(-age))
	}
	ready := func(r seatedRelay) bool { return r.record != nil || alive(r) && !r.registering() }

	seated := m.seatedIn(home, complaint.Tried)
	untried := slices.DeleteFunc(slices.Clone(seated), func(r seatedRelay) bool { return r.tried })
	switch {
	case len(seated) == 0 && m.silenceOfAll.lasts.Load(): // No successor is drawn from a silent portal.
		return &message.Decision{Result: message.Stalled}
	case len(seated) == 0:
		return &message.Decision{Result: message.Vacant}
	case slices.ContainsFunc(untried, ready):
		return &message.Decision{Result: message.Refilled, Records: records(untried)}
	}
	for _, r := range seated {
		if r.tried || !r.registering() {
			m.watch(r.Relay)
		}
	}
	if slices.ContainsFunc(seated, seatedRelay.toldToWait) {
		return &message.Decision{Result: message.Stalled}
	}
	if i := slices.IndexFunc(seated, alive); i >= 0 && len(untried) == 0 {
		since := seated[i].responsive.Since
		blocked := !since.After(complaint.Time) && since.Before(arrived) // The second test is for a client whose clock is ahead.
		switch {
		case !blocked:
			return &message.Decision{Result: message.Alive}
		case !portOpen(seated[i]): // The portal's next handshake will tell.
		case complaint.Hasty: // The client's next dials follow that handshake, so one short outage cannot fail them too.
			return &message.Decision{Result: message.Alive}
		default:
			return &message.Decision{Result: message.Blocked}
		}
	}
	switch unheard, allSilent := m.unheard(seated); {
	case unheard && allSilent, m.allSilent(): // This answer moves nobody, so it need not wait for a ledger that is slow.
		return &message.Decision{Result: message.Stalled}
	case unheard:
		return &message.Decision{Result: message.Unheard}
	}
	return nil
}

// maySpend reports whether a home request's voucher could be spent now, if it proves genuine.
// If not, the client is told why when it tries to redeem it.
func (m *member) maySpend(q *message.HomeRequest) bool {
	v := q.Voucher
	offered := v != nil && q.From != nil && !state.OfferIsTooOld(m.machine.network.Load(), q)
	return offered && !v.Expired(m.Network.Params(), m.epoch()) && v.In(m.roster()) && !m.spentForAnother(q)
}

// unheard reports whether the portals of these relays are silent, and whether all portals are, or were just now.
// The state must say so too, or it would count a move from these relays as evidence of a block.
func (m *member) unheard(seated []seatedRelay) (these, all bool) {
	m.machine.view(func(s *state.State) {
		all = s.Seating().AllSilent() || m.silenceOfAll.within(returnWait)
		these = !slices.ContainsFunc(seated, func(r seatedRelay) bool {
			return !s.Seating().Silent(r.Portal) || !m.portal(r.Portal).silent()
		})
	})
	return these, all
}

// declinedLately reports whether a home request has been turned down by the ledger within
// declineLife, so that a retry would only add to the ledger.
func (m *member) declinedLately(home record.Home, q *message.HomeRequest) bool {
	return m.declined.within(q.Identity, declineLife) || q.Voucher == nil && m.vacantHomes.within(home.ID, declineLife)
}

// submitComplaint has the council refill the home. Failing that it spends the voucher, unless keepOffer is set.
func (m *member) submitComplaint(ctx context.Context, home record.Home, q *message.HomeRequest, keepOffer bool) error {
	outcome, err := m.decide(ctx, &state.Entry{HomeRequest: q, KeepOffer: keepOffer})
	if outcome != (state.Outcome{}) {
		m.declined.note(q.Identity)
	}
	if outcome.Refused && q.Voucher == nil {
		m.vacantHomes.note(home.ID)
	}
	return err
}
