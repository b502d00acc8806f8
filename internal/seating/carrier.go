package seating

import (
	"math/bits"
	"slices"

	"example.com/hopscotch/internal/proto/reach"
)

// A Carrier numbers the disguise by which clients reach a relay. A censor may
// block one at every address. Seating only tells them apart.
type Carrier uint8

// MaxCarrier is the highest number that a carrier can have.
const MaxCarrier Carrier = 63

// rarestCarriers bounds what can be asked for: the carriers that a client does not avoid
// must have one relay in this many. Otherwise a few puzzles would single out every
// relay of a rare carrier, which is too small to be a refuge in any case.
const rarestCarriers = 8

// carriers is a set, with a bit for each.
type carriers uint64

const anyCarrier = ^carriers(0)

func only(c Carrier) carriers { return 1 << c }

func (set carriers) has(r *relay) bool { return set&only(r.Carrier) != 0 }

// countCarrier adds n to the tallies of r's carrier, portal and state.
func (s *State) countCarrier(r *relay, n int) {
	s.forgetFits()
	s.inUse |= only(r.Carrier)
	if r.state < Gone {
		s.byCarrier[r.state][r.Carrier] += n
		r.operator.liveAt[r.Portal] += n
		if r.operator.liveAt[r.Portal] == 0 {
			delete(r.operator.liveAt, r.Portal)
		}
	}
	if r.state < Gone && r.state != MaybeBlocked {
		r.operator.usable[r.Carrier] += n
		r.operator.countPort(r, n)
	}
}

// A carrierTally counts relays, for each carrier.
type carrierTally [MaxCarrier + 1]int

// on sums the counts of the carriers in set. It is quickest if that has no more than State.inUse.
func (t *carrierTally) on(set carriers) (n int) {
	for ; set != 0; set &= set - 1 {
		n += t[bits.TrailingZeros64(uint64(set))]
	}
	return n
}

// common reports whether the carriers have enough relays to be asked for, at most of
// the operators. One alone could invent those relays, and get everyone who asks.
// Only relays within the client's reach count.
func (s *State) common(set, reach carriers) bool {
	operators, haveEnough := 0, 0
	for _, o := range s.operators {
		all, on := o.usable.on(reach&s.inUse), o.usable.on(set&s.inUse)
		if all > 0 {
			operators++
		}
		if on > 0 && on*rarestCarriers >= all {
			haveEnough++
		}
	}
	return 2*haveEnough > operators
}

// StrictLine is no carrier. Among those to avoid, it asks for the first of strictWays that is common.
const StrictLine Carrier = reach.StrictLine

// strictWays are what a line passes if it wants TLS to port 443, and if it only wants TLS.
// A client says NoPunch unless it has seen that its line passes UDP too.
var strictWays = [...]carriers{
	punched | inAnyFamily(reach.Web) | inAnyFamily(reach.TLS),
	punched | inAnyFamily(reach.Web) | inAnyFamily(reach.TLS) | inAnyFamily(reach.TLSElsewhere),
}

// placeAvoiding is place for someone who is leaving from. A strict line waits for credit, since any other
// home would waste its voucher. But it may only seem strict, so it does not wait for relays that there are not.
func (s *State) placeAvoiding(lane int, key Key, from *home, avoid []Carrier) *home {
	h := s.place(lane, key, s.withoutLostLooks(s.wishOf(from, avoid)))
	if h == nil && s.Credit(lane) > 0 && slices.Contains(avoid, StrictLine) {
		avoid = slices.DeleteFunc(slices.Clone(avoid), func(c Carrier) bool { return c == StrictLine })
		return s.place(lane, key, s.withoutLostLooks(s.wishOf(from, avoid)))
	}
	return h
}

// wishOf returns the wish of someone who is leaving from, which may be nil. Whoever
// can do without an open port is kept off them while they are scarce, whatever it would rather have.
func (s *State) wishOf(from *home, avoid []Carrier) wish {
	w := s.ownWish(from, avoid)
	if w.reach&punched != 0 && s.portsScarce() {
		w.carriers, w.lost = w.reach&punched, 0 // Its line has just passed UDP.
	}
	return w
}

// ownWish is what the client asks for. Each carrier to avoid is left out in turn, if the rest are still
// common. But a relay that has gone is no evidence against its carrier, so those who leave it keep that
// carrier, unless people had been paying to leave it, or they rule it out.
func (s *State) ownWish(from *home, avoid []Carrier) wish {
	family := anyCarrier // What is common is judged among all of these, or two wishes would single out a sixty-fourth.
	if slices.Contains(avoid, NoIPv6) || slices.Contains(avoid, UnprovedIPv6) && s.rules >= Revision4Rules {
		family &= onIPv4
	}
	if slices.Contains(avoid, NoPunch) {
		family &= openPorts
	}
	out := s.ruledOut(avoid)
	w := wish{carriers: family &^ out, reach: family &^ out, family: family, ruledOut: out}
	if slices.Contains(avoid, StrictLine) {
		if i := slices.IndexFunc(strictWays[:], func(ways carriers) bool { return s.common(ways&w.reach, family) }); i >= 0 {
			w.carriers, w.reach = strictWays[i]&w.reach, strictWays[i]&w.reach
		}
	}
	var same carriers
	if from != nil && len(from.held) > 0 {
		w.leaving = from.held
		doubted := s.rules >= Revision5Rules && from.retired()
		if own := inAnyFamily(from.last().Carrier) & w.reach; !from.served() && !doubted && s.common(own, family) {
			same = own
		}
	}
	for _, c := range avoid {
		if rest := w.carriers &^ (inAnyFamily(c) &^ same); s.common(rest, family) {
			w.carriers = rest
		}
	}
	if w.lost = w.reach &^ w.carriers; same != 0 {
		w.carriers = same
	}
	return w
}
