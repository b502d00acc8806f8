package tunnelserver

import (
	"encoding/binary"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/libp2p/go-yamux/v5"

	"example.com/hopscotch/internal/tunnel"
)

// A yamux frame begins with version u8, type u8, flags u16, stream u32 and length u32.
const (
	headerSize       = 12
	typeData         = 0
	typeWindowUpdate = 1
	flagFIN          = 4
	flagRST          = 8
)

const (
	// frameCost is a place in yamux's list of a stream's frames, and in ours. Those lists never
	// shrink, so it is charged for the most frames that have waited at once, beyond freeFrames.
	frameCost  = 48
	freeFrames = 256
)

// A frameCounter is under a session's yamux, and counts what that keeps for a stream even
// when there is nothing to read: its list of frames, and any data that came after its end.
type frameCounter struct {
	net.Conn
	cost atomic.Int64 // of all backlogs

	// These belong to the goroutine in which yamux reads.
	header  [headerSize]byte
	payload int64 // bytes of that frame that are still to come

	mu   sync.Mutex
	open map[uint32]*backlog // the streams that yamux has
}

// A backlog is what waits in one stream. Its counter's lock guards it.
type backlog struct {
	counter *frameCounter
	id      uint32
	taken   bool        // the portal is using the stream
	ended   bool        // the client has sent its end
	fate    tunnel.Fate // of the client's end
	frames  []uint32    // how much of each is unread, the oldest first
	most    int         // the longest that frames has been
	late    int64       // what has been allocated for data after the end
	cost    int64
}

// Read returns either a whole header or part of a payload, which is how yamux asks.
func (c *frameCounter) Read(p []byte) (int, error) {
	if c.payload > 0 {
		n, err := c.Conn.Read(p[:min(int64(len(p)), c.payload)])
		c.payload -= int64(n)
		return n, err
	}
	if len(p) < headerSize {
		return 0, io.ErrShortBuffer
	}
	if _, err := io.ReadFull(c.Conn, c.header[:]); err != nil {
		return 0, err
	}
	if c.header[1] == typeData {
		c.payload = int64(binary.BigEndian.Uint32(c.header[8:]))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if b := c.open[c.streamID()]; b != nil && c.header[1] <= typeWindowUpdate {
		b.noteFrame()
	}
	return copy(p, c.header[:]), nil
}

func (c *frameCounter) streamID() uint32 { return binary.BigEndian.Uint32(c.header[4:]) }

// newBacklog is called by yamux when the header that it has just read opens a stream.
func (c *frameCounter) newBacklog() (yamux.MemoryManager, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := &backlog{counter: c, id: c.streamID(), fate: tunnel.Present}
	if c.open[b.id] == nil { // Otherwise yamux ends the session.
		c.open[b.id] = b
		b.noteFrame()
	}
	return b, nil
}

// take returns the backlog of a stream that has been accepted. The caller must release it.
func (c *frameCounter) take(id uint32) *backlog {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.open[id]
	if b == nil || b.taken { // yamux has let go of it already. Its frames are counted as they are read.
		b = &backlog{counter: c, id: id, ended: true, fate: tunnel.Left} // If it was reset instead, its first read fails.
	}
	b.taken = true
	return b
}

// noteFrame counts the frame whose header has just been read. The caller holds the lock.
func (b *backlog) noteFrame() {
	b.ended = b.ended || b.counter.header[3]&flagFIN != 0
	if reset := b.counter.header[3]&flagRST != 0; reset && b.ended {
		b.fate = tunnel.Left
	} else if reset {
		b.fate = tunnel.Failed
	}
	length := b.counter.payload
	if length == 0 {
		return
	}
	b.frames = append(b.frames, uint32(length))
	b.most = max(b.most, len(b.frames))
	if b.ended {
		b.late += 2 * length // A buffer's size is a power of two.
	}
	b.recount()
}

// noteRead takes the length of one of yamux's reads, which never spans frames.
func (b *backlog) noteRead(n int) {
	b.counter.mu.Lock()
	defer b.counter.mu.Unlock()
	switch {
	case n == 0:
	case len(b.frames) == 0:
		b.most++
		b.recount()
	case b.frames[0] > uint32(n):
		b.frames[0] -= uint32(n)
	default:
		b.frames = b.frames[1:]
	}
}

// recount brings the counter's cost up to date. The caller holds the lock.
func (b *backlog) recount() {
	var cost int64
	if b.taken || b.counter.open[b.id] == b {
		cost = int64(max(0, b.most-freeFrames))*frameCost + b.late
	}
	b.counter.cost.Add(cost - b.cost)
	b.cost = cost
}

// isOpen reports whether yamux still has the stream.
func (b *backlog) isOpen() bool {
	b.counter.mu.Lock()
	defer b.counter.mu.Unlock()
	return b.counter.open[b.id] == b
}

func (b *backlog) release() {
	b.counter.mu.Lock()
	defer b.counter.mu.Unlock()
	b.taken = false
	b.recount()
}

// Done is called, once or more, when yamux has let go of the stream.
func (b *backlog) Done() {
	b.counter.mu.Lock()
	defer b.counter.mu.Unlock()
	if b.counter.open[b.id] == b {
		delete(b.counter.open, b.id)
	}
	b.recount()
}

// yamux reserves windows, whether or not they are ever filled. That is not charged.

func (*backlog) ReserveMemory(int, uint8) error { return nil }
func (*backlog) ReleaseMemory(int)              {}
