package sim

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

const checkEvery = 20 * time.Second

// A write is a registration that a relay has begun to send.
type write struct {
	*record.Entry
	home    int
	sentAt  time.Duration
	acks    []*node // honest nodes, and the first if that is hostile
	void    []*node // those that lost their disks before it was saved
	saved   bool
	savedAt time.Duration
}

func (w *world) planRelay(home int) {
	if w.assures() {
		w.after(checkEvery, func() { w.check(home) })
	}
	for _, c := range w.script[home] {
		entry := c.renew
		switch w.rand.IntN(8) {
		case 0:
			continue
		case 1:
			entry = c.withdraw
		}
		w.after(c.at, func() { w.write(&write{Entry: entry, home: home, sentAt: w.now}) })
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
	if n.liar != nil && n.index > 0 || wr.saved { // One liar among those that saved it must hide nothing.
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

// diskLost voids a node's acknowledgements of what is not yet saved, as a relay does.
func (w *world) diskLost(n *node) {
	for _, wr := range w.writes {
		if !wr.saved {
			wr.void = append(wr.void, n)
		}
	}
}

// assures reports whether relays stay up after they write, and so can help replicas to catch up.
func (w *world) assures() bool { return w.seed%4 >= 2 }

// newest returns a relay's last write for an epoch, or nil.
func (w *world) newest(home int, epoch uint32) *write {
	for _, wr := range slices.Backward(w.writes) {
		if wr.home == home && wr.Grant().Epoch == epoch {
			return wr
		}
	}
	return nil
}

// check sends a relay's newest record to the replicas that are catching up, and then its word for it.
func (w *world) check(home int) {
	w.after(checkEvery, func() { w.check(home) })
	epoch := w.params.EpochAt(w.time())
	for _, n := range w.nodes {
		wr := w.newest(home, epoch)
		if wr == nil || n.replica == nil || n.replica.Status(n.now()).CatchingUp == 0 {
			continue
		}
		w.call(portal, w.Nodes[n.index], &message.Store{Registration: wr.Bytes()}, 3*time.Second, func(reply message.Reply, err error) {
			var run message.Run
			if wr := w.newest(home, epoch); err == nil && reply.Status == message.Retry && wire.Unmarshal(reply.Body, &run) == nil {
				a := w.Assure(home, wr.Bytes(), run)
				w.call(portal, w.Nodes[n.index], &message.Store{Registration: wr.Bytes(), Assurance: a}, 3*time.Second, func(message.Reply, error) {})
			}
		})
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
