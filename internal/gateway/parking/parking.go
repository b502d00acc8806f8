// Package parking lets a gateway bear a CDN that allows it few connections. When package holds wants one freed, a request
// that waits for other servers is parked: its sender is given a claim at once, the work goes on, and the sender comes back
// for the reply. So members, nodes and portals do no more than before, and a ceiling that is false costs only a few claims.
//
// It trusts no sender. Whoever has a claim gets the reply, and only the sender and the front have seen that. See journal/3370.
package parking

import (
	"context"
	"crypto/rand"
	"net/netip"
	"sync"
	"time"

	"example.com/hopscotch/internal/limit/holds"
	"example.com/hopscotch/internal/proto/message"
)

const (
	// keep is how long a request stays parked. It covers a sender's pause, and a slow line's round trip.
	keep = 5 * time.Second
	// Beyond maxParked a request keeps its connection. Beyond maxKept bytes of replies that await their claims, one is dropped.
	maxParked, maxKept = 1 << 14, 32 << 20
)

// A Job serves a request, and returns the encoded reply. It ends by itself, or soon after its context.
type Job = func(context.Context) []byte

// A Lot is safe for concurrent use.
type Lot struct {
	ctx    context.Context
	encode func(message.Reply) []byte
	onPark func()
	holds  *holds.Table

	mu     sync.Mutex
	parked map[message.Claim]*work
	kept   int
}

type work struct {
	end  func() // cancels it; called once, when nobody can have its reply any more
	done chan struct{}

	// These are under the Lot's lock, until it is done and not parked.
	reply  []byte
	expiry *time.Timer // nil unless it is parked
	kept   int
}

// New returns an empty Lot, whose work ends with ctx. It has its own replies encoded, and calls onPark for each request that it parks.
func New(ctx context.Context, encode func(message.Reply) []byte, onPark func()) *Lot {
	return &Lot{ctx: ctx, encode: encode, onPark: onPark, holds: holds.New(), parked: map[message.Claim]*work{}}
}

// Serve answers a request that has come through one of a front's nodes. The job of one that may be parked gets none of ctx's values, and a claim's is not run.
func (l *Lot) Serve(ctx context.Context, node netip.Addr, req *message.RawRequest, job Job) []byte {
	wanted := make(chan struct{})
	defer l.holds.Enter(node, func() { close(wanted) })()
	var w *work
	var claim message.Claim
	switch req.Kind {
	case message.KindBatch, message.KindCall, message.KindCollect:
		w = l.start(node, job)
	case message.KindClaim:
		if req.Decode(&claim) == nil {
			w = l.take(claim)
		}
	default:
		return job(ctx)
	}
	if w == nil {
		return l.lost()
	}
	reply, parked := l.await(ctx, w, wanted)
	if !parked {
		w.end()
	}
	return reply
}

func (l *Lot) lost() []byte {
	return l.encode(message.Later(time.Second, "the request was not kept; send it again"))
}

func (l *Lot) start(node netip.Addr, job Job) *work {
	ctx, cancel := context.WithCancel(l.ctx)
	l.holds.Count(node, 1)
	w := &work{done: make(chan struct{}), end: func() {
		cancel()
		l.holds.Count(node, -1)
	}}
	go func() {
		defer close(w.done)
		defer func() { recover() }() // As at the front door, a panic costs one request.
		reply := job(ctx)
		l.mu.Lock()
		defer l.mu.Unlock()
		w.reply = reply
		l.charge(w)
	}()
	return w
}

// await returns w's reply, or a claim if its connection is wanted first.
func (l *Lot) await(ctx context.Context, w *work, wanted <-chan struct{}) (reply []byte, parked bool) {
	for {
		select {
		case <-ctx.Done():
			return nil, false
		case <-w.done:
			if w.reply == nil {
				return l.lost(), false
			}
			return w.reply, false
		case <-wanted:
		}
		if claim, ok := l.park(w); ok {
			l.onPark()
			return l.encode(message.Parked(claim)), true
		}
		wanted = nil
	}
}

// park fails if there is no room, or no need.
func (l *Lot) park(w *work) (claim message.Claim, ok bool) {
	rand.Read(claim[:])
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.parked) >= maxParked || w.reply != nil {
		return claim, false
	}
	l.parked[claim] = w
	w.expiry = time.AfterFunc(keep, func() {
		if l.take(claim) != nil {
			w.end()
		}
	})
	return claim, true
}

// charge counts or drops the reply of work that has ended while parked. The lock must be held.
func (l *Lot) charge(w *work) {
	switch {
	case w.expiry == nil:
	case l.kept+len(w.reply) > maxKept:
		w.reply = nil
	default:
		w.kept = len(w.reply)
		l.kept += w.kept
	}
}

// take returns the work that a claim is for, which is then the caller's to end, or nil.
func (l *Lot) take(claim message.Claim) *work {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := l.parked[claim]
	if w != nil {
		delete(l.parked, claim)
		w.expiry.Stop()
		l.kept -= w.kept
		w.expiry, w.kept = nil, 0
	}
	return w
}
