package portal

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/uplink"
)

// A grant gives a relay one seat for one epoch. It is kept with the signature of each member
// that currently endorses it. The relay checks those, so the portal does not.
type grant struct {
	record.Grant
	endorsements []record.Vote
	// withheld are endorsements whose checkpoint could not be saved. They go to no relay and no disk,
	// but show that a grant stands, if the relay has it from another portal.
	withheld []record.Vote
}

// usable reports whether g may be handed to its relay.
func (p *portal) usable(g grant) bool { return p.enough(g.Epoch, g.endorsements) }

// stands reports whether the council endorses g, though the portal may have to withhold it.
func (p *portal) stands(g grant) bool {
	return p.enough(g.Epoch, slices.Concat(g.endorsements, g.withheld))
}

// enough reports whether some endorsements make a grant. While the council answers, that takes a threshold
// of it. Otherwise those of an earlier council will do, as they do for replicas: it may be the last that was heard.
func (p *portal) enough(epoch uint32, votes []record.Vote) bool {
	if roster := p.Network.Roster(); p.conditions.quorum && p.conditions.roster == roster.Version && !p.newCouncil {
		return len(votes) >= int(roster.Threshold)
	}
	return p.Network.CertifiedWith(func(record.Key, []byte, record.Signature) bool { return true }, epoch, nil, votes)
}

