//go:build linux

package main

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// A flow is the packets of one connection that carry data, without TCP's retransmissions.
type flow []packet

// capture watches a line until the function that it returns is called, which also
// tells when the first packet of any kind was sent.
func capture(l *line) func() ([]flow, time.Time) {
	type connection struct {
		client, server uint16
		udp            bool
	}
	var mu sync.Mutex
	flows := map[connection]flow{}
	var began time.Time
	watch := func(p packet) {
		mu.Lock()
		defer mu.Unlock()
		if began.IsZero() {
			began = p.at
		}
		c := connection{p.client, p.server, p.udp}
		resent := !p.udp && slices.ContainsFunc(flows[c], func(q packet) bool { return q.up == p.up && q.sequence == p.sequence })
		if len(p.payload) > 0 && !resent {
			flows[c] = append(flows[c], p)
		}
	}
	l.watch.Store(&watch)
	return func() ([]flow, time.Time) {
		l.watch.Store(nil)
		mu.Lock()
		defer mu.Unlock()
		return slices.Collect(maps.Values(flows)), began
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

// captures is a directory in which to keep flows, or empty.
var captures = os.Getenv("BORDER_CAPTURES")

type keptPacket struct {
	Up      bool
	Payload []byte
}

// keep writes flows down, for whoever wants to try other rules on them.
func keep(name string, flows []flow) {
	if captures == "" {
		return
	}
	all := make([][]keptPacket, len(flows))
	for i, f := range flows {
		for _, p := range f {
			all[i] = append(all[i], keptPacket{p.up, p.payload})
		}
	}
	check(os.WriteFile(filepath.Join(captures, name+".json"), must(json.Marshal(all)), 0o600))
}
