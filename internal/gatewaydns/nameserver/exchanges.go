package nameserver

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/gatewaydns"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
)

const (
	// maxHeld bounds the memory of all exchanges. Past it the oldest is forgotten. Each, and each part, counts overhead more than its bytes.
	maxHeld, overhead = 64 << 20, 320
	// maxAge is how long one is kept at most.
	maxAge = 2 * time.Minute
	// So many requests are opened in a second, and served at once. That leaves most of a gateway to its fronts.
	maxRate, maxServing = 1000, 512
	// hold is how long an answer waits for the reply. Resolvers soon ask again, and then give up.
	hold = 250 * time.Millisecond
)

// An exchange is a request that is arriving, and then its reply.
type exchange struct {
	id    uint64
	began time.Time
	held  int
	count uint8
	parts map[uint8][]byte // nil once it has them all
	done  chan struct{}
	reply []byte // once it is done; nil if it was dropped
}

// exchanges are all that a server remembers.
type exchanges struct {
	Config
	opening *rate.Limiter
	serving errgroup.Group

	mu    sync.Mutex
	byID  map[uint64]*exchange
	byAge []*exchange
	held  int
}

func newExchanges(cfg Config) *exchanges {
	x := &exchanges{Config: cfg, opening: rate.NewLimiter(maxRate, maxRate), byID: map[uint64]*exchange{}}
	x.serving.SetLimit(maxServing)
	return x
}

// answer may wait for as long as hold.
func (x *exchanges) answer(ctx context.Context, q gatewaydns.Query) gatewaydns.Answer {
	e, whole := x.take(ctx, q)
	if e == nil {
		return gatewaydns.Answer{State: gatewaydns.Dropped}
	} else if whole {
		host.Await(ctx, hold, e.done, nil)
	}
	select {
	case <-e.done:
	default:
		return gatewaydns.Answer{State: gatewaydns.Pending}
	}
	if int64(q.Offset) >= int64(len(e.reply)) {
		return gatewaydns.Answer{State: gatewaydns.Dropped}
	}
	rest := e.reply[q.Offset:]
	return gatewaydns.Answer{State: gatewaydns.Ready, Size: uint32(len(e.reply)), Piece: rest[:min(len(rest), gatewaydns.PieceSize)]}
}

// take keeps a query's part, and begins to serve the request if that was its last. It returns the exchange, if there is one.
func (x *exchanges) take(ctx context.Context, q gatewaydns.Query) (e *exchange, whole bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if e = x.byID[q.Exchange]; e == nil && q.Parts == 0 {
		return nil, false
	} else if e == nil {
		e = &exchange{id: q.Exchange, began: time.Now(), count: q.Parts, parts: map[uint8][]byte{}, done: make(chan struct{})}
		x.byID[e.id], x.byAge = e, append(x.byAge, e)
		x.charge(e, overhead)
	}
	if _, has := e.parts[q.Index]; has || e.parts == nil || q.Parts != e.count {
		return e, e.parts == nil
	}
	e.parts[q.Index] = q.Part
	if x.charge(e, overhead+len(q.Part)); len(e.parts) < int(e.count) {
		return e, false
	}
	var request []byte
	for i := range e.count {
		request = append(request, e.parts[i]...)
	}
	if e.parts = nil; !x.opening.Allow() || !x.serving.TryGo(func() error { x.serve(ctx, e, request); return nil }) {
		x.OnShed()
		close(e.done)
	}
	return e, true
}

func (x *exchanges) serve(ctx context.Context, e *exchange, sealed []byte) {
	defer close(e.done)
	request, secrets, err := x.Box.Open(x.Network, gatewaydns.SealLabel, sealed)
	if err != nil {
		return
	}
	reply := message.ReplyCipher(secrets).Seal(nil, nil, x.Answer(ctx, request), nil)
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.byID[e.id] == e && len(reply) <= gatewaydns.MaxReply {
		e.reply = reply
		x.charge(e, len(reply))
	}
}

// charge counts more bytes for an exchange, and forgets the oldest as needed. The lock must be held.
func (x *exchanges) charge(e *exchange, bytes int) {
	e.held += bytes
	x.held += bytes
	for len(x.byAge) > 0 && (x.held > maxHeld || time.Since(x.byAge[0].began) > maxAge) {
		delete(x.byID, x.byAge[0].id)
		x.held -= x.byAge[0].held
		x.byAge[0], x.byAge = nil, x.byAge[1:]
	}
}
