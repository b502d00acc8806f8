// Package replica is the logic of a node: which registrations it holds, when
// it may acknowledge and answer, and how it repairs and catches up with the
// other replicas of its shards. It has no network, disk or clock, so that the
// same code runs in a node and in the seeded simulation.
//
// It trusts the council's and the relays' signatures, and not its own disk,
// which may be old or empty. A peer can withhold records but not invent them.
package replica

import (
	"errors"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// Now is the time, told in two ways.
type Now struct {
	Time time.Time     // the network's, which may be corrected
	Up   time.Duration // since the node started, which never goes back
}

// A Verifier checks an encoded registration, as record.VerifyRegistration does.
type Verifier func(*record.Network, []byte) (*record.Entry, error)

// A Replica is one node's share of the keyspace. It is not safe for concurrent use.
type Replica struct {
	network *record.Network
	self    record.Key
	verify  Verifier
	shelves []*shelf
	disk    ledger
}

// New returns a Replica that serves no shard yet.
func New(network *record.Network, self record.Key, verify Verifier) *Replica {
	return &Replica{network: network, self: self, verify: verify}
}

// AddShard starts serving a shard. It ignores one that does not list this node.
func (r *Replica) AddShard(shard *keyspace.Shard, now Now) {
	self := slices.IndexFunc(shard.Replicas(), func(p record.Peer) bool { return p.Key == r.self })
	if self < 0 || r.shelf(shard.Epoch().Number(), shard.Index()) != nil {
		return
	}
	r.shelves = append(r.shelves, newShelf(shard, self, now))
	r.disk.note(shardItem(shard))
}

// DropEpoch forgets an epoch's shards and registrations.
func (r *Replica) DropEpoch(epoch uint32) {
	r.shelves = slices.DeleteFunc(r.shelves, func(s *shelf) bool { return s.epoch() == epoch })
}

// Shards returns the shards served, in all epochs.
func (r *Replica) Shards() (shards []*keyspace.Shard) {
	for _, s := range r.shelves {
		shards = append(shards, s.shard)
	}
	return shards
}

func (r *Replica) find(match func(*shelf) bool) *shelf {
	if i := slices.IndexFunc(r.shelves, match); i >= 0 {
		return r.shelves[i]
	}
	return nil
}

func (r *Replica) shelf(epoch, index uint32) *shelf {
	return r.find(func(s *shelf) bool { return s.epoch() == epoch && s.shard.Index() == index })
}

func (r *Replica) shelfFor(epoch uint32, region record.Region) *shelf {
	return r.find(func(s *shelf) bool { return s.epoch() == epoch && s.shard.Covers(region) })
}

const retryHint = time.Second

var (
	wrongEpoch = message.Decline(message.WrongEpoch, "not an epoch that this node serves now")
	catchingUp = message.Later(retryHint, "the node is catching up")

	errFull = errors.New("the node holds as many registrations as it can")
)

// absent declines a request about a region that is on no shelf.
func (r *Replica) absent(epoch uint32) message.Reply {
	if r.find(func(s *shelf) bool { return s.epoch() == epoch }) == nil {
		return message.Later(retryHint, "the node has no shard for that epoch")
	}
	return message.Decline(message.Refused, "the region is not in this node's shards")
}

// Lookup answers a lookup.
func (r *Replica) Lookup(q *message.Lookup, now Now) message.Reply {
	p, region := r.network.Params(), q.RegionSecret.Region()
	s := r.shelfFor(q.Epoch, region)
	switch {
	case !p.Current(q.Epoch, now.Time):
		return wrongEpoch
	case s == nil:
		return r.absent(q.Epoch)
	case !r.ready(s, now):
		return catchingUp
	}
	var found message.Found
	for seat := range uint8(record.Seats) {
		if e, ok := s.entries[Slot{region, seat}]; ok && now.Time.Before(e.Expires().Add(p.Slack())) {
			found.Records = append(found.Records, e.Bytes())
		}
	}
	reply := message.Answer(&found)
	reply.Common = len(reply.Body) // the other replicas are likely to send the same
	return reply
}

// Store takes a registration. The reply must be held back until Saved(mark).
func (r *Replica) Store(q *message.Store, now Now) (reply message.Reply, mark Mark) {
	claim, err := record.ParseRegistration(q.Registration)
	if err != nil {
		return message.Decline(message.Refused, err.Error()), 0
	}
	p, grant := r.network.Params(), claim.Grant
	if now.Time.Before(p.Handover(grant.Epoch)) || !now.Time.Before(p.End(grant.Epoch)) {
		return wrongEpoch, 0
	}
	s := r.shelfFor(grant.Epoch, grant.Region)
	if s == nil {
		return r.absent(grant.Epoch), 0
	}
	e, err := r.admit(s, claim, q.Registration, now)
	switch {
	case err == errFull, errors.Is(err, record.ErrEarly):
		return message.Later(retryHint, err.Error()), 0
	case err != nil:
		return message.Decline(message.Refused, err.Error()), 0
	case !r.ready(s, now):
		// The registration is kept, but cannot be compared with what was lost.
		return catchingUp, 0
	}
	var stored message.Stored
	held := s.entries[slotOf(grant)]
	if held.Digest() != e.Digest() {
		stored.Newer = held.Bytes()
	}
	return message.Answer(&stored), held.mark
}

// admit checks a registration from its relay, and keeps it if it is the newest.
func (r *Replica) admit(s *shelf, claim *record.Registration, raw []byte, now Now) (e *record.Entry, err error) {
	if held, ok := s.entries[slotOf(claim.Grant)]; ok && held.Digest() == record.Digest(raw) {
		e = held.Entry
	} else if e, err = r.verify(r.network, raw); err != nil {
		return nil, err
	}
	if err := e.Admissible(r.network.Params(), now.Time); err != nil {
		return nil, err
	}
	return e, r.put(s, e, now)
}

// copyIn keeps a registration from a peer or the disk if it is the newest. An
// expired one is kept too, unserved, so that what it replaced stays replaced.
func (r *Replica) copyIn(raw []byte, now Now) error {
	claim, err := record.ParseRegistration(raw)
	if err != nil {
		return err
	}
	s := r.shelfFor(claim.Grant.Epoch, claim.Grant.Region)
	if s == nil {
		return errors.New("the registration belongs to another shard")
	}
	if !s.lacks(Summary{slotOf(claim.Grant), claim.Grant.Term, claim.Sequence, record.Digest(raw)}) {
		return nil
	}
	e, err := r.verify(r.network, raw)
	if err != nil {
		return err
	}
	return r.put(s, e, now)
}

func (r *Replica) put(s *shelf, e *record.Entry, now Now) error {
	slot := slotOf(e.Grant())
	old, ok := s.entries[slot]
	switch {
	case ok && !e.Supersedes(old.Entry):
		return nil
	case !ok && len(s.entries) >= maxSlots:
		return errFull
	}
	s.entries[slot] = entry{e, r.disk.note(recordItem(e))}
	s.changed(now)
	return nil
}

// Status is how a Replica is doing in the epochs that it serves now.
type Status struct {
	Shards        int
	CatchingUp    int // shards in which it does not answer yet
	PeersMissing  int // whose last exchange failed
	Registrations int
}

// Status returns how the Replica is doing.
func (r *Replica) Status(now Now) (st Status) {
	for _, s := range r.shelves {
		if !s.active(r.network.Params(), now) {
			continue
		}
		st.Shards++
		st.Registrations += len(s.entries)
		if !r.ready(s, now) {
			st.CatchingUp++
		}
		for _, p := range s.peers {
			st.PeersMissing += min(p.failures, 1)
		}
	}
	return st
}
