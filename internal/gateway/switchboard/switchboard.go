// Package switchboard is where clients' calls to relays behind NAT wait for a portal. A gateway
// cannot dial a portal, so each portal keeps a request open here, and brings the receipts back.
//
// It can read no call. It trusts no caller, and a portal only to answer for its own operator.
package switchboard

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

const (
	// slots is how many calls may wait. The oldest makes way, so a flood must
	// bring this many in the time of one honest call before it fails any.
	slots = 1 << 14
	// maxPasses bounds the bytes of those in one answer to a portal.
	maxPasses = 1 << 20
	// callWait is how long a call waits for its receipt, and collectWait how long a portal waits for calls.
	callWait, collectWait = 4 * time.Second, 5 * time.Second
)

// A Board holds the calls. It is safe for concurrent use.
type Board struct {
	network *record.Network
	self    record.Key

	mu      sync.Mutex
	last    uint64 // the number of the newest call
	waiting [slots]*call
	arrived map[record.Key]*host.Notifier // by operator
}

type call struct {
	control.NumberedCall
	receipt *message.Receipt // set before done is closed
	done    chan struct{}
}

// New returns an empty board. Its numbers start at random, so that those of an earlier run mean nothing.
func New(network *record.Network, gateway record.Key) *Board {
	return &Board{network: network, self: gateway, last: slots + rand.Uint64N(1<<62), arrived: map[record.Key]*host.Notifier{}}
}

// Answer answers a message.Call or a control.Collect.
func (b *Board) Answer(ctx context.Context, req *message.RawRequest) message.Reply {
	var (
		c       message.Call
		signed  control.Signed
		collect control.Collect
	)
	roster := b.network.Roster()
	if req.Kind == message.KindCall && req.Decode(&c) == nil && slices.ContainsFunc(roster.Portals, func(p record.Portal) bool { return p.Operator == c.Operator }) {
		return b.place(ctx, c)
	}
	// A replay here takes nothing away, and shows the front only what it has seen. So the time need not be checked.
	own, _ := roster.GatewayByKey(b.self) // An entry from before gateways had keys has none.
	if req.Kind == message.KindCollect && req.Decode(&signed) == nil {
		if portal, listed := roster.Portal(signed.From); listed && signed.Verify(b.network.ID(), &collect) == nil && collect.Gateway == own.Key {
			return message.Answer(b.collect(ctx, portal.Operator, &collect))
		}
	}
	return message.Decline(message.Refused, "that is not for or from a listed portal")
}

func (b *Board) place(ctx context.Context, m message.Call) message.Reply {
	b.mu.Lock()
	b.last++
	c := &call{NumberedCall: control.NumberedCall{Number: b.last, Call: m}, done: make(chan struct{})}
	b.end(b.waiting[c.Number%slots])
	b.waiting[c.Number%slots] = c
	b.notifier(m.Operator).Notify()
	b.mu.Unlock()

	host.Await(ctx, callWait, c.done, nil)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.end(c); c.receipt == nil {
		return message.Later(time.Second, "no portal has brought a receipt")
	}
	return message.Answer(c.receipt)
}

// end takes a call off the board, if it is there. The lock must be held.
func (b *Board) end(c *call) {
	if c != nil && b.waiting[c.Number%slots] == c {
		b.waiting[c.Number%slots] = nil
		close(c.done)
	}
}

// notifier is called with the lock held.
func (b *Board) notifier(operator record.Key) *host.Notifier {
	if b.arrived[operator] == nil {
		b.arrived[operator] = new(host.Notifier)
	}
	return b.arrived[operator]
}

func (b *Board) collect(ctx context.Context, operator record.Key, q *control.Collect) *control.Calls {
	if len(q.Receipts) > 0 {
		b.deliver(operator, q.Receipts)
		return &control.Calls{Last: q.After}
	}
	calls, arrived := b.since(q.After, operator)
	if len(calls.Waiting) == 0 && host.Await(ctx, collectWait, arrived, nil) {
		calls, _ = b.since(calls.Last, operator)
	}
	return calls
}

// since returns an operator's calls after some number, and a channel that is closed at its next.
func (b *Board) since(after uint64, operator record.Key) (*control.Calls, <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	calls := &control.Calls{Last: b.last - min(b.last-after, slots)}
	for passes := 0; calls.Last < b.last && len(calls.Waiting) < control.MaxCalls && passes < maxPasses; {
		calls.Last++
		if c := b.waiting[calls.Last%slots]; c != nil && c.Call.Operator == operator {
			calls.Waiting = append(calls.Waiting, c.NumberedCall)
			passes += len(c.Call.Pass)
		}
	}
	return calls, b.notifier(operator).Next()
}

func (b *Board) deliver(operator record.Key, receipts []control.NumberedReceipt) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, r := range receipts {
		if c := b.waiting[r.Number%slots]; c != nil && c.Number == r.Number && c.Call.Operator == operator {
			c.receipt = &r.Receipt
			b.end(c)
		}
	}
}
