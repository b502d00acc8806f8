package seating

import (
	"slices"

	"example.com/hopscotch/internal/proto/reach"
)

// A line that has lost a look makes any relay with that look worthless. So a voucher that asks to avoid one is not spent on it
// while another can be had, and the home that it joins remembers, for when it needs a successor.

// NoUDP and NoTLS are no carriers. Among those to avoid, each says that the client's line has been seen to pass none of that look.
const NoUDP, NoTLS Carrier = reach.NoUDP, reach.NoTLS

// ruledOut returns the carriers that a voucher must not buy, though it has to go without.
func (s *State) ruledOut(avoid []Carrier) (out carriers) {
	if s.rules >= Revision5Rules && slices.Contains(avoid, NoUDP) {
		out |= punched | inAnyFamily(reach.UDP)
	}
	if s.rules >= Revision5Rules && slices.Contains(avoid, NoTLS) {
		out |= inAnyFamily(reach.TLS) | inAnyFamily(reach.TLSElsewhere) | inAnyFamily(reach.Web)
	}
	return out
}

// tooRare reports whether what w has not ruled out is too rare to be asked for. No effort buys it: each
// rung has credit of its own, which a censor could then aim at a few relays (journal 5402).
func (s *State) tooRare(w wish) bool { return w.ruledOut != 0 && !s.common(w.reach, w.family) }

// withoutLostLooks takes the carriers that w avoids out of its reach, so that its voucher waits sooner than buy one.
// It may be only an address that was lost. So nobody waits unless some relay of another look could yet be given.
func (s *State) withoutLostLooks(w wish) wish {
	rest := w.reach &^ w.lost
	isRefuge := func(r *relay) bool {
		open := r.state < MaybeBlocked || r.state == Serving && !r.maybeBlocked && len(r.homes) < maxShared
		return rest.has(r) && open && !s.longSilent(r.Portal) && !s.unsaving[r.Portal] && r.carries(r.load()+1) && !slices.Contains(w.leaving, r)
	}
	if s.rules >= Revision5Rules && (rest != w.reach || w.ruledOut != 0) && (slices.ContainsFunc(s.sample(), isRefuge) || s.reserveHas(isRefuge)) {
		w.reach, w.narrowed = rest, true
	}
	return w
}

// mayBeSound reports whether those who have left h may only have cried wolf, or lost its look.
func (h *home) mayBeSound() bool { return h.last().left[0] == 0 || !h.retired() }

// objections weighs, for each way, how much a home's people have asked to avoid it.
type objections [8]uint32

// noteObjections is for someone who has joined h. The first that they name is the worst, and to name one says more than
// StrictLine does. Nothing counts against the carrier that they were given, or a Sybil could choose its successors'.
func (h *home) noteObjections(avoid []Carrier) {
	for way := range Carrier(len(h.objections)) {
		weight := 0
		if i := slices.Index(avoid, way); i >= 0 {
			weight = 1 + max(reach.MaxAvoid-i, 0)
		} else if slices.Contains(avoid, StrictLine) && strictWays[0]&only(way) == 0 {
			weight = 1
		}
		if !inAnyFamily(way).has(h.last()) {
			h.objections[way] = min(h.objections[way]+uint32(weight), 1<<30)
		}
	}
}

// against returns the weight against a relay's look.
func (o *objections) against(r *relay) uint32 {
	if way := int(r.Carrier &^ IPv6); way < len(o) {
		return o[way]
	}
	return 0
}

// tolerated returns the carriers against which there is no more than some weight.
func (o *objections) tolerated(most uint32) carriers {
	set := anyCarrier
	for way, weight := range o {
		if weight > most {
			set &^= inAnyFamily(Carrier(way))
		}
	}
	return set
}

// tiers returns ever wider sets of carriers, from those that nobody avoids to all.
func (o *objections) tiers() (sets []carriers) {
	weights := append([]uint32{0}, o[:]...)
	slices.Sort(weights)
	for _, most := range slices.Compact(weights) {
		sets = append(sets, o.tolerated(most))
	}
	return sets
}
