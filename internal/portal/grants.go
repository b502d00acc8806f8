package portal

import (
	"cmp"
	"slices"
	"time"

	"example.com/hopscotch/internal/keyspace"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/trunk"
	"example.com/hopscotch/internal/wire"
)

// A grant is held with the endorsement of each member that stands by it now.
// Their signatures are for the relay to check.
type grant struct {
	record.Grant
	endorsements []record.Vote
}

func (g *grant) Code(c *wire.Codec) {
	g.Grant.Code(c)
	wire.List(c, &g.endorsements, record.MaxMembers)
}

// epochs returns the present epoch, and the last whose grants are firm: that is,
// may be handed to relays. Later ones stay with the portal, which drops them if
// the relay goes.
func (p *portal) epochs() (present, firm uint32) {
	params, now := p.Network.Params(), p.clock.Now()
	return params.EpochAt(now), params.EpochAt(now.Add(params.Lease))
}

// endorse replaces one member's endorsements, for the epochs that it was asked about.
func (p *portal) endorse(r *relay, member uint16, q *message.AskGrants, said []message.Endorsed) {
	if len(r.grants) == 0 && len(said) == 0 {
		return
	}
	r.unendorse(func(g *grant, by uint16) bool {
		return by == member && q.First <= g.Epoch && g.Epoch <= q.Last
	})
	for _, e := range said[:min(len(said), maxGrants)] {
		g := e.Grant
		if g.Relay != r.key || e.Endorsement.Member != member || g.Epoch < q.First || g.Epoch > q.Last {
			continue
		}
		i := slices.IndexFunc(r.grants, func(held grant) bool { return held.Grant == g })
		if i < 0 {
			i, r.grants = len(r.grants), append(r.grants, grant{Grant: g})
		}
		held := &r.grants[i]
		if !slices.ContainsFunc(held.endorsements, func(e record.Vote) bool { return e.Member == member }) {
			held.endorsements = append(held.endorsements, e.Endorsement)
		}
	}
	p.unsaved[r.key] = true
}

// unendorse removes some endorsements, and the grants that are left with none.
func (r *relay) unendorse(remove func(g *grant, member uint16) bool) {
	for i := range r.grants {
		g := &r.grants[i]
		g.endorsements = slices.DeleteFunc(g.endorsements, func(e record.Vote) bool { return remove(g, e.Member) })
	}
	r.grants = slices.DeleteFunc(r.grants, func(g grant) bool { return len(g.endorsements) == 0 })
}

// dropGrants must be followed by a save before r is reported gone. Otherwise it
// could come back and register beside its successor.
func (p *portal) dropGrants(r *relay) {
	if len(r.grants) > 0 {
		p.unsaved[r.key] = true
	}
	r.grants, r.dropped = nil, time.Now()
}

// confirmed reports whether the council has spoken of r since it attached.
// Until then its grants may be from an old disk, or from before a sibling
// reported it gone.
func (p *portal) confirmed(r *relay) bool { return len(r.views) >= int(p.Network.Roster().Threshold) }

// alone reports whether the portal must judge r's grants without the council.
func (p *portal) alone(r *relay) bool {
	return !p.census.horizon.quorum && p.census.horizon.started || !p.confirmed(r) && time.Since(r.attached) > settling
}

// mayRegister reports whether the portal will carry a registration under g.
// Without the council it gives a sibling's relay the benefit of the doubt.
func (p *portal) mayRegister(r *relay, g record.Grant) bool {
	granted := slices.ContainsFunc(r.grants, func(held grant) bool {
		return held.Grant == g && len(held.endorsements) >= int(p.Network.Roster().Threshold)
	})
	return granted && p.confirmed(r) || p.alone(r) && (granted || r.dropped.IsZero())
}

// seats returns the grants that r may use now.
func (p *portal) seats(r *relay) (seats []trunk.Seat) {
	roster := p.Network.Roster()
	if !p.confirmed(r) && !p.alone(r) || !p.clock.IsSet() && !p.census.horizon.settled {
		return nil
	}
	present, firm := p.epochs()
	for _, g := range r.grants {
		if g.Epoch < present || g.Epoch > firm || len(g.endorsements) < int(roster.Threshold) || len(seats) == trunk.MaxSeats {
			continue
		}
		table := p.mirror.Table(g.Epoch)
		if table == nil {
			continue
		}
		header := table.Header()
		row, _ := table.Proof(keyspace.RowOf(g.Region, header.Rows))
		endorsements := slices.SortedFunc(slices.Values(g.endorsements), func(a, b record.Vote) int {
			return cmp.Compare(a.Member, b.Member)
		})
		seats = append(seats, trunk.Seat{Grant: g.Grant, Endorsements: endorsements, Header: header, Row: row})
	}
	return seats
}
