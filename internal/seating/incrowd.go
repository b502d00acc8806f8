package seating

import (
	"runtime"
	"slices"

	"example.com/hopscotch/internal/seating/table"
)

// Nothing in this file changes a result. It makes a wave's moves, which come many thousands to a block, cheaper.

// maxFittings bounds the kinds of voucher for which a crowd's fits are kept.
const maxFittings = 16

// A crowd has the fits of the open homes, for each kind of voucher that has come since a lane or a relay's state last changed.
type crowd struct{ fittings []fitting }

// A fitting is for vouchers that leave no relay with an open home.
type fitting struct {
	lane int
	*fitter
	fits []fit
}

// InCrowd calls f, during which Redeem need not go through every open home for each voucher. Only Redeem, Refill and RefillInDoubt may change s meanwhile.
func (s *State) InCrowd(f func()) {
	s.crowd = new(crowd)
	defer func() { s.crowd = nil }()
	f()
}

// fitsOf returns the fit of each of a lane's open homes.
func (s *State) fitsOf(lane int, w wish) []fit {
	isOpen := func(h *home) bool { return h.open }
	if s.crowd == nil || slices.ContainsFunc(w.leaving, func(r *relay) bool { return slices.ContainsFunc(r.homes, isOpen) }) {
		return s.fitLane(lane, w).fits
	}
	perHome, fair := s.VouchersPerHome(lane), s.fairLoad()
	for _, f := range s.crowd.fittings {
		if f.lane == lane && f.carriers == w.carriers && f.reach == w.reach && f.perHome == perHome && f.fair == fair {
			return f.fits
		}
	}
	if len(s.crowd.fittings) == maxFittings {
		s.forgetFits()
	}
	w.leaving = nil
	f := s.fitLane(lane, w)
	s.crowd.fittings = append(s.crowd.fittings, f)
	return f.fits
}

// forgetFits follows any change to the open homes, to a relay's state or to the silent portals.
func (s *State) forgetFits() {
	if s.crowd != nil {
		s.crowd.fittings = nil
	}
}

// refit follows any change to the people of a home, which bears on all that share a relay with it.
func (s *State) refit(changed *home) {
	if s.crowd == nil {
		return
	}
	for _, r := range changed.held {
		for _, h := range r.homes {
			for _, f := range s.crowd.fittings {
				if h.open && h.lane == f.lane {
					f.fits[slices.Index(s.lanes[f.lane].open, h)] = f.fit(h, s.sizeOf(h, f.fitter))
				}
			}
		}
	}
}

// Expect brings into the processor's cache what is needed to answer some identities, and to spend some armed vouchers.
// Each lookup is a chain of misses. Here the links of many chains are fetched together.
func (s *State) Expect(identities, vouchers []table.Key) {
	s.armed.Fetch(vouchers)
	s.identities.Fetch(vouchers)
	if s.crowd != nil { // The last rows will fill the gaps that the vouchers leave.
		last := make([]table.Key, min(len(vouchers), s.armed.Len()))
		for i := range last {
			last[i], _ = s.armed.At(s.armed.Len() - 1 - i)
		}
		s.armed.Fetch(last)
	}
	s.identities.Fetch(identities)
	ids, homes, relays := make([]HomeID, len(identities)), make([]*home, 0, len(identities)), make([]*relay, 0, len(identities))
	for i, key := range identities {
		ids[i] = s.identities.Get(key).home
	}
	for _, id := range ids {
		homes = append(homes, s.homes.get(id))
	}
	sum := 0
	homes = slices.DeleteFunc(homes, func(h *home) bool { return h == nil || len(h.held) == 0 })
	for _, h := range homes {
		relays, sum = append(relays, h.last()), sum+h.users+int(h.seats[0].term+h.term)
	}
	for _, r := range relays {
		sum += int(r.Key[0]+r.Prefix[0]+r.Portal[0]) + int(r.absence) + int(r.left[0]) + len(r.homes)
	}
	runtime.KeepAlive(sum)
}
