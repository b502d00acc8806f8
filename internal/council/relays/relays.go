// Package relays keeps what a member knows of each relay outside the ledger: its portal's facts, its registrations and its escrow. Only the last is saved.
//
// Losing any of it costs time, and no more. It takes a portal's word only on that portal's own relays.
package relays

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/council/member"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/seating"
)

// Known is what a member knows of relays besides the state. It is safe for concurrent use.
type Known struct {
	*member.Core
	relays    relayCache
	following atomic.Pointer[following]
	homeNews  [1 << 16]host.Notifier // see newsOf
	// Told is called, perhaps with the state locked, when a home's relay has changed or registered, or there is a fact about it.
	Told    func(home uint64)
	used    member.Outbox[state.Seat]
	unsaved chan struct{} // wakes KeepEscrows
}

// New returns one that knows nothing yet.
func New(core *member.Core) *Known {
	return &Known{Core: core, used: make(member.Outbox[state.Seat], member.OutboxSize), unsaved: make(chan struct{}, 1)}
}

// Applied is told of each block's effects, and of nil after a whole state has been loaded.
func (k *Known) Applied(effects *state.Effects) {
	if effects != nil {
		for _, relay := range effects.Changed {
			k.relays.update(relay, func(r *relayInfo) { r.changedAt = time.Now() })
			k.View(func(s *state.State) { k.notifyHomes(s, relay) })
		}
	}
	k.noteFollowed(effects == nil)
}

// Report adds the seats that have been seen in use.
func (k *Known) Report(s *state.State, report *state.MemberReport) {
	report.Used = slices.DeleteFunc(k.used.Take(state.MaxSightings), func(seat state.Seat) bool { return !s.Unused(seat) })
}

// Expire forgets what is too old to matter, until ctx ends.
func (k *Known) Expire(ctx context.Context) {
	for host.Sleep(ctx, min(expireInterval, k.Network.Params().Lease)) {
		k.relays.expire(k.Clock.Now(), max(registrationWait, changesKept(k.Network.Params())))
	}
}

// Ask notes that a client has asked about a relay, and waits for a fact that was heard after need. If that is zero, it wants a run with short gaps.
// Ask returns the newest fact of the relay's portal, if any, and what that portal is due to be told, if anything. Unless that is urgent, it can wait for a poll's end.
func (k *Known) Ask(portal, relay record.Key, need time.Time) (newest *fact.Signed, due *control.Asked, urgent bool) {
	now := k.Clock.Now()
	k.relays.update(relay, func(r *relayInfo) {
		newest = r.factFrom(portal)
		last, planned := r.askedAt, time.Time{}
		switch {
		case need.IsZero():
			last = r.pressedAt
		case newest == nil || !newest.Claim.Heard.After(need):
			r.needs.Drop(now.Add(-2 * timing.Beat))
			planned = r.needs.Add(later(need, now.Add(-timing.Beat)), now)
		}
		if planned.IsZero() && time.Since(last) < timing.PassOnEvery {
			return
		}
		r.askedAt, due = time.Now(), &control.Asked{Relay: relay, Need: later(need, planned)}
		if need.IsZero() {
			r.pressedAt = r.askedAt
		}
		watching := newest != nil && time.Since(r.factAt) < timing.MaxGap && time.Since(last) < timing.AskEvery-control.MaxPollWait
		urgent = !watching || !planned.IsZero() && planned.Sub(now) < control.MaxPollWait+2*timing.Beat
	})
	return newest, due, urgent
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// Registrations returns those whose grants match. Withdrawals come first, since no relay will send them again.
func (k *Known) Registrations(match func(record.Grant) bool) [][]byte {
	return k.relays.registrations(match)
}

// registrationWait is how long after a relay is seated a new home's answer waits for
// its registration. Without one, the client looks it up.
const registrationWait = 2 * time.Second

// KeepFacts keeps what a portal says of its own relays. Their signatures are for clients to check.
func (k *Known) KeepFacts(portal record.Key, facts []fact.Signed) {
	k.View(func(s *state.State) {
		for _, f := range facts {
			if s.Seating().PortalOf(f.Claim.Relay) == portal && f.Portal == portal {
				k.relays.update(f.Claim.Relay, func(r *relayInfo) { r.addFact(&f) })
				k.notifyHomes(s, f.Claim.Relay)
			}
		}
	})
}

// Fact returns a portal's newest about a relay, if any.
func (k *Known) Fact(portal, relay record.Key) *fact.Signed {
	return k.relays.get(relay).factFrom(portal)
}

// Registration returns a relay's for a home in the present epoch, if this member has it.
func (k *Known) Registration(home uint64, relay record.Key) []byte {
	var region record.Region
	k.View(func(s *state.State) { region, _ = s.Region(s.Home(home), k.Epoch()) })
	return k.relays.get(relay).registration(region, k.Clock.Now())
}

// AwaitRegistration returns that of a home's relay. It waits for as long as one is likely to come.
func (k *Known) AwaitRegistration(ctx context.Context, home uint64) [][]byte {
	for {
		news := k.News(home)
		var serving seating.Relay
		k.View(func(s *state.State) { _, serving = s.Seating().Prospect(seating.HomeID(home)) })
		if found := k.Registration(home, serving.Key); found != nil {
			return [][]byte{found}
		}
		left := registrationWait - time.Since(k.relays.get(serving.Key).changedAt)
		if left <= 0 || !host.Await(ctx, left, news, nil) {
			return nil
		}
	}
}

// News returns a channel that is closed when Told is next called for a home.
func (k *Known) News(home uint64) <-chan struct{} { return k.newsOf(home).Next() }

// Homes share a fixed number of notifiers, so a waiter may be woken for nothing.
func (k *Known) newsOf(home uint64) *host.Notifier { return &k.homeNews[home%uint64(len(k.homeNews))] }

// notifyHomes wakes those who wait on any of a relay's homes.
func (k *Known) notifyHomes(s *state.State, relay record.Key) {
	for _, seat := range s.Seating().Seats(relay, s.Seating().Epoch()) {
		k.newsOf(uint64(seat.Home)).Notify()
		k.Told(uint64(seat.Home))
	}
}

// KeepRegistration keeps a registration that a portal has passed on, if it is genuine and new.
func (k *Known) KeepRegistration(r *record.Registration, raw []byte) {
	if bytes.Equal(raw, k.relays.get(r.Grant.Relay).registration(r.Grant.Region, k.Clock.Now())) {
		return
	}
	e, err := r.Verify(k.Network)
	if err != nil || e.Admissible(k.Network.Params(), k.Clock.Now()) != nil {
		return
	}
	k.relays.update(r.Grant.Relay, func(info *relayInfo) { info.addRegistration(e) })
	k.View(func(s *state.State) {
		k.notifyHomes(s, r.Grant.Relay)
		if seat, unused := s.UnusedSeat(r.Grant); unused {
			k.used.Add(seat)
		}
	})
}
