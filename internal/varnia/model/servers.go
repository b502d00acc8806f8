package model

import (
	"math/rand/v2"
	"slices"

	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/varnia/scenario"
)

// The servers that a model assumes.
const (
	councilMembers, councilThreshold = 7, 5
	gateways                         = 4
	portalsPerOperator               = 4
	relaysPerOperator                = 8000
)

// servers counts, for each listed server, the faults that it has at present.
type servers struct {
	council, gateways, portals []int

	floods    []int // at each portal's ingress
	nextFlood int   // the portal that the censor turns to next
}

func newServers(sc *scenario.Scenario) servers {
	operators := min(1000, max(1, sc.Population.Relays/relaysPerOperator))
	portals := operators * portalsPerOperator
	return servers{
		council: make([]int, councilMembers), gateways: make([]int, gateways),
		portals: make([]int, portals), floods: make([]int, portals),
	}
}

func (s *servers) of(role scenario.Role) []int {
	switch role {
	case scenario.Council:
		return s.council
	case scenario.Gateway:
		return s.gateways
	}
	return s.portals
}

func (s *servers) councilUp() bool {
	up := 0
	for _, faults := range s.council {
		if faults == 0 {
			up++
		}
	}
	return up >= councilThreshold
}

func (s *servers) gatewayUp() bool       { return slices.Contains(s.gateways, 0) }
func (s *servers) portalUp(p int16) bool { return s.portals[p] == 0 && s.floods[p] == 0 }

// councilReachable reports whether a client can get an answer from the council.
func (s *servers) councilReachable() bool { return s.gatewayUp() && s.councilUp() }

func (s *servers) anyPortal(rng *rand.Rand) int16 { return s.sibling(int16(rng.IntN(len(s.portals)))) }

// sibling returns a portal of p's operator that is up, or else p.
func (s *servers) sibling(p int16) int16 {
	first := p - p%portalsPerOperator
	for i := range int16(portalsPerOperator) {
		if q := first + (p+i)%portalsPerOperator; s.portalUp(q) {
			return q
		}
	}
	return p
}

// regroup follows a change among the servers: relays move to a portal that is
// up, and the council hears what it has missed.
func (w *world) regroup() {
	if c, shipped := w.dealer.(council); shipped {
		silent := map[seating.Key]bool{}
		for p := range w.servers.portals {
			silent[keyOf(p)] = !w.servers.portalUp(int16(p))
		}
		c.state.SetSilent(silent)
		w.after(timing.SilenceBound+2*tick, w.claimSuccessors)
	}
	for _, id := range w.live {
		r := &w.relays[id]
		if p := w.servers.sibling(r.portal); p != r.portal {
			r.portal = p
			w.pending = append(w.pending, id)
		}
	}
	pending := w.pending
	w.pending = nil
	slices.Sort(pending)
	pending = slices.Compact(pending)
	w.hearPortals()
	// Relays that are back come first, lest their homes be refilled.
	for _, up := range []bool{true, false} {
		for _, id := range pending {
			if w.answers(id) == up {
				w.tell(id, false)
			}
		}
	}
}

func (w *world) hearPortals() {
	for p, faults := range w.servers.portals {
		if faults == 0 && w.servers.councilUp() {
			w.dealer.heard(p)
		}
	}
	w.absorb()
}
