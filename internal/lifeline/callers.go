package lifeline

import (
	"container/list"
	"crypto/rand"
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

// callers are the passes in use. When there are too many, the one that came first makes way
// after its tenure, so that nobody can keep others out by staying. It is safe for concurrent use.
type callers struct {
	limits Limits

	mu       sync.Mutex
	bySerial map[pass.Serial]*caller
	byAge    list.List // of *caller, the oldest first
}

type caller struct {
	serial pass.Serial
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
	return &callers{limits: limits, bySerial: map[pass.Serial]*caller{}}
}

// enter returns a place for one more stream, or nil. Evict must not block.
func (cs *callers) enter(serial pass.Serial, evict func()) *place {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c := cs.bySerial[serial]
	if c == nil {
		if len(cs.bySerial) >= cs.limits.MaxClients && !cs.evictOldest() {
			return nil
		}
		c = &caller{serial: serial, since: time.Now(), pace: rate.NewLimiter(rate.Limit(cs.limits.Rate), burst)}
		rand.Read(c.group[:])
		cs.bySerial[serial], c.entry = c, cs.byAge.PushBack(c)
	}
	p := &place{cs, c, evict}
	if c.places = append(c.places, p); len(c.places) > streamsEach {
		cs.remove(c.places[0]).evict()
	}
	return p
}

func (cs *callers) evictOldest() bool {
	oldest := cs.byAge.Front().Value.(*caller)
	if time.Since(oldest.since) < tenure {
		return false
	}
	for len(oldest.places) > 0 {
		cs.remove(oldest.places[0]).evict()
	}
	return true
}

// remove returns p, which may have been removed already. The lock must be held.
func (cs *callers) remove(p *place) *place {
	c := p.caller
	if i := slices.Index(c.places, p); i >= 0 {
		if c.places = slices.Delete(c.places, i, i+1); len(c.places) == 0 {
			delete(cs.bySerial, c.serial)
			cs.byAge.Remove(c.entry)
		}
	}
	return p
}

func (p *place) leave() {
	p.callers.mu.Lock()
	defer p.callers.mu.Unlock()
	p.callers.remove(p)
}
