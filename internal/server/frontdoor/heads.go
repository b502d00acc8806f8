package frontdoor

import (
	"bytes"
	"net"
	"net/http"

	"golang.org/x/net/http2"

	"example.com/hopscotch/internal/limit/quota"
)

const (
	// maxHead bounds the headers of a request that is served.
	maxHead = 8 << 10
	// maxFrontsHead is more than a front passes on: Cloudflare's limit is 128 KB. HTTP/2 must decode a request's headers
	// even to refuse them, or else end the connection, which other people's requests share.
	maxFrontsHead = 160 << 10
	// decodedHead is the memory that those can take. One byte can stand for a whole field, so intake does not bound it.
	decodedHead = 256 << 10

	frameHeaderSize = 9
)

func headSize(r *http.Request) int {
	size := len(r.Method) + len(r.Host) + len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			size += len(name) + len(value) + len(": \r\n")
		}
	}
	return size
}

// A headsConn carries HTTP/2, and counts headers that span frames as a transfer until their last frame has come.
// Package http keeps what it has decoded of those for as long as the peer likes, and no handler hears of them.
type headsConn struct {
	net.Conn
	transfers *quota.Pool

	// These belong to the reader.
	skip    int       // bytes until the next frame
	header  []byte    // of that, so far
	heading *transfer // nil between heads. If the server ends the connection first, it waits to be evicted
	ending  bool      // with the present frame
}

func watchHeads(conn net.Conn, transfers *quota.Pool) net.Conn {
	return &headsConn{Conn: conn, transfers: transfers, skip: len(http2.ClientPreface)}
}

func (c *headsConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	for rest := p[:n]; len(rest) > 0; {
		skipped := min(c.skip, len(rest))
		taken := min(frameHeaderSize-len(c.header), len(rest)-skipped)
		c.skip, c.header, rest = c.skip-skipped, append(c.header, rest[skipped:][:taken]...), rest[skipped+taken:]
		if len(c.header) == frameHeaderSize {
			c.beginFrame()
		}
		if c.ending && c.skip == 0 {
			c.endHead()
		}
	}
	if err != nil {
		c.endHead()
	}
	return n, err
}

func (c *headsConn) beginFrame() {
	frame, _ := http2.ReadFrameHeader(bytes.NewReader(c.header)) // It is whole.
	c.skip, c.header = int(frame.Length), c.header[:0]
	switch {
	case frame.Type != http2.FrameHeaders && frame.Type != http2.FrameContinuation:
	case frame.Flags.Has(http2.FlagHeadersEndHeaders):
		c.ending = true
	case c.heading == nil:
		c.heading = &transfer{pool: c.transfers, evict: func() { go c.Conn.Close() }}
		c.heading.grow(decodedHead)
	}
}

func (c *headsConn) endHead() {
	if c.heading != nil {
		c.heading.close()
	}
	c.heading, c.ending = nil, false
}
