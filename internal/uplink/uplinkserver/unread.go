package uplinkserver

import (
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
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
	maxFrame         = 256 << 10 // a whole window
)

const (
	// openingSize is the bytes in which a client's stream gives its purpose and groups.
	openingSize = 1 + len(uplink.ClientGroups{})*len(uplink.GroupID{})
	// openingCost is charged for a stream, and its goroutine, until those have been read.
	openingCost = 8 << 10
	// frameCost is a place in yamux's list of a stream's frames, and in ours. Those lists never shrink,
	// so it is charged for the most frames that have waited at once, beyond freeFrames, until the stream closes.
	frameCost  = 96
	freeFrames = 64
	// maxStreamCost is more than a full window costs, in frames of over 400 bytes. A stream that passes it is reset, so that
	// a client which sends tiny ones loses its connection, and does not get its relay's uplink closed.
	maxStreamCost = 2*maxFrame + 96<<10
)

var errUnread = errors.New("the uplink holds more than its share of unread bytes")

// A countedConn charges a relay for the memory in which what it has sent waits for the portal
// to read it. That is normally next to nothing. But a relay that stops reading stalls
// all its streams' readers, and can then fill every window: a gigabyte in all.
// yamux does not say what it holds, so the frames are counted on their way in.
type countedConn struct {
	net.Conn
	claim *quota.Claim

	payload int64 // bytes of the present frame that are still to come; belongs to Read

	mu       sync.Mutex
	backlogs map[uint32]*backlog // by stream, until the portal closes it
	ownEnded uint32              // the last of the portal's own streams that it has closed
}

// A backlog is what waits in one stream.
type backlog struct {
	cost   int64
	frames []uint32 // their lengths, the oldest first
	read   int      // how much of the oldest has been read
	most   int      // the longest that frames has been
	reset  func() error
}

// bufferSize is what yamux allocates for a frame: a power of two.
func bufferSize(length uint32) int64 { return 1 << bits.Len32(length-1) }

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
	var length uint32
	if kind == typeData {
		length = binary.BigEndian.Uint32(h[8:])
	}
	c.payload = int64(length)
	if length > maxFrame {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	var cost int64
	b := c.backlogs[stream]
	switch opens := kind <= typeWindowUpdate && flags&flagSYN != 0; {
	case opens && b != nil: // No honest relay uses an ID twice.
		return false
	case opens:
		b, cost = c.backlog(stream), openingCost
	case length == 0:
		return true
	case b == nil && stream%2 == 0 && stream > c.ownEnded: // The portal may be opening it, or may never.
		b, cost = c.backlog(stream), openingCost
	case b == nil: // yamux drops it.
		return true
	}
	if length > 0 {
		cost += b.add(length)
	}
	if !c.claim.Grow(cost) {
		c.claim.Close() // The uplink ends, and later refunds must not exceed what was charged.
		return false
	}
	if b.cost += cost; b.cost > maxStreamCost && b.reset != nil {
		go b.reset() // It ends once the frame is queued, or with the uplink.
		b.reset = nil
	}
	return true
}

// backlog returns a stream's backlog, which it makes if need be. The caller holds mu.
func (c *countedConn) backlog(stream uint32) *backlog {
	if c.backlogs[stream] == nil {
		c.backlogs[stream] = &backlog{most: freeFrames}
	}
	return c.backlogs[stream]
}

// add returns the cost of one more frame.
func (b *backlog) add(length uint32) int64 {
	b.frames = append(b.frames, length)
	if len(b.frames) <= b.most {
		return bufferSize(length)
	}
	b.most++
	return bufferSize(length) + frameCost
}

// take returns what reading n bytes has freed.
func (b *backlog) take(n int) (freed int64) {
	for b.read += n; len(b.frames) > 0 && b.read >= int(b.frames[0]); b.frames = b.frames[1:] {
		b.read -= int(b.frames[0])
		freed += bufferSize(b.frames[0])
	}
	return freed
}

// A countedStream refunds what is read from it. It has one reader at a time.
type countedStream struct {
	*yamux.Stream
	conn    *countedConn
	backlog *backlog
	opening int // how many of its first openingSize bytes are still to be read
}

func (c *countedConn) wrap(stream *yamux.Stream) net.Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &countedStream{Stream: stream, conn: c, backlog: c.backlog(stream.StreamID())}
	s.backlog.reset = stream.Reset
	if stream.StreamID()%2 == 1 {
		s.opening = openingSize
	}
	return s
}

func (s *countedStream) Read(p []byte) (int, error) {
	n, err := s.Stream.Read(p)
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.backlogs[s.StreamID()] != s.backlog { // It has been closed.
		return n, err
	}
	refund := s.backlog.take(n)
	if s.opening > 0 {
		if s.opening -= n; s.opening <= 0 {
			refund += openingCost
		}
	}
	s.backlog.cost -= refund
	c.claim.Shrink(refund)
	return n, err
}

func (s *countedStream) Close() error {
	err := s.Stream.Close()
	c, id := s.conn, s.StreamID()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.backlogs[id] == s.backlog {
		c.claim.Shrink(s.backlog.cost)
		delete(c.backlogs, id)
	}
	if id%2 == 0 {
		c.ownEnded = max(c.ownEnded, id)
	}
	return err
}
