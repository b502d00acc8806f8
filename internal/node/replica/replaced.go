package replica

import (
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// A relay whose portal lacks the council may have been replaced. So before it shows
// anyone a signed record, it asks the replicas whether a successor has registered, or they have had notice of its end.

// advise tells a relay whether it has been replaced. Anyone can ask, so it shows no record. S may be nil.
func (r *Replica) advise(s *store, claim *record.Registration, confirmed time.Time, now Now) message.Reply {
	if s == nil {
		return message.Later(retryHint, "the region is not in this node's shards")
	}
	if s.replacedBy(claim, now) != nil || s.dismissed(r.network.Params(), claim, confirmed) {
		return replaced
	}
	if !r.knows(s, claim.Grant.Region, now) {
		s.catchUp.putOff(claim, r.ready(s, now), now)
		return catchingUp(&s.run)
	}
	return message.Answer(new(message.Stored))
}

// prolongs reports whether reg would give its relay a longer lease than it has.
func (s *store) prolongs(reg *record.Registration) bool {
	own, held := s.entries[slotOf(reg.Grant)]
	return reg.Sealed != nil && (!held || own.Withdrawn() || reg.Expires.After(own.Expires()))
}

// replacedBy returns the relay that has taken over reg's region, if reg would give its own a new lease: that one's lease
// is live and ends after this one's last. Terms only break a tie, since an earlier relay can be put back in service.
func (s *store) replacedBy(reg *record.Registration, now Now) *record.Entry {
	if !s.prolongs(reg) {
		return nil
	}
	own, held := s.entries[slotOf(reg.Grant)]
	held = held && !own.Withdrawn()
	for _, other := range s.region(reg.Grant.Region) {
		tookOver := other.Grant().Term > reg.Grant.Term
		if held && !other.Expires().Equal(own.Expires()) {
			tookOver = other.Expires().After(own.Expires())
		}
		if tookOver && other.Grant().Seat != reg.Grant.Seat && !other.Withdrawn() && now.Time.Before(other.Expires()) {
			return other
		}
	}
	return nil
}

// A question is a relay's request for advice that the store could not yet give. Until it has that, the relay shows its record to nobody.
type question struct {
	expires time.Time     // of that record
	until   time.Duration // by when the relay will have asked again, and written
}

// askAgainWithin allows for the 2 s between a relay's tries, and for its two rounds.
const askAgainWithin = 5 * time.Second

// putOff notes a question. It has no signature, so all that it can bring about is a short refusal.
func (c *catchUp) putOff(claim *record.Registration, ready bool, now Now) {
	slot := slotOf(claim.Grant)
	q, known := c.asked[slot]
	if !known && len(c.asked) >= maxSlots {
		if !ready { // or questions about the regions that it does not know would keep the others closed
			c.awaitAll = now.Up + askAgainWithin
		}
		return
	}
	if claim.Expires.After(q.expires) {
		q.expires = claim.Expires
	}
	q.until = now.Up + askAgainWithin
	c.asked[slot] = q
}

// awaits reports whether a relay that was put off may be about to write a newer record than the store has for a region.
func (s *store) awaits(region record.Region, now Now) bool {
	for seat := range uint8(record.Seats) {
		if q, ok := s.catchUp.asked[Slot{region, seat}]; ok && now.Up < q.until {
			if held, ok := s.entries[Slot{region, seat}]; !ok || held.Expires().Before(q.expires) {
				return true
			}
		}
	}
	return s.catchUp.awaitAll != 0 && now.Up < s.catchUp.awaitAll && !s.catchUp.assured[region]
}
