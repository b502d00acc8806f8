package portal

import (
	"context"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/members"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// This file acts on what the members say. The other direction is in reconcile.go.

func (p *portal) followCouncil(ctx context.Context) {
	asked := func(member uint16, own []control.Asked, sought []record.Key) {
		p.noteAsked(member, own)
		p.noteSought(member, sought)
	}
	f := members.Follower{
		Client: p.members, View: &p.council, Mirror: p.mirror, Dir: p.dataDir(), Blocks: p.blocks, Disk: &p.disk, Log: p.Log,
		Switch: p.switchRoster, Asked: asked, Heard: p.learnGuests, Learn: p.learn,
	}
	f.Run(ctx)
}

func (p *portal) switchRoster(term context.Context, roster *record.Roster) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.council.Switch(p.Network, roster)
	p.grants.Switch(roster)
	p.rosterLife = term
}

// learn applies one member's answer to a poll, and returns how many relays it looked at.
func (p *portal) learn(member uint16, changes *control.Changes, saved bool) (work int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.council.Take(member, changes)
	for _, said := range changes.Relays {
		p.learnRelay(&said, !changes.All)
	}
	work = len(changes.Relays)
	if changes.All {
		for _, r := range p.relays {
			p.agree(r)
		}
		work += len(p.relays)
	}
	for _, grants := range changes.Grants {
		work += p.learnGrants(member, &grants, saved)
	}
	return work
}

func (p *portal) learnGuests(keys []record.Key) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, key := range keys {
		if r := p.relays[key]; r != nil {
			p.agree(r)
		}
	}
}

// learnRelay acts on what one member has just said of a relay. So that no member can invent
// relays, an unknown one is taken on only with a contact backup that this portal made, or if a threshold agree.
// A refusal comes as a change. A full list, as after a restart, may be older than every report.
func (p *portal) learnRelay(said *control.RelayStatus, isChange bool) {
	r := p.relays[said.Relay]
	if said.Here && said.Live() && (r == nil || r.contact == nil) {
		if contact, ok := p.backups.Open(said.Relay, said.ContactBackup); ok {
			r = p.entry(said.Relay)
			r.contact = &contact
		} else if agreed := p.council.AgreedOn(said.Relay); agreed != nil && agreed.Here {
			r = p.entry(said.Relay)
		}
	}
	if r != nil {
		r.refused = !said.Live() && (isChange || r.refused) && r.rereport > minRereport // reported more than once, and still not enrolled
		p.agree(r)
		host.Wake(r.statusChanged)
	}
}

// agree updates r.agreed. While the members disagree, it keeps its last value.
func (p *portal) agree(r *relay) {
	if agreed := p.council.AgreedOn(r.key); agreed != nil && (r.agreed == nil || *agreed != *r.agreed) {
		r.agreed, r.agreedAt = agreed, time.Now()
		r.dropped = r.dropped && !(r.enrolledHere() && r.confirmed())
		p.noteListing(r)
		host.Wake(r.statusChanged)
		host.Wake(p.changed)
	}
}

// pingCouncil reports whether the council is there: a threshold of members answer the portal's polls, which they do
// only while they can decide, and a threshold answer now.
func (p *portal) pingCouncil(ctx context.Context) bool {
	if !p.members.Ping(ctx) {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.council.HasQuorum(time.Now()) {
		return false
	}
	p.councilAnswered = time.Now()
	return true
}

// councilIsThere reports whether pingCouncil has just said so. If not it asks, and has the relays reviewed after a yes.
// The caller holds p.mu.
func (p *portal) councilIsThere() bool {
	if time.Since(p.councilAnswered) < answerLife {
		return true
	}
	if p.conditions.quorum && p.pinging.CompareAndSwap(false, true) {
		p.spawn(func(ctx context.Context) {
			defer p.pinging.Store(false)
			if p.pingCouncil(ctx) {
				host.Wake(p.changed)
			}
		})
	}
	return false
}
