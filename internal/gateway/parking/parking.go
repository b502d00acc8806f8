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

	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/limit/holds"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/message"
)

const (
	// keep is how long a request stays parked. On a line that freezes a claim needs a new connection, and so three round trips.
	keep = 20 * time.Second
	// A parked request takes one of maxParked places, and another for each placeSize bytes of its reply.
	// When there are none, the sender with the most loses one.
	maxParked, placeSize = 1 << 14, 4 << 10
)

// A Job serves a request, and returns the encoded reply. It ends by itself, or soon after its context.
type Job = func(context.Context) []byte

// A Lot is safe for concurrent use.
type Lot struct {
	ctx    context.Context
	encode func(message.Reply) []byte
	onPark func()
	panics *metrics.Panics
	holds  *holds.Table
	places *quota.Pool // never grown under the lock, which its evictions take

	mu     sync.Mutex
	parked map[message.Claim]*work
}

type work struct {
	owner quota.Owner
	end   func() // cancels it; called once, when nobody can have its reply any more
	done  chan struct{}

	// These are under the Lot's lock, until it is done and not parked.
	reply  []byte
	place  *quota.Claim // nil unless it is parked
	claim  message.Claim
	expiry *time.Timer
}

// New returns an empty Lot, whose work ends with ctx. It has its own replies encoded, and calls onPark for each request that it parks.
func New(ctx context.Context, encode func(message.Reply) []byte, onPark func(), panics *metrics.Panics) *Lot {
	return &Lot{ctx: ctx, encode: encode, onPark: onPark, panics: panics, holds: holds.New(), places: quota.NewPool(maxParked), parked: map[message.Claim]*work{}}
}

// Serve answers owner's request, which has come through one of a front's nodes. The job of one that may be parked gets none of ctx's values, and a claim's is not run.
func (l *Lot) Serve(ctx context.Context, node netip.Addr, owner quota.Owner, req *message.RawRequest, job Job) []byte {
	wanted := make(chan struct{})
	defer l.holds.Enter(node, func() { close(wanted) })()
	var w *work
	var claim message.Claim
	switch req.Kind {
	case message.KindBatch, message.KindCall, message.KindCollect:
		w = l.start(node, owner, job)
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

func (l *Lot) start(node netip.Addr, owner quota.Owner, job Job) *work {
	ctx, cancel := context.WithCancel(l.ctx)
	l.holds.Count(node, 1)
	w := &work{owner: owner, done: make(chan struct{}), end: func() {
		cancel()
		l.holds.Count(node, -1)
	}}
	go func() {
		defer close(w.done)
		defer l.panics.Contain() // As at the front door, a panic costs one request.
		l.finish(w, job(ctx))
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

// park fails if its sender has no room, or there is no need.
func (l *Lot) park(w *work) (claim message.Claim, ok bool) {
	rand.Read(claim[:])
	place := l.places.Take(w.owner, func() { l.drop(claim) })
	if place == nil {
		return claim, false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if w.reply != nil {
		place.Close()
		return claim, false
	}
	l.parked[claim] = w
	w.claim, w.place, w.expiry = claim, place, time.AfterFunc(keep, func() { l.drop(claim) })
	return claim, true
}

// finish stores a reply. If its work is parked, it is dropped unless its sender has room for it.
func (l *Lot) finish(w *work, reply []byte) {
	l.mu.Lock()
	w.reply = reply
	claim, place := w.claim, w.place
	l.mu.Unlock()
	if place != nil && !place.Grow(int64(len(reply)/placeSize)) {
		l.drop(claim)
	}
}

// drop ends the work that a claim is for, if that is still parked.
func (l *Lot) drop(claim message.Claim) {
	w := l.take(claim)
	if w != nil {
		w.end()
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
		w.place.Close()
		w.place = nil
	}
	return w
}
