package seeker

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/hopscotch/internal/errand"
	"example.com/hopscotch/internal/keyspace"
	"example.com/hopscotch/internal/lookup"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wallet"
)

// A Lookup is what one lookup, or one answer of the council, showed an identity.
type Lookup struct {
	Identity *wallet.Identity
	Epoch    *keyspace.Epoch // nil if it failed before it had the header
	Row      *keyspace.Row   // nil then too, and if Council is set
	Council  bool            // the relays came from the council, not from replicas
	Relays   []record.Relay
	Majority bool
	Bytes    int
	Took     time.Duration
	Err      error
}

// A Claim is the outcome of redeeming a voucher, of paying dues, or of checking in.
type Claim struct {
	Key      record.Key
	Voucher  *record.Voucher  // nil in a check-in
	Dues     bool             // the voucher was for an identity that has a home
	From     *wallet.Identity // what a re-hop left
	Identity *wallet.Identity // nil if it failed
	Took     time.Duration
	Err      error
}

// ErrNoIdentity is the result of a lookup by a client that has never connected.
var ErrNoIdentity = errors.New("this client has no identity yet: connect first")

// Lookup makes one verified lookup. Unless a majority of replicas answered and
// there is a relay, Err is set; the relays that did verify are returned even so.
func (s *Seeker) Lookup(ctx context.Context) Lookup {
	id := s.view().Identity
	if id == nil {
		return Lookup{Err: ErrNoIdentity}
	}
	return s.lookup(ctx, id, nil, true)
}

// lookup gives early, if it is not nil, each relay that is worth dialling as soon
// as it has verified. If the council cannot say the time, a portal is asked: through
// the tunnel or, with mayDial, through a relay dialled for the purpose.
func (s *Seeker) lookup(ctx context.Context, id *wallet.Identity, early func([]record.Relay), mayDial bool) Lookup {
	start := time.Now()
	s.mu.Lock()
	o := &opener{s: s, id: id, opened: slices.Clone(s.opened)}
	s.mu.Unlock()
	found := func(candidates []*record.Entry) {
		if early != nil {
			early(o.open(ctx, candidates))
		}
	}
	looked, err := s.runner.Lookup(ctx, id.Home.Secret, found)
	if looked.Unsure {
		var relays []wallet.Relay
		if mayDial {
			relays = append(remembered(o.open(ctx, looked.Candidates)), s.view().Relays...)
		}
		if s.askPortalTheTime(ctx, relays) {
			looked, err = s.runner.Lookup(ctx, id.Home.Secret, found)
		}
	}
	l := Lookup{Identity: id, Row: looked.Row, Relays: o.openLive(ctx, looked.Entries), Bytes: looked.Bytes, Err: err}
	s.mu.Lock()
	s.opened = slices.Clone(l.Relays)
	s.mu.Unlock()
	if l.Row != nil {
		l.Epoch = l.Row.Epoch()
	}
	// An entry that cannot be opened yet leaves the answer incomplete.
	allOpened := len(l.Relays)+o.bad == len(looked.Entries)
	l.Majority = looked.Majority && allOpened
	if l.Err == nil && (!l.Majority || len(l.Relays) == 0) {
		l.Err = &errand.RetryError{After: looked.RetryAfter, Cause: errand.NoRelay}
	}
	return s.seen(l, start)
}

// given verifies and opens the registrations in an answer of the council.
func (s *Seeker) given(ctx context.Context, id *wallet.Identity, records [][]byte) []record.Relay {
	start := time.Now()
	epoch, entries := s.runner.Entries(ctx, id.Home.Secret, records)
	if len(entries) == 0 {
		return nil
	}
	relays := (&opener{s: s, id: id}).openLive(ctx, entries)
	return s.seen(Lookup{Identity: id, Epoch: epoch, Council: true, Relays: relays}, start).Relays
}

func (s *Seeker) seen(l Lookup, start time.Time) Lookup {
	l.Took = time.Since(start)
	if s.cfg.OnLookup != nil {
		s.cfg.OnLookup(l)
	}
	return l
}

