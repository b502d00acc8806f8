// Package wave tells a wave of blocks from the faults of single paths. A fault hits one person, or one
// relay. A wave hits everyone at many relays at once, so its victims need not wait for it to pass.
//
// It goes by what clients claim, and any of them may lie. So a relay counts only on the word of several people,
// who must have paid to join its home, and who could have had it blocked anyway. It has no clock of its own.
package wave

import (
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
)

const (
	// A relay is hit if so many people have lately claimed that it is blocked.
	people = 3
	// A wave has hit one relay in oneIn of those in service, and at least leastRelays.
	oneIn, leastRelays = 100, 8
)

// A Gauge holds one member's recent claims, a few for each relay. The zero Gauge is ready, and safe for concurrent use.
type Gauge struct {
	mu      sync.Mutex
	relays  map[record.Key]claims
	hit     int
	counted time.Time // when hit was last counted afresh
}

type claim struct {
	identity record.Key
	at       time.Time
}

// claims are the latest about one relay, each from another identity, the oldest first.
type claims []claim

func (l claims) hit(now time.Time) bool {
	return len(l) >= people && now.Sub(l[len(l)-people].at) <= timing.WaveLife
}

// Claim notes that an identity finds its home's relay blocked.
func (g *Gauge) Claim(now time.Time, identity, relay record.Key) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.expire(now); g.relays == nil {
		g.relays = map[record.Key]claims{}
	}
	before := g.relays[relay].hit(now)
	list := append(slices.DeleteFunc(g.relays[relay], func(c claim) bool { return c.identity == identity }), claim{identity, now})
	if !before && list.hit(now) {
		g.hit++
	}
	g.relays[relay] = slices.Delete(list, 0, max(0, len(list)-people))
}

// Hits reports whether there is a wave, and someone other than identity has claimed that relay is in it.
func (g *Gauge) Hits(now time.Time, identity, relay record.Key, inService int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.expire(now)
	return g.hit >= max(leastRelays, inService/oneIn) && slices.ContainsFunc(g.relays[relay], func(c claim) bool { return c.identity != identity })
}

// expire forgets old claims, once a second at most.
func (g *Gauge) expire(now time.Time) {
	if now.Sub(g.counted) < time.Second {
		return
	}
	g.hit, g.counted = 0, now
	for relay, list := range g.relays {
		list = slices.DeleteFunc(list, func(c claim) bool { return now.Sub(c.at) > timing.ClaimLife })
		switch g.relays[relay] = list; {
		case len(list) == 0:
			delete(g.relays, relay)
		case list.hit(now):
			g.hit++
		}
	}
}
