package household

import (
	"sync/atomic"
	"time"
)

const (
	// Each batch wakes five goroutines. So during a transfer, which is busyPackets
	// within busySpan, packets are left to gather, as a network card would leave them.
	busyPackets, busySpan = 48, 20 * time.Millisecond
	gather                = time.Millisecond
)

// A pace says when to read a socket. Only the reader uses it, but for sent.
type pace struct {
	sent     atomic.Int64
	received int64
	since    time.Time
	busy     bool // in the last span
	full     bool // the last batch
}

func (p *pace) note(packets int) {
	p.received, p.full = p.received+int64(packets), packets == batch
	if span := time.Since(p.since); span >= busySpan {
		p.busy = span < 2*busySpan && max(p.sent.Load()-p.received, p.received-p.sent.Load()) >= busyPackets/2
		p.sent.Store(0)
		p.received, p.since = 0, time.Now()
	}
}

func (p *pace) await() {
	if p.busy && !p.full {
		time.Sleep(gather)
	}
}
