package nameserver

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/gatewaydns"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/message"
)

// Resolvers' networks share each of these bounds, so that a flood crowds out only what comes by the same resolver.
const (
	// maxHeld bounds the memory of all exchanges. Each, and each of its parts, costs so much beside its bytes.
	maxHeld, exchangeCost, partCost = 64 << 20, 560, 64
	// maxAge is how long one is kept at most.
	maxAge = 2 * time.Minute
	// So many requests are opened in a second, and served at once. That leaves most of a gateway to its fronts.
	maxRate, maxServing = 1000, 512
	// So many answers wait for their replies, each for hold at most. Resolvers soon ask again, and then give up.
	maxHolding, hold = maxQueries / 2, 250 * time.Millisecond
)

// An exchange is a request that is arriving, and then its reply.
type exchange struct {
	id     uint64
	expiry *time.Timer
	memory *quota.Claim
	count  uint8
	parts  []part // nil once it has them all
	done   chan struct{}
	reply  []byte // once it is done; nil if it was dropped
}

type part struct {
	index uint8
	bytes []byte
}

// exchanges are all that a server remembers.
type exchanges struct {
	Config
	memory, serving, holding *quota.Pool
	opening                  *quota.Rate
	workers                  sync.WaitGroup

	mu   sync.Mutex
	byID map[uint64]*exchange
}

func newExchanges(cfg Config) *exchanges {
	return &exchanges{
		Config: cfg, byID: map[uint64]*exchange{}, opening: quota.NewRate(maxRate * quota.MaxPiece),
		memory: quota.NewPool(maxHeld), serving: quota.NewPool(maxServing), holding: quota.NewPool(maxHolding),
	}
}

// answer is for a resolver that has proved its address. It may wait for as long as hold. The context is the server's.
func (x *exchanges) answer(ctx context.Context, resolver quota.Owner, q gatewaydns.Query) gatewaydns.Answer {
	e, whole := x.take(ctx, resolver, q)
	if e == nil {
		return gatewaydns.Answer{State: gatewaydns.Dropped}
	} else if whole {
		x.await(ctx, resolver, e)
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

func (x *exchanges) await(ctx context.Context, resolver quota.Owner, e *exchange) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if place := x.holding.Take(resolver, cancel); place != nil {
		defer place.Close()
		host.Await(ctx, hold, e.done, nil)
	}
}

// take keeps a query's part, and begins to serve the request if that was its last. It returns the exchange, if there is one.
func (x *exchanges) take(ctx context.Context, resolver quota.Owner, q gatewaydns.Query) (e *exchange, whole bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if e = x.byID[q.Exchange]; e == nil && q.Parts == 0 {
		return nil, false
	} else if e == nil {
		e = x.begin(resolver, q)
	}
	at, has := slices.BinarySearchFunc(e.parts, q.Index, func(p part, index uint8) int { return cmp.Compare(p.index, index) })
	if has || e.parts == nil || q.Parts != e.count {
		return e, e.parts == nil
	} else if !x.charge(e, partCost+len(q.Part)) {
		return nil, false
	}
	if e.parts = slices.Insert(e.parts, at, part{q.Index, q.Part}); len(e.parts) < int(e.count) {
		return e, false
	}
	var request []byte
	for _, p := range e.parts {
		request = append(request, p.bytes...)
	}
	e.parts = nil
	ctx, cancel := context.WithCancel(ctx)
	place := x.serving.Take(resolver, cancel)
	if place == nil {
		cancel()
		x.OnShed()
		x.forget(e)
		return nil, false
	}
	x.workers.Go(func() {
		defer cancel()
		defer place.Close()
		x.serve(ctx, resolver, e, request)
	})
	return e, true
}

func (x *exchanges) serve(ctx context.Context, resolver quota.Owner, e *exchange, sealed []byte) {
	defer close(e.done)
	if x.opening.Wait(ctx, resolver, quota.MaxPiece) != nil {
		x.OnShed()
		return
	}
	request, secrets, err := x.Box.Open(x.Network, gatewaydns.SealLabel, sealed)
	if err != nil {
		return
	}
	reply := message.ReplyCipher(secrets).Seal(nil, nil, x.Answer(ctx, request), nil)
	x.mu.Lock()
	defer x.mu.Unlock()
	if len(reply) <= gatewaydns.MaxReply && x.charge(e, len(reply)) {
		e.reply = reply
	}
}

// begin adds an exchange. Its resolver's oldest make room for it. The lock must be held, as for the next two.
func (x *exchanges) begin(resolver quota.Owner, q gatewaydns.Query) *exchange {
	e := &exchange{id: q.Exchange, count: q.Parts, parts: []part{}, done: make(chan struct{})}
	x.byID[e.id], e.memory = e, x.memory.Open(slices.Concat(resolver, quota.Owner{quota.Queue}), func() { x.forget(e) })
	e.expiry = time.AfterFunc(maxAge, func() {
		x.mu.Lock()
		defer x.mu.Unlock()
		x.forget(e)
	})
	x.charge(e, exchangeCost)
	return e
}

// charge counts more bytes for an exchange, or forgets it if there is no room.
func (x *exchanges) charge(e *exchange, bytes int) bool {
	ok := e.memory.Grow(int64(bytes))
	if !ok {
		x.forget(e)
	}
	return ok
}

func (x *exchanges) forget(e *exchange) {
	e.expiry.Stop()
	e.memory.Close()
	if x.byID[e.id] == e {
		delete(x.byID, e.id)
	}
}
