package uplinkserver

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"

	"github.com/libp2p/go-yamux/v5"

	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/uplink"
)

// The parts of a yamux frame's header that say what a frame adds to a stream.
const (
	headerSize       = 12 // version u8, type u8, flags u16, stream u32, length u32
	typeData         = 0
	typeWindowUpdate = 1
	flagSYN          = 1
)

const (
	// openingSize is the bytes in which a client's stream gives its purpose and groups.
	openingSize = 1 + len(uplink.ClientGroups{})*len(uplink.GroupID{})
	// openingCost is charged for a stream, and its goroutine, until those have been read.
	openingCost = 8 << 10
)

var errUnread = errors.New("the uplink holds more than its share of unread bytes")

// A countedConn charges a relay for what it has sent that the portal has not
// read. That is normally next to nothing. But a relay that stops reading stalls
// all its streams' readers, and can then fill every window: a gigabyte in all.
// yamux does not say what it holds, so the frames are counted on their way in.
type countedConn struct {
	net.Conn
	claim *quota.Claim

	payload int64 // bytes of the present frame that are still to come; belongs to Read

	mu     sync.Mutex
	unread map[uint32]int64 // by stream, until the portal closes it
}

// Read returns either a whole header or part of a payload, which is how yamux asks.
func (c *countedConn) Read(p []byte) (int, error) {
	if c.payload > 0 { // It was charged with its header.
		n, err := c.Conn.Read(p[:min(int64(len(p)), c.payload)])
		c.payload -= int64(n)
		return n, err
	}
	if len(p) < headerSize {
		return 0, io.ErrShortBuffer
	}
	n, err := io.ReadFull(c.Conn, p[:headerSize])
	if err == nil && !c.charge(p) {
		return 0, errUnread
	}
	return n, err
}

// charge takes a header, and reports whether there is room for its frame.
func (c *countedConn) charge(h []byte) bool {
	kind, flags, stream := h[1], binary.BigEndian.Uint16(h[2:]), binary.BigEndian.Uint32(h[4:])
	if kind == typeData {
		c.payload = int64(binary.BigEndian.Uint32(h[8:]))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	cost := c.payload
	opens := kind <= typeWindowUpdate && flags&flagSYN != 0
	_, counted := c.unread[stream]
	if opens {
		cost += openingCost
	} else if !counted || cost == 0 {
		return true
	}
	c.unread[stream] += cost
	return c.claim.Grow(cost)
}

func (c *countedConn) refund(stream uint32, n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, open := c.unread[stream]; open {
		c.unread[stream] -= int64(n)
		c.claim.Shrink(int64(n))
	}
}

func (c *countedConn) forget(stream uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.claim.Shrink(c.unread[stream])
	delete(c.unread, stream)
}

// A countedStream refunds what is read from it. It has one reader at a time.
type countedStream struct {
	*yamux.Stream
	conn    *countedConn
	opening int // how many of its first openingSize bytes are still to be read
}

func (s *countedStream) Read(p []byte) (int, error) {
	n, err := s.Stream.Read(p)
	refund := n
	if s.opening > 0 {
		s.opening -= n
		if s.opening <= 0 {
			refund += openingCost
		}
	}
	s.conn.refund(s.StreamID(), refund)
	return n, err
}

func (s *countedStream) Close() error {
	defer s.conn.forget(s.StreamID())
	return s.Stream.Close()
}
