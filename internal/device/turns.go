package device

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/net/dns/dnsmessage"

	"example.com/hopscotch/internal/proxy"
)

// turns shares the places for queries among domains, so that one whose name servers are silent holds up no other.
type turns struct {
	mu      sync.Mutex
	waiting []*turn        // the oldest first
	asking  int            // how many have a place
	sent    map[string]int // how many have had one and are still open, by domain
}

// A turn is one query's.
type turn struct {
	ctx    context.Context // ends if it is crowded out
	cancel context.CancelFunc
	domain string
	come   chan struct{} // closed once it has a place
	placed bool          // it has one now
}

func domainOf(query []byte) string {
	var p dnsmessage.Parser
	p.Start(query) // If this fails, so does the next.
	q, err := p.Question()
	if err != nil {
		return string(query)
	}
	return proxy.Domain(q.Name.String())
}

// join does not wait. The caller must call leave.
func (ts *turns) join(ctx context.Context, query []byte) *turn {
	t := &turn{domain: domainOf(query), come: make(chan struct{})}
	t.ctx, t.cancel = context.WithTimeout(ctx, queryTimeout)
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.waiting = append(ts.waiting, t); len(ts.waiting) > maxWaiting {
		ts.crowdOut()
	}
	ts.advance()
	return t
}

// crowdOut ends the newest query of the domain that has most waiting.
func (ts *turns) crowdOut() {
	counts, most, last := map[string]int{}, 0, 0
	for i, t := range ts.waiting {
		if counts[t.domain]++; counts[t.domain] >= most {
			most, last = counts[t.domain], i
		}
	}
	ts.waiting[last].cancel()
	ts.waiting = slices.Delete(ts.waiting, last, last+1)
}

// advance gives a free place to the oldest query of the domain that has fewest unanswered.
func (ts *turns) advance() {
	if ts.asking == maxAsking || len(ts.waiting) == 0 {
		return
	}
	if ts.sent == nil {
		ts.sent = map[string]int{}
	}
	t := slices.MinFunc(ts.waiting, func(a, b *turn) int { return ts.sent[a.domain] - ts.sent[b.domain] })
	ts.remove(t)
	ts.asking++
	ts.sent[t.domain]++
	t.placed = true
	close(t.come)
}

func (ts *turns) remove(t *turn) {
	ts.waiting = slices.DeleteFunc(ts.waiting, func(other *turn) bool { return other == t })
}

// makeWay gives up t's place, if it has one.
func (ts *turns) makeWay(t *turn) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if t.placed {
		t.placed = false
		ts.asking--
		ts.advance()
	}
}

func (ts *turns) leave(t *turn) {
	t.cancel()
	defer ts.makeWay(t)
	ts.mu.Lock()
	defer ts.mu.Unlock()
	select {
	case <-t.come:
		if ts.sent[t.domain]--; ts.sent[t.domain] == 0 {
			delete(ts.sent, t.domain)
		}
	default:
		ts.remove(t)
	}
}
