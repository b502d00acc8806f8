package replica

import (
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
)

// A node cannot tell whether its disk is up to date, so after every start it catches up:
// it fetches from the shard's other replicas before it answers or acknowledges anything.

// catchUpGrace is how long a replica waits for its remaining peers, if it has synced
// with enough of them but some were catching up too. Those may have lost the same registration.
const catchUpGrace = 2 * time.Second

// catchUp is the progress of one store's catching up.
type catchUp struct {
	enough bool          // it has synced with a majority of the others
	at     time.Duration // when it may answer, as Now.Up
	mark   Mark          // covers all that was fetched, which must be written first
}

// ready reports whether the store holds every unexpired registration that this
// node may ever have acknowledged for it, whatever became of the disk.
func (r *Replica) ready(s *store, now Now) bool {
	p, age := r.network.Params(), now.Up-s.opened
	sitOut := p.Lease + 2*p.Slack()
	switch {
	case len(s.peers) == 0:
		return true
	case now.Time.Add(-age).Before(p.OpensAt(s.epoch()).Add(-p.Slack())):
		return true // Nothing could be acknowledged before the store was opened.
	case age > sitOut && now.Time.After(p.Start(s.epoch()).Add(sitOut)):
		return true // Whatever was acknowledged before then has expired.
	}
	return s.catchUp.enough && now.Up >= s.catchUp.at && r.Tried(s.catchUp.mark)
}

// heard records a completed exchange with a peer, which may end the catching up.
func (r *Replica) heard(s *store, from *peer, peerReady bool, now Now) {
	from.heard, from.caughtUp = true, from.caughtUp || peerReady
	if s.catchUp.enough && now.Up >= s.catchUp.at {
		return
	}
	heard, caughtUp := 0, 0
	for _, p := range s.peers {
		if p.heard {
			heard++
		}
		if p.caughtUp {
			caughtUp++
		}
	}
	// A saved registration is missing from at most a minority of the shard, so
	// one peer more than a minority must have it.
	size := len(s.peers) + 1
	needed := size - keyspace.Majority(size) + 1
	switch {
	case caughtUp >= needed || heard == len(s.peers):
		s.catchUp = catchUp{true, now.Up, r.disk.latest}
	case s.catchUp.enough:
		s.catchUp.mark = r.disk.latest
	case heard >= needed:
		s.catchUp = catchUp{true, now.Up + catchUpGrace, r.disk.latest}
	}
}
