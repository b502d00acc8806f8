package portal

import (
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/grants"
	"example.com/hopscotch/internal/proto/record"
)

// This file finds when a relay's service begins and ends, for package notices.

// noticeLead is the longest that the report of a lost relay waits for its notices. A home whose replicas are down must get a successor too.
const noticeLead = 500 * time.Millisecond

// A tenure is what the portal has seen of one relay's service.
type tenure struct {
	homes   map[record.HomeName]bool // that it serves; nil if it has served since before the portal followed it
	ended   []record.Grant           // those that it held when it was lost
	endedAt time.Time
}

// endTenure gives notice for a relay that is lost, and drops its grants. Only the council can give those back, so it does
// neither unless the council is there to replace the relay. It reports whether the loss may be reported.
func (p *portal) endTenure(r *relay) bool {
	if !p.councilIsThere() {
		return false
	}
	if r.dropped && !p.grants.Holds(r.key) {
		return true
	}
	r.tenure = tenure{homes: map[record.HomeName]bool{}, endedAt: time.Now()}
	if r.enrolledHere() {
		for _, g := range p.grants.Usable(r.key, grants.All) {
			p.notices.Give(g, false)
			r.tenure.ended = append(r.tenure.ended, g.Grant)
		}
	}
	p.grants.Drop(r.key)
	r.dropped = true
	host.Wake(r.grantsChanged)
	time.AfterFunc(noticeLead, func() { host.Wake(p.changed) })
	return true
}

// awaitsNotices reports whether the council should not yet hear that r is lost.
func (p *portal) awaitsNotices(r *relay, now time.Time) bool {
	return now.Sub(r.tenure.endedAt) < noticeLead && p.notices.Soon(r.tenure.ended)
}

// noticePosted hurries a report that may be waiting for that.
func (p *portal) noticePosted(key record.Key) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if r := p.relays[key]; r != nil && time.Since(r.tenure.endedAt) < noticeLead {
		host.Wake(p.changed)
	}
}

// reviewTenure gives notice for each home that r has begun to serve.
func (p *portal) reviewTenure(r *relay) {
	before := r.tenure.homes
	isNew := func(g record.Grant) bool { return g.Epoch <= p.conditions.firm && !before[g.Home] }
	switch {
	case r.agreed == nil || !p.conditions.quorum || !p.conditions.clockSet:
	case !r.seated():
		if before == nil || len(before) > 0 {
			r.tenure.homes = map[record.HomeName]bool{}
		}
	case !r.enrolledHere():
		r.tenure.homes = nil
	case r.confirmed() && len(p.grants.Usable(r.key, isNew)) > 0:
		r.tenure = tenure{homes: map[record.HomeName]bool{}}
		for _, g := range p.grants.Usable(r.key, grants.All) {
			r.tenure.homes[g.Home] = true
			if before != nil && !before[g.Home] {
				p.notices.Give(g, true)
			}
		}
	}
}
