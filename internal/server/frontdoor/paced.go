package frontdoor

import (
	"bytes"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

// Package http reads HTTP/2 on without regard to what it is keeping: requests that it answers by itself, which no
// handler can count or evict, and thousands of answers to pings. So a connection is read no faster than it is served.
const (
	// maxUnhandled is how many requests may have been read, and not have reached the handler. Our clients' all do.
	maxUnhandled = 2
	// handlerWait is how long the next request waits for one of those, before its connection is ended.
	handlerWait = 5 * time.Second
	// startWait is how long a reset waits for them.
	startWait = 250 * time.Millisecond
	// maxUnanswered is how many frames are read while one write waits for the peer.
	maxUnanswered = 64

	frameHeaderSize = 9
)

var errUnhandled = errors.New("the connection's requests reach no handler")

// A pacedConn carries HTTP/2. It has one reader and one writer at a time.
type pacedConn struct {
	net.Conn
	unhandled  chan struct{} // the handler takes from it
	writing    chan struct{} // full during a write
	unanswered atomic.Int32

	// These belong to the reader.
	skip   int    // bytes until the next frame
	header []byte // of that, so far
}

func pace(conn net.Conn, c *caller) net.Conn {
	c.unhandled = make(chan struct{}, maxUnhandled)
	return &pacedConn{Conn: conn, unhandled: c.unhandled, writing: make(chan struct{}, 1), skip: len(http2.ClientPreface)}
}

// handled notes that one of a connection's requests has reached the handler.
func (c *caller) handled() {
	select {
	case <-c.unhandled:
	default:
	}
}

// Read never passes the end of a frame, or of its header.
func (c *pacedConn) Read(p []byte) (int, error) {
	if c.skip > 0 {
		n, err := c.Conn.Read(p[:min(len(p), c.skip)])
		c.skip -= n
		return n, err
	}
	n, err := c.Conn.Read(p[:min(len(p), frameHeaderSize-len(c.header))])
	if c.header = append(c.header, p[:n]...); len(c.header) < frameHeaderSize {
		return n, err
	}
	frame, _ := http2.ReadFrameHeader(bytes.NewReader(c.header)) // It is whole.
	c.skip, c.header = int(frame.Length), c.header[:0]
	if !c.awaitTurn(frame.Type) {
		return 0, errUnhandled
	}
	return n, err
}

func (c *pacedConn) awaitTurn(kind http2.FrameType) bool {
	if len(c.writing) > 0 && c.unanswered.Add(1) > maxUnanswered {
		c.writing <- struct{}{}
		<-c.writing
	}
	switch kind {
	case http2.FrameHeaders:
		return c.takePlace(handlerWait)
	case http2.FrameRSTStream:
		c.awaitHandlers()
	}
	return true
}

func (c *pacedConn) takePlace(wait time.Duration) bool {
	select {
	case c.unhandled <- struct{}{}:
		return true
	case <-time.After(wait):
		return false
	}
}

// awaitHandlers comes before a reset. Package http drops a request that is reset while it waits for a handler, so its place would be lost.
func (c *pacedConn) awaitHandlers() {
	taken := 0
	for taken < maxUnhandled && c.takePlace(startWait) {
		taken++
	}
	for range taken {
		<-c.unhandled
	}
}

func (c *pacedConn) Write(p []byte) (int, error) {
	c.writing <- struct{}{}
	defer func() {
		c.unanswered.Store(0)
		<-c.writing
	}()
	return c.Conn.Write(p)
}
