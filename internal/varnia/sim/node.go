package sim

import (
	"errors"
	"slices"
	"time"

	"example.com/hopscotch/internal/node/replica"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/varnia/hostile"
	"example.com/hopscotch/internal/varnia/scenario"
)

// A node does for a Replica what package node does, on the fake world.
type node struct {
	w     *world
	index int
	liar  *hostile.Liar // nil if honest

	replica *replica.Replica // nil while down
	started time.Duration
	resume  time.Duration // when its pause ends
	skew    time.Duration

	disk    [][]byte
	intact  *replica.Intact   // nil if the disk is not the one that was last written
	past    [][][]byte        // every earlier state of the disk
	writing *replica.Snapshot // not yet synced
	full    int               // faults now filling the disk
	waiting []waiter

	standing [duration/epoch + 1]standing
	troubled time.Duration // when it was last seen to be under a fault
}

// A waiter is a reply that may have to wait for the disk.
type waiter struct {
	req     *message.RawRequest
	mark    replica.Mark
	reply   message.Reply
	respond func(message.Reply)
}

var (
	errDiskFull = errors.New("disk full")
	behaviours  = []scenario.Behaviour{
		scenario.Record, scenario.Drop, scenario.Stall, scenario.Omit, scenario.Inject,
		scenario.Forge, scenario.Replay, scenario.Misroute, scenario.Refuse,
	}
)

func newNode(w *world, index int, isHostile bool) *node {
	n := &node{w: w, index: index, intact: new(replica.Intact), skew: w.upTo(w.params.Slack()/2) - w.params.Slack()/4}
	if isHostile {
		c := hostile.Conduct{Behaviours: behaviours, Seed: w.rand.Int64()}
		if w.rand.IntN(2) == 0 {
			c.Behaviours = []scenario.Behaviour{behaviours[w.rand.IntN(len(behaviours))]}
		}
		w.logf("node %d is hostile: %v", index, c.Behaviours)
		n.liar = hostile.NewLiar(c, w.params)
	}
	n.start()
	return n
}

func (n *node) now() replica.Now {
	return replica.Now{Time: n.w.time().Add(n.skew), Up: n.w.now - n.started}
}

// task returns f as part of the node's present run: it waits out a pause, and
// does nothing after a crash.
func (n *node) task(f func()) func() {
	r := n.replica
	var run func()
	run = func() {
		switch {
		case r == nil || n.replica != r:
		case n.w.now < n.resume:
			n.w.after(n.resume-n.w.now, run)
		default:
			f()
			n.save()
		}
	}
	return run
}

func (n *node) start() {
	n.replica, n.started = replica.New(n.w.Network, n.w.Nodes[n.index].Key, n.w.verify), n.w.now
	if n.replica.Restore(n.disk, n.now()); n.intact != nil {
		n.replica.KeptDisk(*n.intact)
	}
	for _, shard := range n.w.shards {
		n.replica.AddShard(shard, n.now())
	}
	if n.w.flaw == SkipCatchUp {
		n.started -= time.Hour
	}
	n.w.after(0, n.task(n.tick))
}

// crash cuts the power. A write under way may or may not survive.
func (n *node) crash() {
	if n.writing != nil {
		n.tear(n.writing)
	}
	for e, s := range n.standing {
		n.standing[e] = standing{lost: s.lost}
	}
	n.troubled = n.w.now
	n.replica, n.writing, n.waiting = nil, nil, nil
}

func (n *node) tick() {
	n.replica.Mend(n.now())
	due, pending := n.replica.Due(n.now())
	catchingUp := n.replica.Status(n.now()).CatchingUp > 0
	for _, x := range due {
		if n.w.flaw != SkipRepair || catchingUp {
			n.w.Exchanges++
			n.step(x)
		}
	}
	if pending {
		n.w.after(replica.Tick, n.task(n.tick))
	} else {
		n.w.after(time.Second, n.task(n.tick))
	}
}

