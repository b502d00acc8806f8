// Package replica is the logic of a node. A node is one of the eight replicas of one or
// more shards, each a range of regions. This package holds their registrations, decides
// when the node may acknowledge a write or answer a lookup, and syncs with the other
// replicas, to repair missed writes and to catch up after a restart. It has no network,
// disk or clock, so the same code runs in a node and in the seeded simulation.
//
// It trusts the council's and the relays' signatures. Its own disk may be old or
// empty, and is its only witness only in a shard of one. Another replica can withhold records, but cannot forge them.
package replica

import (
	"errors"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// Now is a reading of the node's two clocks.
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
	stores  []*store
	disk    diskState

	intact    Intact
	firstRun  bool
	unused    bool   // see Unused
	forgotten uint32 // it has dropped no epoch from this one on
}

// New returns a Replica that serves no shard yet.
func New(network *record.Network, self record.Key, verify Verifier) *Replica {
	return &Replica{network: network, self: self, verify: verify, intact: Intact{from: never}}
}

// FirstRun says that the node's key was made in this run, so that nothing has ever been acknowledged under it.
func (r *Replica) FirstRun() {
	r.firstRun, r.intact = true, Intact{}
	r.disk.nextMark()
}

// AddShard starts serving a shard. It ignores one that does not list this node.
func (r *Replica) AddShard(shard *keyspace.Shard, now Now) {
	self := slices.IndexFunc(shard.Replicas(), func(p record.Peer) bool { return p.Key == r.self })
	if self < 0 || r.storeOf(shard.Epoch().Number(), shard.Index()) != nil {
		return
	}
	s := newStore(shard, self, now)
	s.first = r.firstRun && s.epoch() >= r.forgotten
	r.stores = append(r.stores, s)
	r.disk.nextMark()
}

// DropEpoch forgets an epoch's shards and registrations.
func (r *Replica) DropEpoch(epoch uint32) {
	r.forgotten = max(r.forgotten, epoch+1)
	r.intact.dropEpoch(epoch)
	r.stores = slices.DeleteFunc(r.stores, func(s *store) bool { return s.epoch() == epoch })
}

// Shards returns the shards served, in all epochs.
func (r *Replica) Shards() (shards []*keyspace.Shard) {
	for _, s := range r.stores {
		shards = append(shards, s.shard)
	}
	return shards
}

func (r *Replica) find(match func(*store) bool) *store {
	if i := slices.IndexFunc(r.stores, match); i >= 0 {
		return r.stores[i]
	}
	return nil
}

func (r *Replica) storeOf(epoch, index uint32) *store {
	return r.find(func(s *store) bool { return s.epoch() == epoch && s.shard.Index() == index })
}

func (r *Replica) storeFor(epoch uint32, region record.Region) *store {
	return r.find(func(s *store) bool { return s.epoch() == epoch && s.shard.Covers(region) })
}

const retryHint = time.Second

var (
	replaced   = message.Later(retryHint, "the relay has been taken out of that region")
	noShard    = message.Later(retryHint, "the node has no shard for that epoch")
	wrongEpoch = message.Decline(message.WrongEpoch, "not an epoch that this node serves now")

	errOtherShard    = errors.New("the record belongs to another shard")
	errFull          = errors.New("the node holds as many registrations as it can")
	errNoPrivateRoom = errors.New("the node holds as many private relays as it can")
)

func catchingUp(body wire.Coder) message.Reply {
	reply := message.Later(retryHint, "the node is catching up")
	reply.Body = wire.Marshal(body)
	return reply
}

// absent declines a request about a shard that this node does not serve.
func (r *Replica) absent(epoch uint32) message.Reply {
	if r.find(func(s *store) bool { return s.epoch() == epoch }) == nil {
		return noShard
	}
	return message.Decline(message.Refused, "the region is not in this node's shards")
}

// LacksEpoch reports whether a replica's reply says that it has no shard in the epoch that was asked about.
func LacksEpoch(reply message.Reply) bool { return reply.Reason == noShard.Reason }

// Lookup answers a lookup.
func (r *Replica) Lookup(q *message.Lookup, now Now) message.Reply {
	p, region := r.network.Params(), q.RegionSecret.Region()
	s := r.storeFor(q.Epoch, region)
	switch {
	case !p.Current(q.Epoch, now.Time):
		return wrongEpoch
	case s == nil:
		return r.absent(q.Epoch)
	}
	var found message.Found
	vacant := true
	for seat := range uint8(record.Seats) {
		if e, ok := s.entries[Slot{region, seat}]; ok && now.Time.Before(e.Expires().Add(p.Slack())) {
			found.Records = append(found.Records, e.Bytes())
			vacant = vacant && (e.Withdrawn() || !now.Time.Before(e.Expires()))
		}
	}
	if vacant && now.Up < s.crowdedUntil { // The region's relay may be the one that had no room.
		return message.Later(retryHint, errFull.Error())
	}
	reply := message.Answer(&found)
	// A client takes five replicas' word for "none", since one may lie. That one must not have misled another of them.
	if !r.knows(s, region, now) || s.awaits(region, now) || vacant && !r.sure(s, now) && !s.catchUp.assured[region] {
		reply = catchingUp(&message.Held{Found: found, Seconds: r.holdLeft(s, now)}) // The client can at least dial these.
	}
	reply.Common = len(reply.Body) // the other replicas are likely to send the same
	return reply
}

