// Package holds keeps some of a CDN's connections to a gateway or lifeline free.
//
// A request that is held for want of news takes one of them. A CDN may allow few, and refuse or queue all other
// requests, which the server then never sees. What it does see is that the number in progress has stopped rising.
// It takes that number for a ceiling, and answers the oldest holds early. Their clients poll. If the number had only
// run out of clients, that costs next to nothing. It trusts nobody's word. See journal/2320.
package holds

import (
	"container/list"
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// leastCeiling is the fewest connections that a front is expected to allow.
	leastCeiling = 4
	// The number is sampled at each tick. It has stopped if it is within an eighth of its recent highest at flatTicks, and passes that at none.
	tick        = 25 * time.Millisecond
	windowTicks = 40
	flatTicks   = 6
	// A ceiling is tested now and then, and when there are a quarter more streams. The wait doubles each time that it holds.
	firstTest, lastTest = 2 * time.Second, 16 * time.Second
	// One connection is kept free for so many requests a second. Polls come evenly, and so need fewer.
	requestsEach, pollsEach = 4, 16
	// But only so many are, and an eighth of the ceiling, or a false one would have busy clients poll.
	mostFree = 64
)

// FreedWithin is how soon after a ceiling is reached some connections are free.
const FreedWithin = (flatTicks + 3) * tick

// A Table has the requests in progress, in one pool for the whole front and one for each of its nodes,
// since either may have a limit. It is safe for concurrent use.
type Table struct {
	mu      sync.Mutex
	pools   map[netip.Addr]*pool // the whole front's is under the zero address
	streams map[netip.Addr]int   // likewise, by the node through which each was opened
}

// New returns an empty Table.
func New() *Table {
	return &Table{streams: map[netip.Addr]int{}, pools: map[netip.Addr]*pool{}}
}

type pool struct {
	name    netip.Addr
	busy    list.List // of *hold, the oldest first
	watched bool      // it is being sampled

	present, previous window
	flat              int // ticks since the number was last higher than it has lately been

	passed int // requests that have come in those ticks
	unseen int // connections beyond the ceiling that they have shown: see findCeiling

	ceiling int           // zero if none is known
	testing bool          // no hold is ended, until the number stops rising
	wait    time.Duration // between tests
	testAt  time.Time
	streams int // the fewest since the last test
}

type window struct {
	ticks          int
	highest        int
	arrived, ended int // requests, and holds that were ended early
}

type hold struct {
	end   context.CancelFunc
	ended bool
	pools []*pool // the whole front's, and then its node's
}

// Enter counts a request that has come through a node, until leave is called. It calls end, which must not block, if it should wait no longer.
func (hs *Table) Enter(node netip.Addr, end context.CancelFunc) (leave func()) {
	h := &hold{end: end}
	hs.mu.Lock()
	defer hs.mu.Unlock()
	var places []*list.Element
	for _, name := range slices.Compact([]netip.Addr{{}, node}) {
		p := hs.pools[name]
		if p == nil {
			p = &pool{name: name}
			hs.pools[name] = p
		}
		h.pools, places = append(h.pools, p), append(places, p.add(h))
		if !p.watched && p.busy.Len() >= leastCeiling {
			p.watched = true
			time.AfterFunc(tick, func() { hs.sample(p) })
		}
	}
	return func() {
		hs.mu.Lock()
		defer hs.mu.Unlock()
		for i, p := range h.pools {
			p.busy.Remove(places[i])
			hs.prune(p)
		}
	}
}

// Count adds n to the streams of a node: those who have a request in progress there, or are between two.
func (hs *Table) Count(node netip.Addr, n int) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	for _, name := range slices.Compact([]netip.Addr{{}, node}) {
		hs.streams[name] += n
		if hs.streams[name] == 0 {
			delete(hs.streams, name)
		}
	}
}

// prune forgets a pool that is not in use. The lock must be held.
func (hs *Table) prune(p *pool) {
	if p.busy.Len() == 0 && !p.watched {
		delete(hs.pools, p.name)
	}
}

// sample runs at each tick, for as long as a pool has a ceiling or may be at one.
func (hs *Table) sample(p *pool) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	streams := hs.streams[netip.Addr{}]
	p.findCeiling(streams, hs.streams[p.name])
	p.makeRoom()
	p.watched = streams >= leastCeiling && (p.ceiling > 0 && p.highest() > 1 || p.busy.Len() >= leastCeiling)
	if p.watched {
		time.AfterFunc(tick, func() { hs.sample(p) })
		return
	}
	p.present, p.previous, p.flat, p.ceiling, p.testing = window{}, window{}, 0, 0, false
	hs.prune(p)
}

func (p *pool) add(h *hold) *list.Element {
	busy := p.busy.Len() + 1
	if busy > p.highest() {
		p.flat, p.passed = 0, 0
	}
	if p.ceiling > 0 && busy > p.ceiling {
		p.ceiling, p.testing, p.wait = busy, true, 0
	}
	p.passed++
	p.present.arrived++
	p.present.highest = max(p.present.highest, busy)
	return p.busy.PushBack(h)
}

func (p *pool) highest() int {
	return max(p.present.highest, p.previous.highest)
}

// findCeiling takes the number of all streams, and of those that use this pool. While those all fit, as when a wave
// has all arrived, the requests that come without a rise have connections already, and need no more freed for them.
func (p *pool) findCeiling(streams, own int) {
	busy, highest := p.busy.Len(), p.highest()
	p.streams = min(p.streams, streams)
	nearHighest := busy >= max(leastCeiling, highest-highest/8)
	switch {
	case p.testing:
		p.flat++
	case p.ceiling == 0 || p.present.ended+p.previous.ended == 0: // The limit may have been lowered.
		if nearHighest {
			p.flat++
		}
	case time.Now().After(p.testAt) || streams > p.streams+p.streams/4:
		p.testing, p.flat = true, 0
	default:
		p.flat = 0
	}
	if p.flat >= flatTicks {
		if !p.testing {
			p.ceiling, p.wait = highest, 0
		}
		p.wait = min(max(2*p.wait, firstTest), lastTest)
		p.unseen = p.passed * windowTicks / flatTicks / requestsEach
		p.testAt = time.Now().Add(p.wait).Truncate(p.wait) // Pools that share a limit are tested together.
		p.testing, p.flat, p.streams = false, 0, streams
	}
	if own > p.ceiling+p.ceiling/8 { // Some are always between two requests.
		p.unseen = 0
	}
	if p.flat == 0 {
		p.passed = 0
	}
	p.present.ticks++
	if p.present.ticks == windowTicks {
		p.previous, p.present = p.present, window{highest: busy}
	}
}

// room returns how many requests may be held under the ceiling.
func (p *pool) room() int {
	free := min(1+max(p.present.needs()-p.unseen, p.previous.needs()-p.unseen, 0), mostFree+p.ceiling/8)
	return max(p.ceiling-free, p.ceiling/4)
}

func (w window) needs() int { return (w.arrived-w.ended)/requestsEach + w.ended/pollsEach }

// makeRoom ends the oldest holds. The whole front's pool spares those of a node that is being tested, or it could hide that node's room.
func (p *pool) makeRoom() {
	if p.ceiling == 0 || p.testing {
		return
	}
	over := p.busy.Len() - p.room()
	for oldest := p.busy.Front(); oldest != nil && over > 0; oldest = oldest.Next() {
		switch h := oldest.Value.(*hold); {
		case h.ended:
			over--
		case !h.pools[len(h.pools)-1].testing:
			h.end()
			h.ended, over = true, over-1
			for _, in := range h.pools {
				in.present.ended++
			}
		}
	}
}
