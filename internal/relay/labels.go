package relay

import (
	"crypto/rand"
	"sync"

	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/uplink"
)

// unlinked is how many carriers at once a network or an address may have
// before the portal is told that any more belong together.
const unlinked = 4

// A labeller gives carriers the labels by which the portal shares a relay's
// part among its clients. Labels are random, so they say nothing of an address.
// Each is used only once, too, except in a crowd: while a network or an address
// has many carriers, its further ones have one label in common. So a Sybil's
// sessions count as one client's, and a household's cannot be linked.
//
// Its zero value is ready, and it is safe for concurrent use.
type labeller struct {
	mu     sync.Mutex
	groups map[string]*group // by prefix, while it has a carrier
}

type group struct {
	carriers int
	label    uplink.GroupID // given to each carrier beyond the first few
}

// label counts a carrier in, and returns a function that counts it out.
func (l *labeller) label(client quota.Owner) (labels uplink.ClientGroups, release func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.groups == nil {
		l.groups = make(map[string]*group)
	}
	for level, prefix := range client {
		g := l.groups[prefix]
		if g == nil {
			g = new(group)
			l.groups[prefix] = g
		}
		if g.carriers < unlinked {
			rand.Read(g.label[:]) // Any crowd that there was has ended.
			rand.Read(labels[level][:])
		} else {
			labels[level] = g.label
		}
		g.carriers++
	}
	return labels, func() { l.release(client) }
}

func (l *labeller) release(client quota.Owner) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, prefix := range client {
		g := l.groups[prefix]
		g.carriers--
		if g.carriers == 0 {
			delete(l.groups, prefix)
		}
	}
}
