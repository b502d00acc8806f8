package udp

import "sync/atomic"

// A backlog estimates what QUIC holds for one flow, without looking at any frame:
// it is the bytes that QUIC was given, less those that came out of the stream.
//
// Headers and acknowledgements never come out, so an eighth of the stream's bytes,
// in either direction, is subtracted too. A peer can hide buffered bytes behind eight
// times as much real traffic, which is why a listener also measures its heap, and a dialer has a [hoard].
type backlog struct {
	unread, read atomic.Int64
	headStart    int64 // by which its first window exceeds minWindow
}

// add counts a packet, and reports whether the flow is within its allowance.
func (b *backlog) add(size int) bool {
	window := min(minWindow+b.headStart+2*b.read.Load(), maxWindow) // at most: QUIC doubles it once half is read
	return b.unread.Add(int64(size)) <= window*3/2
}

// subtract accounts for bytes that were read from the stream or written to it.
func (b *backlog) subtract(read, written int) {
	b.read.Add(int64(read))
	if b.unread.Add(-int64(read+(read+written)/8)) < 0 {
		b.unread.Store(0) // so that past traffic earns no allowance
	}
}
