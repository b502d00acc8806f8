package rpc

import (
	"context"
	"sync"
	"time"

	"example.com/hopscotch/internal/limit/admission"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/limit/share"
)

// Quick answers requests that take only microseconds, and so are worth neither a goroutine nor a turn at
// the gate. Each connection queues its own, and takes turns at the gate with several at a time.
type Quick interface {
	// Lane says, from a request's first bytes, where it waits.
	Lane(request []byte) Lane
	// Answer sets about answering some calls, each exactly once. It may do that later, from any goroutine.
	// It may change their requests, but not keep the lists.
	Answer(ctx context.Context, calls []Call, requests [][]byte)
}

// A Lane is one of a connection's queues.
type Lane int

const (
	// They go in this order, so that an overloaded server finishes with those whom it has begun to serve.
	Finishing Lane = iota
	Continuing
	Beginning
	// Slow requests go to the Handler.
	Slow
)

const (
	perTurn      = 128
	leastPerLane = perTurn / 16
	// moreFinishing lengthens a turn. To shed one of those requests would waste all that was done for its sender.
	moreFinishing = 3 * perTurn
	maxQuick      = 1 << 20 // requests in all lanes
	// quickWait is how long a request may wait, while those of lower ranks go first.
	// One that is Finishing may wait twice as long.
	quickWait = 2 * time.Second
	rankBands = 64
)

// A Call is a quick request's way back.
type Call struct {
	c  *caller
	id uint64
}

// Owner stands for the caller's address.
func (k Call) Owner() quota.Owner { return k.c.owner }

// Rank returns the request's: see [admission.Priority].
func (k Call) Rank() uint16 { return uint16(k.id >> rankShift) }

// Reply sends a copy of the reply to a request that was valid.
func (k Call) Reply(reply []byte) {
	if !k.c.conn.Proven() {
		k.c.conn.MarkProven()
	}
	k.c.quick.backlog.Served()
	k.end(kindReply, reply)
}

// Withdrawn reports whether the caller no longer waits for a reply. Refuse is then the cheapest.
func (k Call) Withdrawn() bool { return k.c.queued.isWithdrawn(k.id) }

func (k Call) end(how kind, body []byte) {
	k.c.queued.remove(k.id)
	k.c.answer(how, k.id, body)
}

// Refuse says that the request made no sense.
func (k Call) Refuse() { k.end(kindRefused, nil) }

// Shed turns the request away with a hint.
func (k Call) Shed() {
	if k.c.OnShed != nil {
		k.c.OnShed()
	}
	k.end(kindBusy, encodeHint(k.c.quick.backlog.Hint()))
}

// lanes is what all connections' lanes share.
type lanes struct {
	mu      sync.Mutex // also guards each caller's lanes
	places  share.Table
	backlog admission.Backlog
}

type quickRequest struct {
	Call
	body    []byte
	arrived time.Time
}

// A lane has a queue for each band of ranks.
type lane struct {
	bands *[rankBands][]quickRequest // nil until it is needed
	len   int
}

func (l *lane) add(r quickRequest) {
	if l.bands == nil {
		l.bands = new([rankBands][]quickRequest)
	}
	band := &l.bands[int(r.Rank())*rankBands>>16]
	*band, l.len = append(*band, r), l.len+1
}

// take moves up to so many requests that came by some time to a list, the lowest ranks first.
func (l *lane) take(list []quickRequest, most int, by time.Time) []quickRequest {
	for i := 0; i < rankBands && l.len > 0 && most > 0; i++ {
		band, n := l.bands[i], 0
		for n < min(most, len(band)) && !band[n].arrived.After(by) {
			n++
		}
		list = append(list, band[:n]...)
		clear(band[:n])
		l.bands[i], l.len, most = band[n:], l.len-n, most-n
		if n == len(band) { // or an idle connection would keep the room of its deepest queue
			l.bands[i] = nil
		}
	}
	return list
}

// queueQuick queues a request, or sheds it.
func (c *caller) queueQuick(ctx context.Context, lane Lane, id uint64, request []byte) {
	r := quickRequest{Call{c, id}, request, time.Now()}
	c.queued.add(id, nil)
	c.quick.mu.Lock()
	admitted, first := c.quick.places.Take(c.owner, r.Rank()), !c.hasTurn
	if admitted {
		c.lanes[lane].add(r)
		c.hasTurn = true
	}
	c.quick.mu.Unlock()
	if !admitted {
		r.Shed()
	} else if first {
		c.awaitTurn(ctx)
	}
}

func (c *caller) awaitTurn(ctx context.Context) {
	c.gate.Submit(admission.Priority{Known: c.conn.Proven(), Owner: c.owner}, func() { c.takeTurn(ctx) }, c.missTurn)
}

func (c *caller) takeTurn(ctx context.Context) {
	c.quick.mu.Lock()
	now, turn := time.Now(), make([]quickRequest, 0, min(perTurn, c.queuedQuick()))
	for i := range c.lanes { // so that a flood in one lane does not shut the next
		turn = c.lanes[i].take(turn, leastPerLane, now)
	}
	for i := range c.lanes {
		turn = c.lanes[i].take(turn, perTurn-len(turn), now)
	}
	turn = c.lanes[Finishing].take(turn, moreFinishing, now)
	c.quick.places.Give(c.owner, len(turn))
	late := c.takeOlder(now, quickWait)
	c.quick.mu.Unlock()

	shedAll(late)
	calls, requests := make([]Call, 0, len(turn)), make([][]byte, 0, len(turn))
	for _, r := range turn {
		if r.Withdrawn() {
			r.Refuse()
		} else {
			calls, requests = append(calls, r.Call), append(requests, r.body)
		}
	}
	c.Quick.Answer(ctx, calls, requests)

	c.quick.mu.Lock()
	more := c.queuedQuick() > 0
	c.hasTurn = more
	c.quick.mu.Unlock()
	if more {
		c.awaitTurn(ctx)
	}
}

func (c *caller) missTurn() {
	c.quick.mu.Lock()
	missed := c.takeOlder(time.Now(), 0)
	c.hasTurn = false
	c.quick.mu.Unlock()
	shedAll(missed)
}

// queuedQuick and takeOlder are called with the lanes' lock held.
func (c *caller) queuedQuick() (n int) {
	for _, l := range c.lanes {
		n += l.len
	}
	return n
}

// takeOlder removes the requests that have waited for so long, or twice that if they are Finishing.
func (c *caller) takeOlder(now time.Time, wait time.Duration) (taken []quickRequest) {
	for i := range c.lanes {
		by := now.Add(-wait)
		if Lane(i) == Finishing {
			by = by.Add(-wait)
		}
		taken = c.lanes[i].take(taken, maxQuick, by)
	}
	c.quick.places.Give(c.owner, len(taken))
	return taken
}

func shedAll(requests []quickRequest) {
	for _, r := range requests {
		r.Shed()
	}
}