func (n *node) step(x *replica.Exchange) {
	var reply message.Reply
	var err error
	proceed := n.task(func() {
		if n.replica.Continue(x, reply, err, n.now()) {
			n.step(x)
		}
	})
	signed := &control.Signed{From: n.w.Nodes[n.index].Key, Request: *message.Encode(x.Request)}
	n.w.call(n.index, x.To, signed, replica.StepTimeout, func(r message.Reply, e error) {
		reply, err = r, e
		proceed()
	})
}

func (n *node) receive(req *message.RawRequest, send func(message.Reply)) {
	respond := func(reply message.Reply) {
		if reply.Time.IsZero() {
			reply.Time = n.now().Time
		}
		send(reply)
	}
	n.task(func() {
		if n.liar != nil {
			reply, delay := n.liar.Answer(req, n.w.time(), func() message.Reply { reply, _ := n.answer(req); return reply })
			n.w.after(delay, func() { respond(reply) })
		} else if reply, mark := n.answer(req); n.replica.Saved(mark) || n.w.flaw == AckEarly {
			n.release(waiter{req, mark, reply, respond})
		} else {
			n.waiting = append(n.waiting, waiter{req, mark, reply, respond})
		}
	})()
}

// release sends a reply, checking that what it acknowledges is on the disk.
func (n *node) release(w waiter) {
	var store message.Store
	var stored message.Stored
	if w.req.Kind == message.KindStore && w.req.Decode(&store) == nil && w.reply.Decode(&stored) == nil {
		acked := n.w.verified[record.Digest(store.Registration)]
		if !slices.ContainsFunc(n.disk, func(item []byte) bool {
			e := n.w.verified[record.Digest(item[1:])]
			return e != nil && e.Grant() == acked.Grant() && !acked.Supersedes(e)
		}) {
			n.w.violation("P1: node %d acknowledged what is not on its disk", n.index)
		}
	}
	w.respond(w.reply)
}

func (n *node) answer(req *message.RawRequest) (message.Reply, replica.Mark) {
	var (
		lookup message.Lookup
		store  message.Store
		signed control.Signed
		step   replica.Sync
	)
	switch {
	case req.Kind == message.KindLookup && req.Decode(&lookup) == nil:
		return n.replica.Lookup(&lookup, n.now()), 0
	case req.Kind == message.KindStore && req.Decode(&store) == nil:
		return n.replica.Store(&store, n.now())
	case req.Decode(&signed) == nil && signed.Request.Decode(&step) == nil:
		return n.replica.Sync(signed.From, &step, n.now()), 0
	}
	panic("sim: an unknown request")
}

func (n *node) save() {
	if n.writing != nil {
		return
	}
	if n.writing = n.replica.Unsaved(); n.writing == nil {
		return
	}
	took := n.w.upTo(20 * time.Millisecond)
	if n.full > 0 || n.w.rand.IntN(5) == 0 {
		took = n.w.upTo(2 * time.Second)
	}
	n.w.after(took, n.task(n.wrote))
}

func (n *node) wrote() {
	if n.full > 0 {
		n.tear(n.writing)
		n.replica.Wrote(n.writing, errDiskFull)
	} else {
		n.apply(n.writing)
		n.replica.Wrote(n.writing, nil)
	}
	n.writing = nil
	n.waiting = slices.DeleteFunc(n.waiting, func(w waiter) bool {
		if n.replica.Saved(w.mark) {
			n.release(w)
		}
		return n.replica.Tried(w.mark)
	})
}

// tear leaves all or none of a snapshot on disk.
func (n *node) tear(w *replica.Snapshot) {
	if n.w.rand.IntN(2) == 0 {
		n.apply(w)
	}
}

func (n *node) apply(w *replica.Snapshot) {
	n.past, n.disk, n.intact = append(n.past, n.disk), w.Items, &w.Intact
}