// Store takes a registration or a notice. The reply must be held back until Saved(mark).
func (r *Replica) Store(q *message.Store, now Now) (reply message.Reply, mark Mark) {
	if record.IsNotice(q.Registration) {
		return r.storeNotice(q.Registration, now)
	}
	claim, err := record.ParseRegistration(q.Registration)
	if err != nil {
		return message.Decline(message.Refused, err.Error()), 0
	}
	p, grant := r.network.Params(), claim.Grant
	if now.Time.Before(p.OpensAt(grant.Epoch)) || !now.Time.Before(p.End(grant.Epoch)) {
		return wrongEpoch, 0
	}
	s := r.storeFor(grant.Epoch, grant.Region)
	if q.Asking {
		return r.advise(s, claim, q.Confirmed, now), 0
	}
	if s == nil {
		return r.absent(grant.Epoch), 0
	}
	if q.Unconfirmed && (s.replacedBy(claim, now) != nil || s.dismissed(p, claim, q.Confirmed)) {
		return replaced, 0
	}
	e, err := r.admit(s, claim, q.Registration, now)
	switch {
	case err == errFull, err == errNoPrivateRoom, errors.Is(err, record.ErrEarly):
		return message.Later(retryHint, err.Error()), 0
	case err != nil:
		return message.Decline(message.Refused, err.Error()), 0
	}
	if r.takeAssurance(s, e, q.Assurance, now); !r.knows(s, grant.Region, now) {
		// It is kept, but not acknowledged: a newer one may have been lost with the disk.
		return catchingUp(&s.run), 0
	}
	stored := message.Stored{Run: s.run}
	held := s.entries[slotOf(grant)]
	if held.Digest() != e.Digest() {
		stored.Newer = held.Bytes()
	}
	return message.Answer(&stored), held.mark
}

// Holds reports whether a Store of the probe's record would be acknowledged as it was before, and would change nothing.
func (r *Replica) Holds(q *message.Probe, now Now) bool {
	s := r.find(func(s *store) bool { return s.run == q.Run })
	if s == nil || !r.sure(s, now) {
		return false
	}
	for slot, e := range s.entries {
		if e.Digest() == q.Digest {
			return r.knows(s, slot.Region, now) && e.Admissible(r.network.Params(), now.Time) == nil
		}
	}
	return false
}

// admit checks a registration from its relay, and keeps it if it is the newest.
func (r *Replica) admit(s *store, claim *record.Registration, raw []byte, now Now) (e *record.Entry, err error) {
	if held, ok := s.entries[slotOf(claim.Grant)]; ok && held.Digest() == record.Digest(raw) {
		e = held.Entry
	} else if e, err = r.verify(r.network, raw); err != nil {
		return nil, err
	}
	if err := e.Admissible(r.network.Params(), now.Time); err != nil {
		return nil, err
	}
	return e, r.put(s, e, elsewhere, now)
}

// copyIn keeps a record from a peer or the disk if it is the newest. An
// expired one is kept too, though never served: see sweep.go.
func (r *Replica) copyIn(raw []byte, from origin, now Now) error {
	if record.IsNotice(raw) {
		return r.takeNotice(raw, now, time.Time{})
	}
	claim, err := record.ParseRegistration(raw)
	if err != nil {
		return err
	}
	s := r.storeFor(claim.Grant.Epoch, claim.Grant.Region)
	if s == nil {
		return errOtherShard
	}
	if !s.lacks(Summary{slotOf(claim.Grant), claim.Grant.Term, claim.Sequence, record.Digest(raw)}) {
		return nil
	}
	e, err := r.verify(r.network, raw)
	if err != nil {
		return err
	}
	if _, held := s.entries[slotOf(claim.Grant)]; !held && spentBy(r.network.Params(), e, s.swept) {
		return nil
	}
	return r.put(s, e, from, now)
}

func (r *Replica) put(s *store, e *record.Entry, from origin, now Now) error {
	slot := slotOf(e.Grant())
	old, ok := s.entries[slot]
	switch {
	case ok && !e.Supersedes(old.Entry):
		return nil
	case ok:
	case e.Grant().Private() && !s.hasPrivateRoom(e.Grant().Operator, from):
		return errNoPrivateRoom
	case !s.makeRoom(r.network.Params(), now):
		return errFull
	case e.Grant().Private():
		s.private++
		s.ofOperator[e.Grant().Operator]++
	}
	s.entries[slot] = entry{e, r.disk.nextMark()}
	s.changed(now)
	return nil
}

// Status is how a Replica is doing in the epochs that it serves now.
type Status struct {
	Shards        int
	CatchingUp    int // shards in which it does not answer yet
	Holding       int // those of them that it alone serves, and that wait only for the Hold
	PeersMissing  int // whose last exchange failed
	MostMissing   int // of those, in any one shard
	Registrations int
	Full          int // shards that have no room for another
}

// Status returns how the Replica is doing.
func (r *Replica) Status(now Now) (st Status) {
	for _, s := range r.stores {
		if !s.active(r.network.Params(), now) {
			continue
		}
		st.Shards++
		st.Registrations += len(s.entries)
		if s.full(r.network.Params(), now) {
			st.Full++
		}
		if !r.ready(s, now) {
			st.CatchingUp++
			if len(s.peers) == 0 && r.intact.covers(s) {
				st.Holding++
			}
		}
		missing := 0
		for _, p := range s.peers {
			missing += min(p.failures, 1)
		}
		st.PeersMissing, st.MostMissing = st.PeersMissing+missing, max(st.MostMissing, missing)
	}
	return st
}
