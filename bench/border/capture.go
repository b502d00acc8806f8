//go:build linux

package main

import (
	"maps"
	"slices"
	"sync"
)

// A flow is the packets of one connection that carry data, without TCP's retransmissions.
type flow []packet

// capture watches a line until the function that it returns is called.
func capture(l *line) func() []flow {
	type connection struct {
		client, server uint16
		udp            bool
	}
	var mu sync.Mutex
	flows := map[connection]flow{}
	watch := func(p packet) {
		mu.Lock()
		defer mu.Unlock()
		c := connection{p.client, p.server, p.udp}
		resent := !p.udp && slices.ContainsFunc(flows[c], func(q packet) bool { return q.up == p.up && q.sequence == p.sequence })
		if len(p.payload) > 0 && !resent {
			flows[c] = append(flows[c], p)
		}
	}
	l.watch.Store(&watch)
	return func() []flow {
		l.watch.Store(nil)
		mu.Lock()
		defer mu.Unlock()
		return slices.Collect(maps.Values(flows))
	}
}

func totals(flows []flow) (up, down int) {
	for _, p := range slices.Concat(flows...) {
		if p.up {
			up += len(p.payload)
		} else {
			down += len(p.payload)
		}
	}
	return up, down
}
