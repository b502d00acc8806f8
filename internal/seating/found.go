package seating

import (
	"errors"

	"example.com/hopscotch/internal/proto/ladder"
)

// Found returns the state of a network that has been running calmly for a long
// while: the reserve is full and proven, and the identities are spread at random
// over old, closed homes. Nothing sets a censor's identities apart, so any in the
// list are spread with the rest. Relays beyond the limits for their prefix are
// left out. It is for tests and models.
func Found(set Settings, now int64, seed [32]byte, relays []Relay, identities []Key) (*State, error) {
	s := New(set, now)
	s.seed = seed
	for _, r := range relays {
		if err := s.Enrol(r); err != nil && !errors.Is(err, ErrCrowded) {
			return nil, err
		}
	}
	s.founding = s.now

	// A home is made when its first identity is drawn, so that none is empty.
	homes := make([]*home, max(1, s.usable()*(Whole-set.Reserve)/Whole))
	for _, key := range identities {
		if s.identities.Has(shorten(key)) {
			return nil, errors.New("seating: an identity is listed twice")
		}
		i := s.draw(len(homes))
		if homes[i] == nil {
			r := s.drawAny(len(identities)/len(homes), nil, anyCarrier, Exposed)
			if r == nil {
				return nil, errors.New("seating: too few relays can carry the identities")
			}
			homes[i] = s.newHome(ladder.Newcomers, r)
			s.Used(homes[i].id, r.Key)
			homes[i].closedIn = int64(s.epoch) - int64(set.Forget)
		}
		s.identities.Add(shorten(key), identity{})
		s.join(homes[i], key)
	}
	s.maintainRung(ladder.Newcomers)
	s.maintainRung(ladder.Movers)
	for _, r := range s.relays.values {
		r.seatedAt -= set.Epoch.Milliseconds() + set.Warmup.Milliseconds()
	}
	return s, nil
}
