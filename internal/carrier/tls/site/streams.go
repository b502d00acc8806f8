package site

import (
	"bytes"
	"sync"

	"golang.org/x/net/http2"
)

// The server has so many streams open at most. Each costs about so much, beside what its fields unpack to.
const maxStreams, streamCost, costOfAByte = 250, 12 << 10, 3

// A Holder is a connection that wants to know what its open streams of HTTP/2 make the site keep.
type Holder interface {
	// HoldStreams is given the new total, in bytes. It must not block.
	HoldStreams(bytes int)
}

// openStreams follows a connection's frames to see which requests have yet to be answered.
type openStreams struct {
	holder Holder // may be nil

	mu      sync.Mutex
	sizes   map[uint32]int // of their fields, by stream
	sum     int
	largest int    // buffers stay so large
	header  []byte // as much as has been sent of a frame's
	skip    int    // what has yet to be sent of its payload
}

// begin takes the size of a request's fields, and that of all its frames.
func (o *openStreams) begin(stream uint32, size, framed int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.sizes[stream] += size // A trailer comes later.
	o.sum, o.largest = o.sum+size, max(o.largest, framed)
	o.report()
}

func (o *openStreams) end(stream uint32) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.sum -= o.sizes[stream]
	delete(o.sizes, stream)
	o.report()
}

func (o *openStreams) report() {
	const costOfAnEntry = 64
	if o.holder != nil {
		o.holder.HoldStreams(min(len(o.sizes), maxStreams)*streamCost + len(o.sizes)*costOfAnEntry + (o.sum+o.largest)*costOfAByte)
	}
}

// noteSent takes all that the server writes, in order. It writes from one goroutine at a time.
func (o *openStreams) noteSent(p []byte) {
	for len(p) > o.skip {
		p = p[o.skip:]
		n := min(len(p), frameHeader-len(o.header))
		o.header, o.skip, p = append(o.header, p[:n]...), 0, p[n:]
		h, err := http2.ReadFrameHeader(bytes.NewReader(o.header))
		if err != nil {
			return
		}
		o.header, o.skip = o.header[:0], int(h.Length)
		isAnswer := h.Type == http2.FrameHeaders || h.Type == http2.FrameData
		if h.Type == http2.FrameRSTStream || isAnswer && h.Flags.Has(http2.FlagDataEndStream) {
			o.end(h.StreamID)
		}
	}
	o.skip -= len(p)
}
