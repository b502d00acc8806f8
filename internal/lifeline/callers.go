package lifeline

import (
	"container/list"
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/uplink"
)

const (
	// streamsEach lets a caller dial again before giving up a stream that is late.
	streamsEach = 2
	// burst is what a caller may have at once, beyond the rate.
	burst = 128 << 10
	// tenure is how long a caller keeps a place that others want. Most need it for less.
	tenure = 30 * time.Second
)

// callers are the passes in use. When there are too many, those of the oldest week make way at once for a newer one, so
// that saved passes keep nobody out. Otherwise the one that came first does after its tenure, so that nobody
// can keep others out by staying. It is safe for concurrent use.
type callers struct {
	limits Limits

	mu       sync.Mutex
	bySerial map[pass.Serial]*caller
	byWeek   map[pass.Week]*list.List // of *caller, in the order that they came; none is empty
}

type caller struct {
	account
	since  time.Time
	pace   *rate.Limiter
	group  uplink.GroupID // by which portals share fairly. It is random, so they cannot link two visits
	places []*place       // the oldest first
	entry  *list.Element
}

// A place is held by one stream.
type place struct {
	callers *callers
	caller  *caller
	evict   func()
}

func newCallers(limits Limits) *callers {
	return &callers{limits: limits, bySerial: map[pass.Serial]*caller{}, byWeek: map[pass.Week]*list.List{}}
}

// stays yields how long each caller has been here.
func (cs *callers) stays(yield func(time.Duration) bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, c := range cs.bySerial {
		if !yield(time.Since(c.since)) {
			return
		}
	}
}

// enter returns a place for one more stream, or nil. Evict must not block.
func (cs *callers) enter(of account, evict func()) *place {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c := cs.bySerial[of.serial]
	if c == nil {
		if len(cs.bySerial) >= cs.limits.MaxClients && !cs.makeWayFor(of.week) {
			return nil
		}
		c = &caller{account: of, since: time.Now(), pace: rate.NewLimiter(rate.Limit(cs.limits.Rate), burst)}
		rand.Read(c.group[:])
		if cs.byWeek[of.week] == nil {
			cs.byWeek[of.week] = list.New()
		}
		cs.bySerial[of.serial], c.entry = c, cs.byWeek[of.week].PushBack(c)
	}
	p := &place{cs, c, evict}
	if c.places = append(c.places, p); len(c.places) > streamsEach {
		cs.remove(c.places[0]).evict()
	}
	return p
}

// makeWayFor evicts a caller, if any must yield to a pass of that week. The lock must be held.
func (cs *callers) makeWayFor(newcomer pass.Week) bool {
	for _, week := range slices.Sorted(maps.Keys(cs.byWeek)) {
		first := cs.byWeek[week].Front().Value.(*caller)
		if week < newcomer || time.Since(first.since) >= tenure {
			for len(first.places) > 0 {
				cs.remove(first.places[0]).evict()
			}
			return true
		}
	}
	return false
}

// remove returns p, which may have been removed already. The lock must be held.
func (cs *callers) remove(p *place) *place {
	c := p.caller
	if i := slices.Index(c.places, p); i >= 0 {
		if c.places = slices.Delete(c.places, i, i+1); len(c.places) == 0 {
			delete(cs.bySerial, c.serial)
			cs.byWeek[c.week].Remove(c.entry)
			maps.DeleteFunc(cs.byWeek, func(_ pass.Week, l *list.List) bool { return l.Len() == 0 })
		}
	}
	return p
}

func (p *place) leave() {
	p.callers.mu.Lock()
	defer p.callers.mu.Unlock()
	p.callers.remove(p)
}
