package council

import (
	"math/rand/v2"
	"sync"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/seating"
)

const (
	maxFeed = 4096 // notices kept for one portal
	// probeInterval is the least time between two questions about one relay.
	probeInterval = time.Second
	// watchGap is how long a portal may go without watching before it is silent.
	watchGap = 3 * time.Second
	// firstWatch is how long portals have to find a member that has just started.
	firstWatch = 10 * time.Second
)

// notices is this member's news for portals. It is soft: a portal whose cursor
// is not known is told to read everything again.
type notices struct {
	// When each relay last changed, and was asked about.
	changes, probes recent[record.Key]

	started time.Time

	mu sync.Mutex
	// Both by listed portal.
	feeds    map[record.Key]*feed
	watchers map[record.Key]watcher
}

type watcher struct {
	open   int
	closed time.Time
}

type feed struct {
	first uint64 // the cursor before items[0]
	items []notice
	news  host.Notifier
}

type notice struct {
	relay record.Key
	probe bool
}

// reset makes every cursor unknown.
func (n *notices) reset() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, f := range n.feeds {
		f.news.Notify()
	}
	n.feeds = map[record.Key]*feed{}
}

func (n *notices) feed(portal record.Key) *feed {
	if n.feeds[portal] == nil {
		n.feeds[portal] = &feed{first: 1 + rand.Uint64()/2}
	}
	return n.feeds[portal]
}

func (n *notices) add(portal record.Key, item notice) {
	f := n.feed(portal)
	if f.items = append(f.items, item); len(f.items) > maxFeed {
		f.first, f.items = f.first+1, f.items[1:]
	}
	f.news.Notify()
}

func (n *notices) changed(changes []state.Notice) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range changes {
		n.changes.note(c.Relay, time.Now())
		n.add(c.Portal, notice{relay: c.Relay})
	}
}

// watch notes that a portal is watching, until the result is called.
func (n *notices) watch(portal record.Key) func() {
	count := func(change int) {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.watchers == nil {
			n.watchers = map[record.Key]watcher{}
		}
		n.watchers[portal] = watcher{n.watchers[portal].open + change, time.Now()}
	}
	count(1)
	return func() { count(-1) }
}

// silent reports whether a portal has stopped watching.
func (n *notices) silent(portal record.Key) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	w := n.watchers[portal]
	return w.open == 0 && time.Since(w.closed) >= watchGap && time.Since(n.started) >= firstWatch
}

// probe asks a relay's portal whether it is alive. No other knows its address. The
// portal answers by a ping on the trunk, and not by a probe of the public port.
func (n *notices) probe(r seating.Relay) {
	n.mu.Lock()
	defer n.mu.Unlock()
	now := time.Now()
	if n.probes.since(r.Key, now.Add(-probeInterval)) {
		return
	}
	n.probes.note(r.Key, now)
	n.add(r.Portal, notice{r.Key, true})
}

// after returns a portal's news since a cursor, and where more will be announced.
func (n *notices) after(portal record.Key, cursor uint64) (*message.Notices, <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f := n.feed(portal)
	out := &message.Notices{Cursor: f.first + uint64(len(f.items))}
	if out.All = cursor < f.first || cursor > out.Cursor; out.All {
		return out, nil
	}
	for _, item := range f.items[cursor-f.first:] {
		if item.probe {
			out.Probe = append(out.Probe, item.relay)
		} else {
			out.Changed = append(out.Changed, item.relay)
		}
	}
	return out, f.news.Next()
}
