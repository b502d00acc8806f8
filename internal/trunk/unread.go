package trunk

import (
	"encoding/binary"
	"errors"
	"net"
	"sync"

	"github.com/libp2p/go-yamux/v5"

	"example.com/hopscotch/internal/server/quota"
)

// The parts of a yamux frame's header that say what a frame adds to a stream.
const (
	headerSize       = 12 // version u8, type u8, flags u16, stream u32, length u32
	typeData         = 0
	typeWindowUpdate = 1
	flagSYN          = 1
)

const (
	// openingSize is the bytes in which a carrier's stream says what it is.
	openingSize = 1 + len(Labels{})*len(Label{})
	// openingCost is charged for a stream, and its goroutine, until those have been read.
	openingCost = 8 << 10
)

var errUnread = errors.New("the trunk holds more than its share of unread bytes")

// A countedConn charges a relay for what it has sent that the portal has not
// read. That is normally next to nothing. But a relay that stops reading stalls
// all its streams' readers, and can then fill every window: a gigabyte in all.
// yamux does not say what it holds, so the frames are counted on their way in.
type countedConn struct {
	net.Conn
	claim *quota.Claim

	// These belong to Read.
	header  []byte // what has come of the next one
	payload uint32 // bytes before it

	mu     sync.Mutex
	unread map[uint32]int64 // by stream, until the portal closes it
}

func (c *countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	for rest := p[:n]; len(rest) > 0; {
		skipped := min(c.payload, uint32(len(rest)))
		c.payload, rest = c.payload-skipped, rest[skipped:]
		taken := min(headerSize-len(c.header), len(rest))
		c.header, rest = append(c.header, rest[:taken]...), rest[taken:]
		if len(c.header) == headerSize && !c.charge() {
			return 0, errUnread
		}
	}
	return n, err
}

// charge takes a whole header, and reports whether there is room for its frame.
func (c *countedConn) charge() bool {
	h := c.header
	c.header = h[:0]
	kind, flags, stream := h[1], binary.BigEndian.Uint16(h[2:]), binary.BigEndian.Uint32(h[4:])
	if kind == typeData {
		c.payload = binary.BigEndian.Uint32(h[8:])
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	cost := int64(c.payload)
	if opens := kind <= typeWindowUpdate && flags&flagSYN != 0; opens {
		cost += openingCost
	} else if _, open := c.unread[stream]; !open || cost == 0 {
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
	opening int // bytes of it that are still to be read
}

func (s *countedStream) Read(p []byte) (int, error) {
	n, err := s.Stream.Read(p)
	refund := n
	if s.opening > 0 {
		if s.opening -= n; s.opening <= 0 {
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
