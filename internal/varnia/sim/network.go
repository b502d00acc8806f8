package sim

import (
	"errors"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// The places that messages travel between are the nodes, and these two.
const (
	portal = record.Replicas + iota
	gateway
	places
)

// A link counts the faults now acting on one direction between two places.
type link struct{ cut, degraded int }

var errTimeout = errors.New("no answer")

// send delivers a message late, twice or never, as its link allows.
func (w *world) send(from, to int, deliver func()) {
	l := w.links[from][to]
	switch {
	case l.cut > 0:
	case l.degraded > 0:
		for range w.rand.IntN(3) {
			w.after(w.upTo(3*time.Second), deliver)
		}
	default:
		w.after(time.Millisecond+w.upTo(40*time.Millisecond), deliver)
	}
}

// call asks a node, and calls done exactly once.
func (w *world) call(from int, to record.Peer, r message.Request, timeout time.Duration, done func(message.Reply, error)) {
	finished := false
	finish := func(reply message.Reply, err error) {
		if !finished {
			finished = true
			done(reply, err)
		}
	}
	w.after(timeout, func() { finish(message.Reply{}, errTimeout) })
	n, post := w.node(to), message.Encode(r)
	w.send(from, n.index, func() {
		n.receive(post, func(reply message.Reply) {
			w.send(n.index, from, func() { finish(reply, nil) })
		})
	})
}

func (w *world) node(p record.Peer) *node { return w.nodes[slices.Index(w.Nodes, p)] }
