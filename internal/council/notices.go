package council

import (
	"math/rand/v2"
	"sync"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
)

const (
	maxFeed = 4096 // notices kept for one portal
	// probeInterval is the least time between asking for two probes of one relay.
	probeInterval = time.Second
)

// notices is this member's news for portals. It is soft: a portal whose cursor
// is not known is told to read everything again.
type notices struct {
	// When each relay last changed, was asked to be probed, and passed a probe.
	// The last is in the network's time.
	changes, probes, answers recent[record.Key]

	mu    sync.Mutex
	feeds map[record.Key]*feed // by listed portal
}

type feed struct {
	first uint64 // the cursor before items[0]
	items []notice
	news  bell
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
		f.news.ring()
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
	f.news.ring()
}

func (n *notices) changed(changes []state.Notice) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range changes {
		n.changes.note(c.Relay, time.Now())
		n.add(c.Portal, notice{relay: c.Relay})
	}
}

func (n *notices) probe(portal, relay record.Key) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if now := time.Now(); !n.probes.since(relay, now.Add(-probeInterval)) {
		n.probes.note(relay, now)
		n.add(portal, notice{relay, true})
	}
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
	return out, f.news.next()
}
