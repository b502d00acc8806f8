package replica

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// A node cannot tell whether its disk is up to date, so after every start it catches up before it answers or
// acknowledges anything: it reads five disks of its shard that have lost nothing, of which its own may be one.
// Five hold each saved write twice, so one liar or unnoticed snapshot among them hides nothing.
// If there are no such five, a region waits for its relay (assurance.go), or until its leases have ended.

// Hold is how long a store that has to count restarted disks waits before it answers. They may all be snapshots from
// before a write. Meanwhile each relay sends its newest record again, and the council is asked for its copies.
// It counts from when a majority of the shard are in touch, as P1's 30 s do: before that the network may have been down.
const Hold = message.StoreEvery + 2*time.Second

// catchUp is the progress of one store's catching up.
type catchUp struct {
	met       int                    // how many peers it has been in touch with
	holdFrom  time.Duration          // when they made a majority with it, or else when it was opened
	enough    bool                   // it has read a disk that has each saved write
	ample     bool                   // and two such disks, in case one is old or lies
	witnessed bool                   // and all of peers that had caught up, so it need not Hold
	mark      Mark                   // covers all that was fetched, which must be written first
	assured   map[record.Region]bool // at most one for each entry
	claims    map[Slot]record.Grant  // of public relays that have given their word; at most one for each entry
	asked     map[Slot]question      // at most maxSlots
	awaitAll  time.Duration          // until when every region that is not assured is awaited, since asked had no room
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
	if s.sweptEarly(r.network.Params(), now) {
		return false
	}
	return r.missedNothing(s, now) || r.caughtUp(s, now)
}

// caughtUp reports whether the store has read enough disks, and waited for any Hold. It does not use now.Time.
func (r *Replica) caughtUp(s *store, now Now) bool {
	return s.catchUp.enough && r.Tried(s.catchUp.mark) && (s.catchUp.witnessed || r.held(s, now))
}

// held reports whether the store's Hold is over. The founders of a network have none.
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
		if err := r.copyIn(raw, elsewhere, now); err != nil {
			return err
		}
	}
	return nil
}

// sure is ready even if one peer withheld what it had.
func (r *Replica) sure(s *store, now Now) bool {
	return (r.missedNothing(s, now) || s.catchUp.ample) && r.ready(s, now)
}

// knows is ready for one region, with no exception.
func (r *Replica) knows(s *store, region record.Region, now Now) bool {
	switch {
	case s.sweptEarly(r.network.Params(), now):
		return false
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

// weigh ends the catching up, if the peers that have been heard are enough.
func (r *Replica) weigh(s *store) {
	heard, caughtUp, intact := 0, 0, 0
	if r.intact.covers(s) {
		intact++
	}
	for _, p := range s.peers {
		if p.heard {
			heard++
		}
		if p.caughtUp {
			caughtUp++
		}
		if p.intact {
			intact++
		}
	}
	// A saved write is missing from at most a minority of the shard.
	c, minority := &s.catchUp, len(s.shard.Replicas())-s.shard.Majority()
	c.ample, c.witnessed = intact >= s.shard.Majority(), caughtUp >= min(s.shard.Majority(), len(s.peers))
	// With four disks lost and nobody left to hear, it may show what it has. Only "none" would be a guess.
	if !c.enough && (c.ample || heard == len(s.peers) && intact > minority) {
		c.enough, c.mark = true, r.disk.latest
	}
}
