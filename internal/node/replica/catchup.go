package replica

import (
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
)

// catchUpGrace is how long a replica waits for its remaining peers when some
// of the majority it has heard are themselves catching up, and so may have
// lost the very registration that it lost.
const catchUpGrace = 2 * time.Second

// catchUp says when a shelf's exchanges let it count in a majority again.
type catchUp struct {
	enough bool          // a majority of the others has been heard
	at     time.Duration // as Now.Up
	mark   Mark          // what they gave
}

// ready reports whether the shelf holds every unexpired registration that this
// node may ever have acknowledged for it, whatever became of the disk.
func (r *Replica) ready(s *shelf, now Now) bool {
	p, age := r.network.Params(), now.Up-s.opened
	sitOut := p.Lease + 2*p.Slack()
	switch {
	case len(s.peers) == 0:
		return true
	case now.Time.Add(-age).Before(p.Handover(s.epoch()).Add(-p.Slack())):
		return true // Nothing could be acknowledged before the shelf was opened.
	case age > sitOut && now.Time.After(p.Start(s.epoch()).Add(sitOut)):
		return true // Whatever was acknowledged before then has expired.
	}
	return s.catchUp.enough && now.Up >= s.catchUp.at && r.Tried(s.catchUp.mark)
}

// heard records a whole exchange with a peer.
func (r *Replica) heard(s *shelf, from *peer, peerReady bool, now Now) {
	from.heard, from.sure = true, from.sure || peerReady
	if s.catchUp.enough && now.Up >= s.catchUp.at {
		return
	}
	heard, sure := 0, 0
	for _, p := range s.peers {
		if p.heard {
			heard++
		}
		if p.sure {
			sure++
		}
	}
	// A saved registration is missing from at most a minority of the shard, so
	// one peer more than a minority must have it.
	size := len(s.peers) + 1
	needed := size - keyspace.Majority(size) + 1
	switch {
	case sure >= needed || heard == len(s.peers):
		s.catchUp = catchUp{true, now.Up, r.disk.noted}
	case s.catchUp.enough:
		s.catchUp.mark = r.disk.noted
	case heard >= needed:
		s.catchUp = catchUp{true, now.Up + catchUpGrace, r.disk.noted}
	}
}
