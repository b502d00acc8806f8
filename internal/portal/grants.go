package portal

import (
	"cmp"
	"maps"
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
	// inherited says that it was usable before the portal began to poll the present members, and that none has
	// refused it since. It then stays usable, with the endorsements of any who have left: the new council may be down.
	inherited bool
	// cached says that it came from the cache, or that a write of it has finished or failed.
	cached bool
}

// usable reports whether g may be handed to its relay.
func (p *portal) usable(g grant) bool { return g.inherited || p.enough(g.endorsements) }

// stands reports whether the council endorses g, though the portal may have to withhold it.
func (p *portal) stands(g grant) bool {
	return g.inherited || p.enough(slices.Concat(g.endorsements, g.withheld))
}

// enough reports whether a threshold of the present members cast some votes.
func (p *portal) enough(votes []record.Vote) bool {
	cast := 0
	for _, m := range p.members {
		if votedBy(votes, m.ID) {
			cast++
		}
	}
	return cast > 0 && cast >= p.threshold
}

// inherit takes on a grant that came from the cache or from backups, where only usable ones are put.
func (p *portal) inherit(g *grant) {
	g.inherited = p.Network.CertifiedWith(func(record.Key, []byte, record.Signature) bool { return true }, g.Epoch, nil, g.endorsements)
}

// disinherit leaves g to the present members. Those who have left could never take their endorsements back.
func (p *portal) disinherit(g *grant) {
	left := func(v record.Vote) bool {
		return !slices.ContainsFunc(p.members, func(m *member) bool { return m.ID == v.Member })
	}
	g.inherited, g.endorsements = false, slices.DeleteFunc(g.endorsements, left)
}

func (g *grant) backedBy(member uint16) bool {
	return votedBy(g.endorsements, member) || votedBy(g.withheld, member)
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
			r.unendorse(m.ID, said.Epoch)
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
			done[r] = true
			p.regranted(r, said.Epoch)
		}
	}
	for r := range done {
		p.settle(r, m.ID, said.Epoch)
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
		if g.Epoch == e.Grant.Epoch && g.backedBy(by) {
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

// unendorse removes one member's endorsements for an epoch.
func (r *relay) unendorse(member uint16, epoch uint32) {
	removed := func(e record.Vote) bool { return e.Member == member }
	for i := range r.grants {
		if g := &r.grants[i]; g.Epoch == epoch {
			g.endorsements, g.withheld = slices.DeleteFunc(g.endorsements, removed), slices.DeleteFunc(g.withheld, removed)
		}
	}
}

// settle follows a member's answer for an epoch. A grant that it refused, or that needs no leavers now, is left
// to the present members. One that nobody endorses is dropped.
func (p *portal) settle(r *relay, member uint16, epoch uint32) {
	for i := range r.grants {
		if g := &r.grants[i]; g.inherited && g.Epoch == epoch {
			if !g.backedBy(member) || p.enough(g.endorsements) || len(g.endorsements) > record.MaxMembers {
				p.disinherit(g)
			}
		}
	}
	r.grants = slices.DeleteFunc(r.grants, func(g grant) bool { return len(g.endorsements)+len(g.withheld) == 0 })
}

// withholds reports whether r has a grant, up to some epoch, that stands but may not be handed to it.
func (p *portal) withholds(r *relay, last uint32) bool {
	return slices.ContainsFunc(r.grants, func(g grant) bool {
		return g.Epoch <= last && len(g.withheld) > 0 && !p.usable(g) && p.stands(g)
	})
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
