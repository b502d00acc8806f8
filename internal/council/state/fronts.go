package state

import (
	"maps"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
)

// A gateway may change its fronts frontsBurst times at once, and then once in frontsPace. Without
// a pace, the fronts that a client dials would tell the gateway when it was last online, to the second.
const frontsPace, frontsBurst = 10 * time.Minute, 4

// agreedFronts are what members countersign: see [record.Countersigned].
type agreedFronts struct {
	changes uint64
	lists   map[record.Hash]*frontsList // by entry
}

type frontsList struct {
	record.AgreedFronts
	rested time.Time // when its gateway has a whole burst again
}

func (a *agreedFronts) Code(c *wire.Codec) {
	c.U64(&a.changes)
	codeMap(c, a.lists, compareBytes, func(h *record.Hash) { h.Code(c) })
}

func (l *frontsList) Code(c *wire.Codec) {
	l.AgreedFronts.Code(c)
	c.Time(&l.rested)
}

func listedGateway(n *record.Network, entry record.Hash) (record.Gateway, bool) {
	for _, g := range n.Roster().Gateways {
		if g.Hash() == entry {
			return g, g.Key != record.Key{}
		}
	}
	return record.Gateway{}, false
}

func verifyFronts(n *record.Network, f *record.Fronts) error {
	g, ok := listedGateway(n, f.Of)
	if !ok {
		return ErrUnlisted
	}
	if !n.Signs(g, *f) {
		return record.ErrForged
	}
	return nil
}

// Fronts returns what a member may countersign, with no votes. It is nil while the council has earlier rules.
func (s *State) Fronts() *record.Countersigned {
	if !s.Founded() || !s.Follows(seating.Revision5Rules) {
		return nil
	}
	all := &record.Countersigned{Roster: s.network.Roster().Version, Serial: s.fronts.changes}
	for _, g := range s.network.Roster().Gateways {
		if l := s.fronts.lists[g.Hash()]; l != nil {
			all.Lists = append(all.Lists, l.AgreedFronts)
		}
	}
	return all
}

// frontsOwed returns how long it is until a gateway has rested. A restore may have put the time back.
func (s *State) frontsOwed(entry record.Hash) time.Duration {
	if l := s.fronts.lists[entry]; l != nil && l.rested.Sub(s.now) <= frontsBurst*frontsPace {
		return max(l.rested.Sub(s.now), 0)
	}
	return 0
}

// TakesFronts reports whether a gateway's proposal would be agreed now, if it is genuine.
func (s *State) TakesFronts(f *record.Fronts) bool {
	last := s.fronts.lists[f.Of]
	later := last == nil || f.Serial > last.Serial
	return s.Founded() && s.Follows(seating.Revision5Rules) && later && s.frontsOwed(f.Of) <= (frontsBurst-1)*frontsPace
}

func (s *State) applyFronts(f *record.Fronts) Outcome {
	if !s.TakesFronts(f) {
		return Outcome{Refused: true}
	}
	maps.DeleteFunc(s.fronts.lists, func(entry record.Hash, _ *frontsList) bool {
		_, listed := listedGateway(s.network, entry)
		return !listed
	})
	s.fronts.lists[f.Of] = &frontsList{record.AgreedFronts{Of: f.Of, Serial: f.Serial, Now: slices.Clone(f.Now)}, s.now.Add(s.frontsOwed(f.Of) + frontsPace)}
	s.fronts.changes++
	return Outcome{}
}
