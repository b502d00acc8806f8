package bundler

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
)

// A wave can take longer to decide than a gateway waits. A caller that is far back, or runs out of Patience, is then told when its turn
// is near, and its move keeps its place meanwhile. So a person sends a move about twice, however long the queue is.

const (
	// tick is how often waits are ended and the members are woken again, while any move is held.
	tick = 100 * time.Millisecond
	// A long queue is swept less often, and a part at a time.
	pausePerMove, sweptTogether = time.Microsecond, 1024
	// maxPutOff leaves a move time to be signed again before it expires.
	maxPutOff = 12 * time.Second

	// paceMemory is about how long the ledger's rate is averaged over.
	paceMemory = 2 * time.Second
	// leastPace, in moves a second, stands in for the rate of a ledger that has been idle or stalled.
	leastPace = 20_000
)

// A pace is the rate at which the ledger has lately decided moves.
type pace struct {
	mu     sync.Mutex
	at     time.Time
	lately float64 // each counts for less as it ages
}

// count adds some that have just been decided, and returns the rate.
func (p *pace) count(moves int) float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	p.at, p.lately = now, p.lately*math.Exp(-now.Sub(p.at).Seconds()/paceMemory.Seconds())+float64(moves)
	return p.lately / paceMemory.Seconds()
}

func (p *pace) timeFor(moves int) time.Duration {
	return time.Duration(float64(moves) / max(p.count(0), leastPace) * float64(time.Second))
}

// turnAfter returns when to come back for a move that has so many ahead of it. It is better to come early and wait, than late.
func (q *Queue) turnAfter(ahead int) time.Duration { return min(q.pace.timeFor(ahead)*2/3, maxPutOff) }

// putOff has h held until its owner has had time to come back for its turn, and returns their hint.
func (h *held) putOff(now time.Time, turn time.Duration) time.Duration {
	hint := max(0, min(turn, h.expires.Sub(now)-Patience))
	h.due = now.Add(hint)
	h.keep(now, hint+Patience)
	return hint
}

func (q *Queue) keepSweeping(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-q.filled:
		}
		for left := 1; left > 0 && host.Sleep(ctx, max(tick, time.Duration(left)*pausePerMove)); {
			left = q.sweep()
			q.wake()
		}
	}
}

// sweep ends the waits that have lasted too long, and forgets old moves. It returns how many may be left.
func (q *Queue) sweep() int {
	q.mu.RLock()
	order := q.order // Others only append to it.
	q.mu.RUnlock()
	left := make([]*held, 0, q.Len())
	for some := range slices.Chunk(order, sweptTogether) {
		var late []decision
		now, turn := time.Now(), q.turnAfter(len(left))
		q.mu.Lock()
		for _, h := range some {
			if h.stage != gone && !now.Before(h.until) {
				q.forget(h)
			}
			if h.stage != gone {
				left, late = append(left, h), h.putOffLate(late, now, turn)
			}
		}
		q.mu.Unlock()
		q.tell(late)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.order = append(left, q.order[len(order):]...)
	if len(q.held) == 0 { // Neither gives back the memory of a wave by itself.
		q.held, q.order = map[name]*held{}, nil
	}
	return len(q.order)
}

// putOffLate adds to a list those who have waited too long for a move whose turn is some time away.
func (h *held) putOffLate(list []decision, now time.Time, turn time.Duration) []decision {
	n := 0
	for n < len(h.waiters) && !now.Before(h.waiters[n].until) {
		n++
	}
	if n == 0 {
		return list
	}
	late := decision{Result: Result{Verdict: Late, Retry: h.putOff(now, turn)}, waiters: h.waiters[:n]}
	h.waiters = h.waiters[n:]
	if len(h.waiters) == 0 {
		h.waiters = nil // so that their requests can be freed
	}
	return append(list, late)
}