func votedBy(votes []record.Vote, member uint16) bool {
	return slices.ContainsFunc(votes, func(v record.Vote) bool { return v.Member == member })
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

// learnGrants replaces one member's endorsements for an epoch, and returns how many
// relays it looked at. Unless the member's checkpoint is saved, those that are new are withheld.
func (p *portal) learnGrants(m *member, said *control.Grants, saved bool) (work int) {
	had := map[record.Grant]bool{}
	for _, e := range said.Endorsed {
		if r := p.relays[e.Grant.Relay]; r != nil && !saved {
			had[e.Grant] = slices.ContainsFunc(r.grants, func(g grant) bool { return g.Grant == e.Grant && votedBy(g.endorsements, m.ID) })
		}
	}
	if said.All {
		said.Relays = slices.Collect(maps.Keys(p.relays))
	}
	done := map[*relay]bool{} // or a member could hold the lock for seconds, by naming one again and again
	for _, key := range said.Relays {
		if r := p.relays[key]; r != nil && len(r.grants) > 0 && !done[r] {
			done[r] = true
			r.unendorse(func(g *grant, by uint16) bool { return by == m.ID && g.Epoch == said.Epoch })
			p.regranted(r, said.Epoch)
		}
	}
	for _, e := range said.Endorsed {
		// A relay with no contact is skipped: it is given its grants again when it attaches.
		r := p.relays[e.Grant.Relay]
		misplaced := e.Endorsement.Member != m.ID || e.Grant.Epoch != said.Epoch
		if r == nil || r.contact == nil || misplaced {
			continue
		}
		// The council may be about to replace a relay that was found gone, so a member
		// that does not know of its return must not bring the grants back.
		if !r.dropped || m.relays[r.key].Attachment == r.attachment {
			r.endorse(e, !saved && !had[e.Grant])
			p.regranted(r, said.Epoch)
		}
	}
	return len(said.Relays) + len(said.Endorsed)
}

// regranted notes that r's grants for an epoch have changed.
func (p *portal) regranted(r *relay, epoch uint32) {
	p.unsaved[r.key] = true
	host.Wake(r.grantsChanged)
	if epoch <= p.conditions.firm {
		host.Wake(r.statusChanged)
	}
}

// endorse adds an endorsement, unless its member has given r too many for the epoch.
func (r *relay) endorse(e control.Endorsed, withhold bool) {
	given, by := 0, e.Endorsement.Member
	for _, g := range r.grants {
		if g.Epoch == e.Grant.Epoch && (votedBy(g.endorsements, by) || votedBy(g.withheld, by)) {
			if given++; g.Grant == e.Grant || given == maxGrants { // a repeat, or one too many
				return
			}
		}
	}
	i := slices.IndexFunc(r.grants, func(g grant) bool { return g.Grant == e.Grant })
	if i < 0 {
		i, r.grants = len(r.grants), append(r.grants, grant{Grant: e.Grant})
	}
	if g := &r.grants[i]; withhold {
		g.withheld = append(g.withheld, e.Endorsement)
	} else {
		g.endorsements = append(g.endorsements, e.Endorsement)
	}
}

// unendorse removes some endorsements, and the grants that are left with none.
func (r *relay) unendorse(remove func(g *grant, member uint16) bool) {
	for i := range r.grants {
		g := &r.grants[i]
		removed := func(e record.Vote) bool { return remove(g, e.Member) }
		g.endorsements, g.withheld = slices.DeleteFunc(g.endorsements, removed), slices.DeleteFunc(g.withheld, removed)
	}
	r.grants = slices.DeleteFunc(r.grants, func(g grant) bool { return len(g.endorsements)+len(g.withheld) == 0 })
}

// withholds reports whether r has a grant, up to some epoch, that stands but may not be handed to it.
func (p *portal) withholds(r *relay, last uint32) bool {
	return slices.ContainsFunc(r.grants, func(g grant) bool {
		return g.Epoch <= last && len(g.withheld) > 0 && !p.usable(g) && p.stands(g)
	})
}

// lose notes that r has gone or withdrawn, drops its grants, and has it reported.
func (p *portal) lose(r *relay, how health) {
	r.health, r.judged, r.doubt = how, time.Now(), nil
	r.grants, r.dropped, r.attachment = nil, true, rand.Uint64()
	p.unsaved[r.key] = true
	host.Wake(r.grantsChanged)
	p.reportSoon(r)
}

// alone reports whether the portal must judge r's grants without the council.
func (p *portal) alone(r *relay) bool {
	councilDown := !p.conditions.quorum && p.conditions.started
	wait := confirmWait
	if r.enrolledHere() && r.agreed.State == message.Serving && !r.dropped { // It has only attached again, and a short lease must not lapse meanwhile.
		wait = min(wait, p.Network.Params().Lease/8)
	}
	answerOverdue := !r.confirmed() && time.Since(r.attached) > wait
	return councilDown || answerOverdue
}

// mayRegister reports whether the portal will carry a registration under g.
func (p *portal) mayRegister(r *relay, g record.Grant) bool {
	granted := slices.ContainsFunc(r.grants, func(held grant) bool { return held.Grant == g && p.stands(held) })
	if r.confirmed() {
		return granted
	}
	// A relay that has failed over during an outage has grants which this portal never saw.
	// So any grant passes, unless this portal has itself found the relay gone.
	return p.alone(r) && (granted || !r.dropped)
}

// seats returns the grants that r may use now.
func (p *portal) seats(r *relay) (seats []uplink.Seat) {
	awaitsCouncil := !r.confirmed() && !p.alone(r)
	awaitsTime := !p.clock.IsSet() && !p.conditions.settled
	if awaitsCouncil || awaitsTime {
		return nil
	}
	present, firm := p.epochs()
	for _, g := range r.grants {
		usable := g.Epoch >= present && g.Epoch <= firm && p.usable(g)
		table := p.mirror.Table(g.Epoch)
		if !usable || table == nil || len(seats) == uplink.MaxSeats {
			continue
		}
		header := table.Header()
		shard, _ := table.Proof(keyspace.ShardOf(g.Region, header.Shards))
		endorsements := slices.SortedFunc(slices.Values(g.endorsements), func(a, b record.Vote) int {
			return cmp.Compare(a.Member, b.Member)
		})
		seats = append(seats, uplink.Seat{Grant: g.Grant, Endorsements: endorsements, Header: header, Shard: shard})
	}
	return seats
}
