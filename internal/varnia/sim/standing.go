package sim

import (
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
)

// catchUpIn is how long a node may take to catch up from peers with which it is in touch.
const catchUpIn = 10 * time.Second

// A standing is how far the faults have let a node catch up for one epoch. It is worked out
// without asking the replica, so that only the refusals that lost disks force are excused.
type standing struct {
	ready, sure bool // it must answer with what it has, and even if that is nothing
	lost        bool // it has lost a disk, and has not been sure since
}

// followCatchingUp brings every node's standing up to date, once a second.
func (w *world) followCatchingUp() {
	w.after(time.Second, w.followCatchingUp)
	for _, n := range w.nodes {
		if n.liar != nil || n.replica == nil || n.resume > w.now || n.full > 0 || n.skew.Abs() > w.params.Slack()/2 {
			n.troubled = w.now
		}
		for _, o := range w.nodes {
			if w.links[n.index][o.index] != (link{}) {
				w.parted[n.index][o.index], w.parted[o.index][n.index] = w.now, w.now
			}
		}
	}
	for _, n := range w.nodes {
		for e := range n.standing {
			if w.now-n.troubled >= catchUpIn && w.time().After(w.params.OpensAt(uint32(e)).Add(catchUpIn)) {
				n.catchUp(uint32(e))
			}
		}
	}
}

// catchUp applies the rules of docs/protocol-relay.md to a node that has been well for a while.
func (n *node) catchUp(epoch uint32) {
	w, p := n.w, n.w.params
	var heard, kept int
	for _, o := range w.nodes {
		s, inTouch := o.standing[epoch], w.now-max(o.troubled, w.parted[n.index][o.index]) >= catchUpIn
		heard += oneIf(inTouch)
		kept += oneIf(inTouch && !s.lost)
	}
	// A lease that is written before its epoch runs from that epoch's start.
	beforeAny := p.Genesis.Add(n.started).Before(p.OpensAt(epoch).Add(-2 * p.Slack()))
	waited := w.now-max(n.started, p.Start(epoch).Sub(p.Genesis)) > lease+3*p.Slack()
	s, majority, all := &n.standing[epoch], keyspace.Majority(len(w.nodes)), heard == len(w.nodes)
	s.sure = s.sure || beforeAny || waited || kept >= majority
	s.ready = s.ready || s.sure || all && kept > len(w.nodes)-majority
	s.lost = s.lost && !s.sure
}

// caughtUp counts the nodes that must be ready for an epoch, and those that must be sure.
func (w *world) caughtUp(epoch uint32) (ready, sure int) {
	for _, n := range w.nodes {
		ready += oneIf(n.standing[epoch].ready)
		sure += oneIf(n.standing[epoch].sure)
	}
	return ready, sure
}

func oneIf(so bool) int {
	if so {
		return 1
	}
	return 0
}
