package connect

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/keyspace"
	"example.com/hopscotch/internal/record"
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

// A Claim is the outcome of redeeming a voucher, or of checking in.
type Claim struct {
	Key      record.Key
	Voucher  *record.Voucher  // nil in a check-in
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
	looked, err := s.runner.Lookup(ctx, id, early)
	if looked.Unsure {
		var relays []wallet.Relay
		if mayDial {
			relays = append(remembered(looked.Candidates), s.view().Relays...)
		}
		if s.askPortalTheTime(ctx, relays) {
			looked, err = s.runner.Lookup(ctx, id, early)
		}
	}
	l := Lookup{Identity: id, Row: looked.Row, Relays: looked.Relays, Majority: looked.Majority, Bytes: looked.Bytes, Err: err}
	if l.Row != nil {
		l.Epoch = l.Row.Epoch()
	}
	return s.seen(l, start)
}

// given shows the relays in an answer of the council to whoever audits the client.
func (s *Seeker) given(id *wallet.Identity, a discover.Answer) []record.Relay {
	if len(a.Relays) > 0 {
		s.seen(Lookup{Identity: id, Epoch: a.Epoch, Council: true, Relays: a.Relays}, time.Now())
	}
	return a.Relays
}

func (s *Seeker) seen(l Lookup, start time.Time) Lookup {
	l.Took = time.Since(start)
	if s.cfg.OnLookup != nil {
		s.cfg.OnLookup(l)
	}
	return l
}

// checkIn tells the council that an identity is still in use.
func (s *Seeker) checkIn(ctx context.Context, id *wallet.Identity) {
	start := time.Now()
	answer, err := s.runner.Claim(ctx, discover.Claim{Identity: id})
	fresh := answer.Identity
	s.claimed(Claim{Key: id.Seed.Signer().Key(), Identity: fresh, Err: err}, start)
	if err != nil {
		return
	}
	s.save(func(w *wallet.Wallet) {
		if w.Identity.Seed == id.Seed {
			w.Identity = fresh
		}
	})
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
