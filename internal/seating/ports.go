package seating

import (
	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/proto/reach"
)

// NoPunch is no carrier. Among those to avoid, it says that the client can reach only a relay with an open port.
const NoPunch Carrier = reach.NoPunch

// The carriers of relays behind NAT, and of those with an open port.
const (
	punched   carriers = 1<<reach.Punched | 1<<(reach.Punched|IPv6)
	openPorts          = anyCarrier &^ punched
)

// Each rung has two lanes. The first has the rung's number. The second, from portLanes on, takes those
// who need an open port while such ports are scarce. Nobody can check that need, so a claim must buy
// little: a lane's homes are paid for by its own vouchers alone, at a price set by its own reserve.
const (
	portLanes = ladder.Rungs
	lanes     = 2 * ladder.Rungs
)

func rungOfLane(lane int) int { return lane % ladder.Rungs }

// laneOf returns the lane for a voucher on a rung.
func (s *State) laneOf(rung int, w wish) int {
	if w.carriers&punched == 0 && s.portsScarce() {
		return portLanes + rung
	}
	return rung
}

// carriersOf returns the carriers on which a lane opens its homes.
func (s *State) carriersOf(lane int) carriers {
	switch {
	case lane >= portLanes:
		return openPorts
	case s.portsScarce():
		return punched
	}
	return anyCarrier
}

// portsScarce reports whether most operators have punched relays in over twice as many wide prefixes as open ones.
// Were it to count relays, fakes in a few wide prefixes could have everyone steered to them.
func (s *State) portsScarce() bool {
	operators, short := 0, 0
	for _, o := range s.operators {
		if len(o.punchedIn)+len(o.openIn) > 0 {
			operators++
		}
		if len(o.punchedIn) > 2*len(o.openIn) {
			short++
		}
	}
	return 2*short > operators
}

// countPort adds n to the count of usable relays like r in its wide prefix.
func (o *operator) countPort(r *relay, n int) {
	in := o.openIn
	if punched.has(r) {
		in = o.punchedIn
	}
	if in[r.WidePrefix] += n; in[r.WidePrefix] == 0 {
		delete(in, r.WidePrefix)
	}
}
