package sim

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// A write is a registration that a relay has begun to send.
type write struct {
	*record.Entry
	home    int
	acks    []*node // honest nodes alone
	void    []*node // those that lost their disks before it was saved
	saved   bool
	savedAt time.Duration
	excused bool
}

func (w *world) planRelay(home int) {
	for _, c := range w.script[home] {
		entry := c.renew
		switch w.rand.IntN(8) {
		case 0:
			continue
		case 1:
			entry = c.withdraw
		}
		w.after(c.at, func() { w.write(&write{Entry: entry, home: home}) })
	}
}

// write sends a registration a few times at most, and often to a bare majority
// alone, as a relay that dies early would. The rest is up to repair.
func (w *world) write(wr *write) {
	w.logf("home %d writes %d for epoch %d (withdrawn: %v)", wr.home, wr.Sequence(), wr.Grant().Epoch, wr.Withdrawn())
	w.writes = append(w.writes, wr)
	majority := keyspace.Majority(record.Replicas)
	for _, i := range w.rand.Perm(record.Replicas)[:min(majority+w.rand.IntN(6), record.Replicas)] {
		var try func(left int)
		try = func(left int) {
			w.call(portal, w.Nodes[i], &message.Store{Registration: wr.Bytes()}, 3*time.Second, func(reply message.Reply, err error) {
				if err == nil && reply.Status == message.OK {
					w.acknowledged(wr, w.nodes[i])
				} else if left > 0 {
					w.after(time.Second, func() { try(left - 1) })
				}
			})
		}
		try(3)
	}
}

func (w *world) acknowledged(wr *write, n *node) {
	if n.liar != nil || wr.saved {
		return
	}
	wr.acks = append(wr.acks, n)
	standing := slices.DeleteFunc(slices.Clone(wr.acks), func(n *node) bool { return slices.Contains(wr.void, n) })
	if len(standing) >= keyspace.Majority(record.Replicas) {
		w.logf("home %d has saved %d", wr.home, wr.Sequence())
		wr.saved, wr.savedAt = true, w.now
		w.Saved++
		if w.seed%2 == 1 && w.rand.IntN(4) == 0 {
			w.ambush(wr)
		}
	}
}

// diskLost applies the two conditions of P1 that concern lost disks.
func (w *world) diskLost(n *node) {
	n.amnesia = true
	second := slices.ContainsFunc(w.nodes, func(o *node) bool { return o != n && o.amnesia })
	for _, wr := range w.writes {
		if !wr.saved {
			wr.void = append(wr.void, n)
		} else if second {
			wr.excused = true
		}
	}
}

// owed returns the newest write for a region that was saved by some moment.
func (w *world) owed(home int, epoch uint32, by time.Duration) *write {
	for _, wr := range slices.Backward(w.writes) {
		if wr.home == home && wr.Grant().Epoch == epoch && wr.saved && wr.savedAt <= by {
			return wr
		}
	}
	return nil
}

// withdrawnSince reports whether the relay has sent a withdrawal since a write.
func (w *world) withdrawnSince(since *write) bool {
	return slices.ContainsFunc(w.writes, func(wr *write) bool {
		return wr.Withdrawn() && wr.Grant() == since.Grant() && wr.Sequence() >= since.Sequence()
	})
}