// An opener unseals an identity's entries, each only once.
type opener struct {
	s      *Seeker
	id     *wallet.Identity
	opened []record.Relay
	bad    int  // in the last call: entries that no key can put right
	slow   bool // it had to go to the council
}

func (o *opener) open(ctx context.Context, entries []*record.Entry) (relays []record.Relay) {
	o.bad = 0
	for _, entry := range entries {
		if i := slices.IndexFunc(o.opened, func(r record.Relay) bool { return r.Entry == entry }); i >= 0 {
			relays = append(relays, o.opened[i])
			continue
		}
		network := o.s.runner.Network().ID()
		relay, err := entry.Open(network, o.id.Keys)
		if errors.Is(err, record.ErrSealed) && !o.slow {
			// It is sealed to members that were down, or not yet members, when the keys were fetched.
			o.id, o.slow = o.s.checkIn(ctx, o.id), true
			relay, err = entry.Open(network, o.id.Keys)
		}
		if err == nil {
			o.opened, relays = append(o.opened, relay), append(relays, relay)
		} else if !errors.Is(err, record.ErrSealed) {
			o.bad++
		}
	}
	return relays
}

// openLive is open for entries that have been judged live. It judges them again
// if it has been slow.
func (o *opener) openLive(ctx context.Context, entries []*record.Entry) []record.Relay {
	return slices.DeleteFunc(o.open(ctx, entries), func(r record.Relay) bool {
		return o.slow && !lookup.Live(o.s.runner.Network().Params(), r.Entry, o.s.clock.Span())
	})
}

// checkIn returns the identity with whatever keys the council adds to it.
func (s *Seeker) checkIn(ctx context.Context, id *wallet.Identity) *wallet.Identity {
	start := time.Now()
	s.runner.Refresh(ctx)
	fresh, err := s.runner.CheckIn(ctx, id)
	s.claimed(Claim{Key: id.Seed.Signer().Key(), Identity: fresh, Err: err}, start)
	if err != nil {
		return id
	}
	s.save(func(w *wallet.Wallet) {
		if w.Identity.Seed == id.Seed {
			w.Identity = fresh
		}
	})
	return fresh
}

func (s *Seeker) claimed(c Claim, start time.Time) {
	c.Took = time.Since(start)
	if s.cfg.OnClaim != nil {
		s.cfg.OnClaim(c)
	}
}

// remember puts relays of an identity's home first among those kept. If they
// are all that it has, the others are forgotten, save the last that worked.
func (s *Seeker) remember(id *wallet.Identity, relays []wallet.Relay, all bool) {
	s.save(func(w *wallet.Wallet) {
		if w.Identity.Seed != id.Seed {
			return
		}
		list := slices.Concat(relays, w.Relays)
		if all {
			list = slices.Concat(w.Relays[:min(1, len(w.Relays))], relays)
		}
		w.Relays = nil
		for _, relay := range list {
			if len(w.Relays) < wallet.MaxRelays && !slices.ContainsFunc(w.Relays, func(r wallet.Relay) bool { return r.Key == relay.Key }) {
				w.Relays = append(w.Relays, relay.Updated(list))
			}
		}
	})
}

// keep adds relays of an identity's home to those kept, behind the last that
// worked. It does not wait for the disk.
func (s *Seeker) keep(id *wallet.Identity, relays []wallet.Relay) {
	added := false
	s.update(func() {
		known := s.wallet.Relays
		fresh := slices.DeleteFunc(slices.Clone(relays), func(r wallet.Relay) bool { return slices.ContainsFunc(known, r.Is) })
		added = len(fresh) > 0 && s.wallet.Identity.Seed == id.Seed
		if added {
			first := min(1, len(known))
			list := slices.Concat(known[:first], fresh, known[first:])
			s.wallet.Relays = list[:min(len(list), wallet.MaxRelays)]
		}
	})
	if added {
		s.wg.Go(func() { s.save(func(*wallet.Wallet) {}) })
	}
}

func remembered(relays []record.Relay) (list []wallet.Relay) {
	for _, relay := range relays {
		list = append(list, wallet.Remember(relay))
	}
	return list
}
