package udp

import (
	"slices"
	"sync"

	"github.com/apernet/quic-go/qlog"
	"github.com/apernet/quic-go/qlogwriter"
)

// maxUnread is how many stream frames a listener's flows may hold between them.
// QUIC keeps a buffer of up to 1.5 KB for each, however little is in it, so its
// windows are no bound: a peer that leaves a hole in its stream, and sends small
// frames after that, is given megabytes for each flow.
const maxUnread = 32 << 10

// A backlog counts the frames that QUIC has received and nobody has read. When
// there are too many, it drops the flow that has most.
type backlog struct {
	limit int

	mu       sync.Mutex
	total    int
	accounts map[*account]struct{} // those that are open
}

// An account is one flow's part of a backlog. QUIC does not say what it holds,
// so an account takes the place of its event log, which lists every frame.
type account struct {
	backlog *backlog
	drop    func() // must not wait

	// These are under the backlog's lock.
	read int64   // bytes of the stream
	ends []int64 // the offset at which each unread frame ends
}

func newBacklog(limit int) *backlog {
	return &backlog{limit: limit, accounts: map[*account]struct{}{}}
}

func (b *backlog) open(drop func()) *account {
	a := &account{backlog: b, drop: drop}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.accounts[a] = struct{}{}
	return a
}

func (b *backlog) largest() (largest *account) {
	for a := range b.accounts {
		if largest == nil || len(a.ends) > len(largest.ends) {
			largest = a
		}
	}
	return largest
}

func (b *backlog) remove(a *account) {
	b.total -= len(a.ends)
	a.ends = nil
	delete(b.accounts, a)
}

// received counts a frame that ends at an offset.
func (a *account) received(end int64) {
	b := a.backlog
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, open := b.accounts[a]; !open || end <= a.read {
		return
	}
	a.ends = append(a.ends, end)
	b.total++
	if b.total > b.limit {
		victim := b.largest()
		b.remove(victim)
		victim.drop()
	}
}

// consumed notes that n more bytes have been read. A nil account counts nothing.
func (a *account) consumed(n int) {
	if a == nil {
		return
	}
	b := a.backlog
	b.mu.Lock()
	defer b.mu.Unlock()
	a.read += int64(n)
	before := len(a.ends)
	a.ends = slices.DeleteFunc(a.ends, func(end int64) bool { return end <= a.read })
	b.total -= before - len(a.ends)
	if len(a.ends) < cap(a.ends)/4 { // or every flow could keep the room that it once needed
		a.ends = slices.Clone(a.ends)
	}
}

// release ends the account, once its flow has ended.
func (a *account) release() {
	a.backlog.mu.Lock()
	defer a.backlog.mu.Unlock()
	a.backlog.remove(a)
}

// RecordEvent implements [qlogwriter.Recorder].
func (a *account) RecordEvent(event qlogwriter.Event) {
	packet, _ := event.(qlog.PacketReceived)
	for _, frame := range packet.Frames {
		if data, ok := frame.Frame.(*qlog.StreamFrame); ok {
			a.received(data.Offset + data.Length)
		}
	}
}

func (a *account) AddProducer() qlogwriter.Recorder { return a }
func (a *account) SupportsSchemas(string) bool      { return true }
func (a *account) Close() error                     { return nil }
