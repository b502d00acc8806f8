package calls

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/punch"
)

const (
	// pace is the least time between two requests of one sort to a gateway. In a wave each then carries many calls.
	pace = 100 * time.Millisecond
	// retry is the pause after a failure, and between looks at the roster.
	retry = time.Second
)

// A Gateway takes a portal's requests.
type Gateway interface {
	Collect(context.Context, *control.Collect) (*control.Calls, error)
	Close()
}

// Collect keeps a request open at each listed gateway, until ctx ends. It does so even with no relay,
// since a portal that is out of their reach must know better than to offer its siblings room.
func (e *Exchange) Collect(ctx context.Context, network *record.Network, connect func(record.Gateway) Gateway) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	var kept sync.Map
	gateways := func() []record.Gateway {
		if roster := network.Roster(); len(roster.STUN) > 0 {
			return roster.Gateways
		}
		e.noteCollected() // Nobody can call.
		return nil
	}
	for ; ctx.Err() == nil; host.Sleep(ctx, retry) {
		for _, listed := range gateways() {
			if _, has := kept.LoadOrStore(listed, true); !has {
				tasks.Go(func() {
					defer kept.Delete(listed)
					g := connect(listed)
					defer g.Close()
					e.collectAt(ctx, g, listed.URL, func() bool { return slices.Contains(gateways(), listed) })
				})
			}
		}
	}
}

func (e *Exchange) collectAt(ctx context.Context, g Gateway, name string, listed func() bool) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	receipts := make(chan control.NumberedReceipt, control.MaxCalls)
	tasks.Go(func() { deliver(ctx, g, receipts) })
	for after := uint64(0); listed() && ctx.Err() == nil; {
		began := time.Now()
		calls, err := g.Collect(ctx, &control.Collect{After: after})
		if err != nil {
			host.Sleep(ctx, retry)
			continue
		}
		after = calls.Last
		e.noteCollected()
		for _, c := range calls.Waiting {
			r, port := e.callee(&c.Call)
			if r == nil { // It is a sibling's, or junk.
				continue
			}
			tasks.Go(func() {
				receipt, err := e.pass(ctx, name, r, &c.Call, port)
				if err == punch.ErrCrowded && len(receipts) < cap(receipts)/2 { // A flood's refusals leave room for receipts.
					receipt, err = punch.Refusal(&c.Call, r.contact), nil
				}
				if err == nil {
					select {
					case receipts <- control.NumberedReceipt{Number: c.Number, Receipt: receipt}:
					default: // The client will call again.
					}
				}
			})
		}
		// The second term holds a gateway to 10,000 calls a second, which bounds what its junk can cost.
		host.Sleep(ctx, max(pace, time.Duration(len(calls.Waiting))*100*time.Microsecond)-time.Since(began))
	}
}

func (e *Exchange) noteCollected() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.collected = time.Now()
}

// deliver sends receipts to a gateway until ctx ends.
func deliver(ctx context.Context, g Gateway, receipts <-chan control.NumberedReceipt) {
	for {
		var q control.Collect
		select {
		case <-ctx.Done():
			return
		case first := <-receipts:
			for q.Receipts = append(q.Receipts, first); len(receipts) > 0 && len(q.Receipts) < control.MaxCalls; {
				q.Receipts = append(q.Receipts, <-receipts)
			}
		}
		began := time.Now()
		g.Collect(ctx, &q) // If they are lost, the clients call again.
		host.Sleep(ctx, pace-time.Since(began))
	}
}
