package seating

import (
	"iter"
	"slices"

	"example.com/hopscotch/internal/proto/ladder"
)

// Settings returns the settings that the state was made with.
func (s *State) Settings() Settings { return s.set }

// Now returns the time that the state has been advanced to.
func (s *State) Now() int64 { return s.now }

// Epoch returns the epoch at that time.
func (s *State) Epoch() uint64 { return s.epoch }

// Silent reports whether a portal is not reporting at present.
func (s *State) Silent(portal Key) bool { return s.silent[portal] }

// Lane returns the lane of a newcomer's voucher on a rung. It is the rung itself, unless the voucher asks for a scarce open port.
func (s *State) Lane(rung int, avoid []Carrier) int { return s.laneOf(rung, s.wishOf(nil, avoid)) }

// Credit returns the number of homes that a lane may open now.
func (s *State) Credit(lane int) int {
	return int(s.lanes[lane].credit.left(s.overdraft(lane), s.now))
}

// Offered returns the homes among which a voucher in a lane would now be placed,
// if it asked for no carrier.
func (s *State) Offered(lane int) (ids []HomeID) {
	options := s.choiceOf(lane, wish{carriers: s.carriersOf(lane), reach: anyCarrier})
	for _, h := range options.homes(options.isBest) {
		ids = append(ids, h.id)
	}
	return ids
}

// HomeOf returns an identity's home. One that has moved keeps its old answer,
// though that home may have been dissolved.
func (s *State) HomeOf(identity Key) (id HomeID, ok bool) {
	who := s.identityOf(identity)
	return who.home, who.home != 0
}

// Left reports whether an identity has moved out of its home.
func (s *State) Left(identity Key) bool {
	who := s.identityOf(identity)
	return who.home != 0 && !who.inHome()
}

// NeedsCheckIn reports whether a check-in would put off the day on which an identity is forgotten.
func (s *State) NeedsCheckIn(identity Key) bool {
	who := s.identityOf(identity)
	return who.home != 0 && who.inHome() && (who.status == idle || uint64(who.seen) < s.epoch)
}

// NeedsSign reports whether an identity will be told from its key's negative only after a check-in.
func (s *State) NeedsSign(identity Key) bool {
	who := s.identityOf(identity)
	return !s.earlier() && who.home != 0 && who.sign == eitherSign
}

// SeenThisEpoch reports whether an identity was made, or has checked in, in the present epoch.
func (s *State) SeenThisEpoch(identity Key) bool {
	return uint64(s.identityOf(identity).seen) >= s.epoch
}

// A Seat is a relay's right to register for a home in one epoch.
type Seat struct {
	Home   HomeID
	Number int // below K
	Term   uint32
	Unused bool // see State.Used
	Sole   bool // no other relay can register for the home, nor could in this epoch
}

// Seats returns a relay's seats in an epoch from the current one to
// Settings.Ahead after it. No other relay ever has the same seat in that epoch.
// A gone relay has only the current epoch's, and one that stands by has none.
func (s *State) Seats(key Key, epoch uint64) []Seat {
	r := s.relays.get(key)
	if r == nil || epoch < s.epoch || (r.absence != present && epoch > s.epoch) {
		return nil
	}
	var seats []Seat
	for _, h := range r.homes {
		if i := h.seatOf(r); i >= 0 && epoch <= h.seats[i].until && !h.standsBy(r) {
			shared := h.restored || slices.ContainsFunc(h.seats[:], func(st seat) bool { return st.relay != nil && st.relay != r })
			seats = append(seats, Seat{h.id, i, h.seats[i].term, h.seats[i].unused, !shared})
		}
	}
	return seats
}

// RelayStatus is what seating knows of a relay.
type RelayStatus struct {
	Relay
	State RelayState
	Homes int // that hold it
	Users int // in those homes
	// Left says that three people have paid to leave it, or two who were its last, and that each of its homes, if it
	// still has any, is retired. One person's line may be all that has failed.
	Left bool
}

func (r *relay) status() RelayStatus {
	several := r.left[0] != 0 || r.left[1] != 0 && !slices.ContainsFunc(r.homes, func(h *home) bool { return h.identities > 0 })
	left := several && !slices.ContainsFunc(r.homes, func(h *home) bool { return !h.retired() })
	return RelayStatus{r.Relay, r.state, len(r.homes), r.load(), left}
}

// Relay returns a relay's status.
func (s *State) Relay(key Key) (st RelayStatus, ok bool) {
	if r := s.relays.get(key); r != nil {
		return r.status(), true
	}
	return st, false
}

// Needed reports whether a relay has withdrawn from a home whose successor has yet to register.
func (s *State) Needed(key Key) bool {
	r := s.relays.get(key)
	return r != nil && r.absence == withdrawn && slices.ContainsFunc(r.homes, func(h *home) bool {
		return h.served() && h.seats[h.seatOf(h.last())].unused
	})
}

// PortalOf returns a relay's portal, or zero if the relay is unknown.
func (s *State) PortalOf(key Key) (portal Key) {
	if r := s.relays.get(key); r != nil {
		portal = r.Portal
	}
	return portal
}

// Relays yields every relay that is remembered, gone ones too, in an order that
// is the same on every machine.
func (s *State) Relays() iter.Seq[RelayStatus] {
	return func(yield func(RelayStatus) bool) {
		for _, r := range s.relays.values {
			if !yield(r.status()) {
				return
			}
		}
	}
}

// Seated returns the relays in a home's seats in this epoch, gone ones too, but not
// those that stand by: all that its clients may learn now.
func (s *State) Seated(id HomeID) (relays []RelayStatus) {
	if h := s.homes.get(id); h != nil {
		for _, r := range h.held {
			if h.seatOf(r) >= 0 && !h.standsBy(r) {
				relays = append(relays, r.status())
			}
		}
	}
	return relays
}

// Counts are totals for metrics. Round them before publishing.
type Counts struct {
	Relays     [Gone + 1]int // by state
	Identities int           // remembered
	Users      int           // identities that have checked in lately and not moved
	Homes      int
	Waiting    int               // homes queued for a refill
	Credit     [ladder.Rungs]int // homes that each rung may open at once
}

// SecretShare returns the share of usable relays that no client knows, from 0 to
// 1. An Exposed relay can be drawn too, but the censor may have its address.
func (c Counts) SecretShare() float64 {
	secret := c.Relays[InReserve] + c.Relays[OnProbation]
	return float64(secret) / float64(max(1, secret+c.Relays[Exposed]+c.Relays[Serving]))
}

// Counts returns the current totals.
func (s *State) Counts() Counts {
	c := Counts{
		Relays:     s.tally,
		Identities: s.identities.Len(),
		Users:      s.users,
		Homes:      len(s.homes.values),
		Waiting:    len(s.waiting),
	}
	for rung := range c.Credit {
		c.Credit[rung] = s.Credit(rung)
	}
	return c
}
