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
	endorsements []record.Endorsement
}

func (g *grant) Code(c *wire.Codec) {
	g.Grant.Code(c)
	wire.List(c, &g.endorsements, record.MaxMembers)
}

// epochs returns the present epoch, and the last whose grants are firm. Later
// ones are provisional: the council may still give their seats to a successor.
// It stops doing so a little earlier, which allows for the two clocks.
func (p *portal) epochs() (present, firm uint32) {
	params, now := p.Network.Params(), p.clock.Now()
	return params.EpochAt(now), params.EpochAt(now.Add(params.Lease))
}

// endorse replaces one member's endorsements, for the epochs that it was asked about.
func (p *portal) endorse(r *relay, member uint16, q *message.AskGrants, said []message.Endorsed, provisional bool) {
	if len(r.grants) == 0 && len(said) == 0 {
		return
	}
	r.unendorse(func(epoch uint32, by uint16) bool { return by == member && q.First <= epoch && epoch <= q.Last })
	_, firm := p.epochs()
	for _, e := range said[:min(len(said), maxGrants)] {
		g := e.Grant
		if g.Relay != r.key || e.Endorsement.Member != member || g.Epoch < q.First || g.Epoch > q.Last || g.Epoch > firm && !provisional {
			continue
		}
		i := slices.IndexFunc(r.grants, func(held grant) bool { return held.Grant == g })
		if i < 0 {
			i, r.grants = len(r.grants), append(r.grants, grant{Grant: g})
		}
		if held := &r.grants[i]; !slices.ContainsFunc(held.endorsements, func(e record.Endorsement) bool { return e.Member == member }) {
			held.endorsements = append(held.endorsements, e.Endorsement)
		}
	}
	p.unsaved[r.key] = true
}

// unendorse removes some endorsements, and the grants that are left with none.
func (r *relay) unendorse(remove func(epoch uint32, member uint16) bool) {
	for i := range r.grants {
		g := &r.grants[i]
		g.endorsements = slices.DeleteFunc(g.endorsements, func(e record.Endorsement) bool { return remove(g.Epoch, e.Member) })
	}
	r.grants = slices.DeleteFunc(r.grants, func(g grant) bool { return len(g.endorsements) == 0 })
}

// dropProvisional must be followed by a save before r is reported gone.
// Otherwise it could return to a seat that its successor has been given.
func (p *portal) dropProvisional(r *relay) {
	_, firm := p.epochs()
	held := len(r.grants)
	r.unendorse(func(epoch uint32, _ uint16) bool { return epoch > firm })
	r.dropped = time.Now()
	if len(r.grants) < held {
		p.unsaved[r.key] = true
	}
}

// seats returns the grants that r may use now, and whether every member has
// endorsed them.
func (p *portal) seats(r *relay) (seats []trunk.Seat, unanimous bool) {
	roster := p.Network.Roster()
	// The disk may be old and the clock wrong, so the council gets a chance to correct them.
	if (len(r.views) < int(roster.Threshold) || !p.clock.IsSet()) && time.Since(p.started) < settling {
		return nil, true
	}
	present, firm := p.epochs()
	unanimous = true
	for _, g := range r.grants {
		if g.Epoch < present || g.Epoch > firm || len(g.endorsements) < int(roster.Threshold) || len(seats) == trunk.MaxSeats {
			continue
		}
		table := p.atlas.Table(g.Epoch)
		if table == nil {
			continue
		}
		header := table.Header()
		row, _ := table.Proof(keyspace.RowOf(g.Region, header.Rows))
		endorsements := slices.SortedFunc(slices.Values(g.endorsements), func(a, b record.Endorsement) int {
			return cmp.Compare(a.Member, b.Member)
		})
		seats = append(seats, trunk.Seat{Grant: g.Grant, Endorsements: endorsements, Header: header, Row: row})
		unanimous = unanimous && len(endorsements) >= len(roster.Members)
	}
	return seats, unanimous
}
