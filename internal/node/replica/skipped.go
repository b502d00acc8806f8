package replica

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// An epoch that seems past may only have been jumped over, and comes back if a restore sets the time back.
// Had every replica dropped it, none could vouch for another. So its stores are set aside instead.

// aside is what a store knows of having been set aside. Relays went on in another epoch meanwhile, and may have
// left or renewed there. So when its epoch comes back, it answers at first only with what they have written since.
type aside struct {
	since, last time.Duration // as Now.Up: when it was set aside or read from disk, and when its epoch last seemed past
	leased      time.Time     // the end of the last lease that it held then
}

// savedAside is an item of a snapshot.
type savedAside struct {
	store  storeID
	leased time.Time
}

func (a *savedAside) Code(c *wire.Codec) {
	c.U32(&a.store.epoch)
	c.U32(&a.store.shard)
	c.Time(&a.leased)
}

// Retire takes all the epochs that seem past, and returns those that it has dropped. It sets aside the latest in
// which no lease ran to the end: as many as a node knows at once, and for as long as the furthest could take to come.
func (r *Replica) Retire(past []uint32, now Now) (dropped []uint32) {
	p := r.network.Params()
	room, longest := p.Ahead+2, time.Duration(p.Ahead+2)*p.Epoch
	for _, epoch := range slices.Backward(slices.Sorted(slices.Values(past))) {
		stores := slices.DeleteFunc(slices.Clone(r.stores), func(s *store) bool { return s.epoch() != epoch })
		over := func(s *store) bool {
			return !s.leased(p).Before(p.End(epoch)) || s.aside != nil && now.Up-s.aside.since > longest
		}
		if room == 0 || len(stores) == 0 || slices.ContainsFunc(stores, over) {
			r.DropEpoch(epoch)
			dropped = append(dropped, epoch)
			continue
		}
		room--
		for _, s := range stores {
			if leased := s.leased(p); s.aside == nil || leased.After(s.aside.leased) {
				s.aside = &aside{since: now.Up, last: now.Up, leased: leased}
				r.disk.nextMark()
			}
		}
	}
	return dropped
}

// leased returns when the store's last lease ends, or else when its epoch starts.
func (s *store) leased(p record.Params) time.Time {
	last := p.Start(s.epoch())
	for _, e := range s.entries {
		if !e.Withdrawn() && e.Expires().After(last) {
			last = e.Expires()
		}
	}
	return last
}

// setAsideIfCutShort marks a store whose epoch has ended though no lease ran to the end. Retire comes
// an epoch later, which is too late if the time has jumped by only one.
func (s *store) setAsideIfCutShort(p record.Params, now Now) bool {
	if s.aside != nil || now.Time.Before(p.End(s.epoch()).Add(p.Slack())) {
		return false
	}
	leased := s.leased(p)
	if leased.Before(p.End(s.epoch())) {
		s.aside = &aside{since: now.Up, last: now.Up, leased: leased}
	}
	return s.aside != nil
}

// watchAside ends a store's being aside, once its epoch has been back for as long as any lease lasts.
func (s *store) watchAside(p record.Params, now Now) (ended bool) {
	switch {
	case s.aside == nil:
	case !now.Time.Before(p.End(s.epoch())):
		s.aside.last = now.Up
	case now.Up-s.aside.last > p.Lease+2*p.Slack():
		s.aside = nil
		return true
	}
	return false
}

// behindTheJump reports whether the store was set aside, and a region's relays have not all written since.
func (s *store) behindTheJump(region record.Region, now Now) bool {
	if s.aside == nil {
		return false
	}
	live := slices.DeleteFunc(s.region(region), func(e *record.Entry) bool { return e.Withdrawn() || !now.Time.Before(e.Expires()) })
	return len(live) == 0 || slices.ContainsFunc(live, func(e *record.Entry) bool { return !e.Expires().After(s.aside.leased) })
}
