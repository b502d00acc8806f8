package rpc

import (
	"context"
	"errors"
	"iter"
	"sync"
	"time"
)

// A Request is one that somebody else has made.
type Request struct {
	Addr string
	Body []byte
	// Withdraw says that it is of no use without its reply. If that is given up, a busy server then spends nothing on it.
	Withdraw bool
	// Hasty says that a server that has been silent is never waited for: see [Pool.Forward].
	Hasty bool
}

// A Result is what [Pool.Call] would return, for one of several requests.
type Result struct {
	Index int
	Reply []byte
	Err   error
}

// Forward sends requests at once, and yields their results as they come, until ctx ends. Leaving the loop gives up the rest.
// A request on an open connection costs no goroutine, so very many may wait.
//
// A busy server takes this Pool's requests by rank, lowest first, and Call's have the lowest. A reply of over limit bytes
// is not kept, and counts as ErrRefused. If ctx allows more time than a dial may take, a server that has been silent is
// waited for, since it may be coming back.
func (p *Pool) Forward(ctx context.Context, rank uint16, limit int, requests []Request) iter.Seq[Result] {
	return func(yield func(Result) bool) {
		deadline, _ := ctx.Deadline()
		f := &forwarding{
			pool: p, requests: requests, sent: make([]sent, len(requests)), done: make(chan Result, len(requests)),
			call: call{kind: kindRequest, rank: rank, limit: limit}, patient: time.Until(deadline) > dialTimeout,
		}
		f.ctx, f.cancel = context.WithCancel(ctx)
		defer f.close()
		for i := range requests {
			f.send(i)
		}
		for left := len(requests); left > 0; {
			select {
			case <-ctx.Done():
				return
			case r := <-f.done:
				direct := f.sent[r.Index].link != nil
				f.sent[r.Index].link = nil
				if direct && errors.Is(r.Err, ErrUnreachable) {
					f.dial(r.Index, 1)
					continue
				}
				left--
				if !yield(r) {
					return
				}
			}
		}
	}
}

// A forwarding is one call of Forward.
type forwarding struct {
	pool     *Pool
	ctx      context.Context
	cancel   context.CancelFunc
	requests []Request
	call     call // what they share
	patient  bool
	sent     []sent
	done     chan Result
	dialing  sync.WaitGroup
}

// A sent is a request that was put straight on a link, and awaits its answer.
type sent struct {
	link *link
	id   uint64
}

func (f *forwarding) callOf(i int) call {
	c, r := f.call, f.requests[i]
	c.body, c.withdraw, c.patient = r.Body, r.Withdraw, f.patient && !r.Hasty
	return c
}

func (f *forwarding) send(i int) {
	c := f.callOf(i)
	if l := f.pool.linkTo(f.requests[i].Addr, c.patient); l != nil && l.isOpen() {
		if id, err := l.start(c, waiter{c.limit, i, f.done}); err == nil {
			f.sent[i] = sent{l, id}
			return
		}
	}
	f.dial(i, 0)
}

// dial is for a request that may have to wait for a connection.
func (f *forwarding) dial(i, tried int) {
	c := f.callOf(i)
	c.tried = tried
	f.dialing.Go(func() {
		reply, err := f.pool.call(f.ctx, f.requests[i].Addr, c)
		f.done <- Result{i, reply, err}
	})
}

func (f *forwarding) close() {
	f.cancel()
	for i, s := range f.sent {
		if s.link != nil {
			s.link.giveUp(s.id, f.requests[i].Withdraw)
		}
	}
	f.dialing.Wait()
}
