package council

import (
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/seating"
)

const (
	// probeInterval is the least time between two questions about one relay.
	probeInterval = time.Second
	// reportGap is how long a portal may go without reporting before it is silent.
	reportGap = 3 * time.Second
	// firstReport is how long portals have to find a member that has just started.
	firstReport = 10 * time.Second
)

// notices is what passes between this member and the portals outside the ledger.
// It may be lost at any time.
type notices struct {
	// When each relay last changed, and was asked about.
	changes, probes recent[record.Key]

	started time.Time

	mu      sync.Mutex
	portals map[record.Key]*portalNotices // only of those that have been listed
}

type portalNotices struct {
	heard time.Time           // when it last reported
	asked map[record.Key]bool // its relays that the next Poll will ask it about
	news  host.Notifier       // of those
}

// of returns a portal's notices. The caller holds n.mu.
func (n *notices) of(portal record.Key) *portalNotices {
	if n.portals[portal] == nil {
		n.portals[portal] = &portalNotices{asked: map[record.Key]bool{}}
	}
	return n.portals[portal]
}

func (n *notices) hear(portal record.Key) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.of(portal).heard = time.Now()
}

// silent reports whether a portal has stopped reporting.
func (n *notices) silent(portal record.Key) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return time.Since(n.of(portal).heard) >= reportGap
}

// probe has a relay's portal watch it, and report whether it is responsive or gone. The
// question travels in the answer to the portal's Poll.
func (n *notices) probe(r seating.Relay) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if now := time.Now(); !n.probes.since(r.Key, now.Add(-probeInterval)) {
		n.probes.note(r.Key, now)
		p := n.of(r.Portal)
		p.asked[r.Key] = true
		p.news.Notify()
	}
}

// anyAsked reports whether there are questions for a portal, and where more will be announced.
func (n *notices) anyAsked(portal record.Key) (bool, <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := n.of(portal)
	return len(p.asked) > 0, p.news.Next()
}

// takeAsked hands over the questions for a portal. One that is lost on the way is asked again.
func (n *notices) takeAsked(portal record.Key) []record.Key {
	n.mu.Lock()
	defer n.mu.Unlock()
	asked := n.of(portal).asked
	defer clear(asked)
	return slices.Collect(maps.Keys(asked))
}
