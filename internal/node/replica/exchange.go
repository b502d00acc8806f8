package replica

import (
	"errors"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

const (
	// Tick is how often Due must be called while it reports work pending.
	Tick = 250 * time.Millisecond
	// StepTimeout is how long to wait for each reply of an exchange.
	StepTimeout = 5 * time.Second

	// Repair waits for the relay's own writes to land, and then goes to one peer at a time. It seldom finds anything lacking,
	// so it is prompt only round the ring of replicas, and towards one that is ahead. The others, in case some
	// in the ring withhold records, come one in each slowRepairGap. A shard in which nothing changes exchanges nothing.
	slowRepairGap = 30 * time.Second
	// FarRepairGap spaces a store's exchanges until its epoch opens.
	FarRepairGap = 10 * time.Minute

	repairDelay = time.Second
	repairGap   = 500 * time.Millisecond
	maxBackoff  = 4 * time.Second
	// askAgain is how often a replica that is catching up asks a peer whether that has finished.
	askAgain = time.Second
)

// A peer is another replica of a store's shard.
type peer struct {
	record.Peer
	told     uint64 // the last version of the store that the peer is known to have seen
	ahead    bool   // it may have something that the store lacks
	met      bool   // it has asked or answered since the store was opened
	heard    bool   // an exchange with it has finished since the store was opened
	caughtUp bool   // it had itself caught up, at such an exchange
	sure     bool   // and even if one of its witnesses lied
	intact   bool   // it was sure, or had kept its disk
	busy     bool   // an exchange is under way
	failures int    // in a row
	retryAt  time.Duration
}

// An Exchange fetches what a peer has and this replica lacks. It also shows the peer
// what this one has, and the peer then fetches for itself. Send Request to To, signed,
// and pass what comes of it to Continue.
type Exchange struct {
	To      record.Peer
	Request *Sync

	store   *store
	peer    *peer
	version uint64 // of the store, when Request was made
}

// ask makes the request for the next step.
func (x *Exchange) ask() {
	x.Request = &Sync{Epoch: x.store.epoch(), Shard: x.store.shard.Index(), Summaries: x.store.summaries(), Swept: x.store.swept}
	x.version, x.peer.ahead = x.store.version, false
}

// Due returns the exchanges to start now, and whether more are pending.
func (r *Replica) Due(now Now) (due []*Exchange, pending bool) {
	for _, s := range r.stores {
		if !s.active(r.network.Params(), now) {
			if x := s.farRepair(r.network.Params(), now); x != nil {
				due = append(due, x)
			}
			continue
		}
		ready, sure := r.ready(s, now), r.sure(s, now)
		next := s.successor()
		for _, p := range slices.Clone(s.peers) {
			urgent := !ready && !p.caughtUp || !sure && !p.sure
			if inSync := p.told == s.version && !p.ahead; inSync && !urgent {
				continue
			}
			prompt := urgent || p.ahead || p == next
			if !prompt && now.Up < s.nextSlowRepair {
				continue
			}
			pending = true
			tooSoon := now.Up < p.retryAt || !urgent && now.Up < s.nextRepair
			if p.busy || tooSoon {
				continue
			}
			if !prompt {
				s.nextSlowRepair = now.Up + slowRepairGap
			}
			if !urgent {
				s.nextRepair = now.Up + repairGap
				s.peers = append(slices.DeleteFunc(s.peers, func(o *peer) bool { return o == p }), p)
			}
			due = append(due, s.exchangeWith(p))
		}
	}
	return due, pending
}

func (s *store) exchangeWith(p *peer) *Exchange {
	p.busy = true
	x := &Exchange{To: p.Peer, store: s, peer: p}
	x.ask()
	return x
}

// farRepair returns the exchange that is due, if any, for an epoch that has yet to open. Its notices were sent to a bare
// majority, and must last for days. So each peer is asked in turn, whatever it was last known to have.
func (s *store) farRepair(params record.Params, now Now) *Exchange {
	if now.Up < s.nextFarRepair || len(s.ring) == 0 || !now.Time.Before(params.OpensAt(s.epoch())) {
		return nil
	}
	s.nextFarRepair, s.farRepairs = now.Up+FarRepairGap, s.farRepairs+1
	if p := s.ring[s.farRepairs%len(s.ring)]; !p.busy {
		return s.exchangeWith(p)
	}
	return nil
}

// successor returns the next peer round the ring that answers, or nil.
func (s *store) successor() *peer {
	if i := slices.IndexFunc(s.ring, func(p *peer) bool { return p.failures == 0 }); i >= 0 {
		return s.ring[i]
	}
	return nil
}

// Continue takes the reply to x.Request, or the error that came instead. It
// reports whether x.Request now holds a further step.
func (r *Replica) Continue(x *Exchange, reply message.Reply, err error, now Now) bool {
	var got Synced
	if err == nil {
		err = reply.Decode(&got)
	}
	for i := 0; err == nil && i < len(got.Records); i++ {
		err = r.copyIn(got.Records[i], elsewhere, now)
	}
	// An intact disk has all that the node has acknowledged, so it can do without what it has no room for.
	noRoom := err == errNoPrivateRoom || err == errFull && r.intact.covers(x.store)
	if noRoom && len(x.store.entries)+len(x.store.notices) > len(x.Request.Summaries) {
		x.ask() // What it has taken in since it asked may be superseded by the rest of this batch.
		return true
	} else if noRoom {
		err = nil // All else came first, so only relays that it does not hold are lacking.
	} else if err == nil && len(got.Records) == syncBatch {
		// Go on only if the batch had news, or a peer could send old records for ever.
		if x.store.version != x.version {
			x.ask()
			return true
		}
		err = errors.New("the peer sent nothing that was lacking")
	}
	p := x.peer
	p.busy = false
	if err != nil {
		p.retryAt = now.Up + min(Tick<<min(p.failures, 8), maxBackoff)
		p.failures, p.ahead = p.failures+1, true // so that it is asked again
		return false
	}
	p.failures, p.told = 0, max(p.told, x.version)
	x.store.meet(p, now)
	// A peer may be ready only because of what its clock says.
	witness := got.Ready && reply.Time.Sub(now.Time).Abs() <= r.network.Params().Slack()
	p.heard, p.caughtUp, p.sure = true, p.caughtUp || witness, p.sure || witness && !got.Unsure
	p.intact = p.intact || p.sure || !got.Lost
	if r.weigh(x.store); !p.sure {
		p.retryAt = now.Up + askAgain
	} else if noRoom { // Each will go on finding the other ahead.
		p.retryAt = now.Up + maxBackoff
	}
	return false
}

// Sync answers one step of a peer's exchange, even while catching up: if all
// of a shard restart together, each has only the others to catch up with.
func (r *Replica) Sync(from record.Key, q *Sync, now Now) message.Reply {
	s := r.storeOf(q.Epoch, q.Shard)
	if s == nil {
		return r.absent(q.Epoch)
	}
	i := slices.IndexFunc(s.peers, func(p *peer) bool { return p.Key == from })
	if i < 0 {
		return message.Decline(message.Refused, "not a replica of that shard")
	}
	p, params := s.peers[i], r.network.Params()
	if s.meet(p, now); p.failures > 0 {
		p.retryAt = 0 // It is evidently back.
	}
	p.ahead = p.ahead || slices.ContainsFunc(q.Summaries, func(summary Summary) bool { return s.wants(params, summary) })
	newer := s.newerThan(params, q)
	if len(newer) == 0 {
		p.failures, p.told = 0, s.version
	}
	reply := message.Answer(&Synced{Ready: r.ready(s, now), Unsure: !r.sure(s, now), Lost: !r.intact.covers(s) || s.sweptEarly(params, now), Records: newer})
	reply.Time = now.Time
	return reply
}
