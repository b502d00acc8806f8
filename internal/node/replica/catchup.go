package replica

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// A node cannot tell whether its disk is up to date, so after every start it catches up before it
// answers or acknowledges anything. It does so for a whole shard by fetching from the other
// replicas, or for one region when that region's relay and the council give their word.

// Hold is how long a store that has only restarted disks to go by waits before it answers. They may all be snapshots from
// before a write. Meanwhile each relay sends its newest record again, and the council is asked for its copies.
// It counts from when a majority of the shard are in touch, as P1's 30 s do: before that the network may have been down.
const Hold = message.StoreEvery + 2*time.Second

// catchUp is the progress of one store's catching up.
type catchUp struct {
	met       int                    // how many peers it has been in touch with
	holdFrom  time.Duration          // when they made a majority with it, or else when it was opened
	enough    bool                   // it has synced with enough of the others
	witnessed bool                   // enough of them had caught up themselves, so it need not Hold
	ample     bool                   // and with one more, in case a witness lied
	mark      Mark                   // covers all that was fetched, which must be written first
	assured   map[record.Region]bool // at most one for each entry
	asked     map[Slot]question      // at most maxSlots
	awaitAll  time.Duration          // until when every region that is not assured is awaited, since asked had no room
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

// missedNothing reports whether nothing that was acknowledged before the store was opened can matter now.
func (r *Replica) missedNothing(s *store, now Now) bool {
	p := r.network.Params()
	age, sitOut := now.Up-s.opened, p.Lease+2*p.Slack()
	switch {
	case s.first, len(s.peers) == 0 && r.intact.covers(s) && r.held(s, now):
		return true
	case now.Time.Add(-age).Before(p.OpensAt(s.epoch()).Add(-p.Slack())):
		return true // Nothing could be acknowledged before the store was opened.
	}
	return age > sitOut && now.Time.After(p.Start(s.epoch()).Add(sitOut)) // It has all expired.
}

// ready reports whether the store holds every saved, unexpired registration that this node may ever
// have acknowledged for it, whatever became of the disk, save private ones for which it has no room.
func (r *Replica) ready(s *store, now Now) bool {
	return r.missedNothing(s, now) || s.catchUp.enough && r.Tried(s.catchUp.mark) && (s.catchUp.witnessed || r.held(s, now))
}

// held reports whether the store's Hold is over. The founders of a network have none.
// It is asked only of a store that has heard all its peers.
func (r *Replica) held(s *store, now Now) bool { return r.unused || now.Up-s.catchUp.holdFrom >= Hold }

// holdLeft returns the seconds that are left of the store's Hold, if it is waiting for that.
func (r *Replica) holdLeft(s *store, now Now) uint8 {
	if r.ready(s, now) || s.catchUp.witnessed || r.held(s, now) {
		return 0
	}
	return uint8((s.catchUp.holdFrom + Hold - now.Up + time.Second - 1) / time.Second)
}

// meet notes that a peer has asked or answered.
func (s *store) meet(p *peer, now Now) {
	if p.met {
		return
	}
	p.met = true
	if s.catchUp.met++; s.catchUp.met+1 == s.shard.Majority() {
		s.catchUp.holdFrom = now.Up
	}
}

// Behind returns the shards that its peers have had a second to bring up to date, and have not. Pass the council's copies of them to TakeCopies.
func (r *Replica) Behind(now Now) (shards []*keyspace.Shard) {
	for _, s := range r.stores {
		if s.active(r.network.Params(), now) && now.Up-s.opened >= askAgain && !r.ready(s, now) {
			shards = append(shards, s.shard)
		}
	}
	return shards
}

// TakeCopies keeps those of some registrations that are the newest. It stops at one that it cannot take.
func (r *Replica) TakeCopies(records [][]byte, now Now) error {
	for _, raw := range records {
		if err := r.copyIn(raw, now); err != nil {
			return err
		}
	}
	return nil
}

// sure is ready even if one peer withheld what it had.
func (r *Replica) sure(s *store, now Now) bool {
	return r.missedNothing(s, now) || s.catchUp.ample && r.ready(s, now)
}

// knows is ready for one region, with no exception.
func (r *Replica) knows(s *store, region record.Region, now Now) bool {
	switch {
	case s.catchUp.assured[region], r.missedNothing(s, now):
		return true
	case s.private < maxPrivate:
		return r.ready(s, now)
	}
	// It may have had no room for this region's private registration, and so may any peer that it heard.
	held := s.region(region)
	heardAll := !slices.ContainsFunc(s.peers, func(p *peer) bool { return !p.heard })
	return r.ready(s, now) && len(held) > 0 && (heardAll || !held[0].Grant().Private())
}

// heard records a completed exchange with a peer, which may end the catching up.
func (r *Replica) heard(s *store, from *peer, peerReady, peerSure, peerIntact bool) {
	from.heard, from.caughtUp, from.sure = true, from.caughtUp || peerReady, from.sure || peerSure
	from.intact = from.intact || peerSure || peerIntact
	heard, caughtUp, sure, lost := 0, 0, 0, 0
	if !r.intact.covers(s) {
		lost++
	}
	for _, p := range s.peers {
		if !p.intact {
			lost++
		}
		if p.heard {
			heard++
		}
		if p.caughtUp {
			caughtUp++
		}
		if p.sure {
			sure++
		}
	}
	// A saved registration is missing from at most a minority of the shard, so one peer more than
	// a minority must have it. Peers that are catching up may have lost it too, and are no
	// witnesses. But once every peer has been heard, it is enough that no majority have lost their disks.
	size := len(s.peers) + 1
	majority := keyspace.Majority(size)
	needed := size - majority + 1
	all := heard == len(s.peers)
	if !s.catchUp.enough && (caughtUp >= needed || all && lost < majority) {
		s.catchUp.enough, s.catchUp.mark = true, r.disk.latest
	}
	s.catchUp.witnessed = caughtUp >= needed
	s.catchUp.ample = sure > needed || all && (lost == 0 || lost+1 < majority)
}

// takeAssurance ends the catching up for e's region, if its relay has given its word for it since the
// store was opened. Only the relay writes its seat, so the disk can have held nothing newer. But
// a relay keeps its grant when it is replaced, so it takes the council to say that the other seats are empty.
func (r *Replica) takeAssurance(s *store, e *record.Entry, v *message.Assurance, now Now) {
	g := e.Grant()
	if v == nil || !slices.Contains(v.Runs, s.run) || s.catchUp.assured[g.Region] {
		return
	}
	contradicts := func(held *record.Entry) bool {
		return held.Digest() != e.Digest() && (held.Grant().Seat == g.Seat || !held.Withdrawn() && now.Time.Before(held.Expires()))
	}
	if slices.ContainsFunc(s.region(g.Region), contradicts) || !g.Relay.Verify(v.Statement(r.network.ID(), e.Digest()), v.Signature) {
		return
	}
	if claim := (message.Claim{Grant: g, Runs: v.Runs}); g.Private() || claim.ConfirmedBy(r.network, v.Council) {
		s.catchUp.assured[g.Region] = true
	}
}
