package border

import (
	"io"
	"net"
	"sync"
	"time"
)

// Most connections are idle, so a reader earns a large buffer by filling a
// small one, and gives it up after a short read.
const (
	smallBuffer = 2 << 10
	largeBuffer = 32 << 10
)

var largeBuffers = sync.Pool{New: func() any { return new([largeBuffer]byte) }}

// A conn is a socket behind a link. Its two goroutines end when its close has
// been delivered, when the peer has closed too, or orphanLife after Close.
type conn struct {
	net.Conn
	in, out *flow

	mu        sync.Mutex
	orphan    *time.Timer // set by Close
	sentAll   bool
	peerEnded bool
}

func newConn(socket net.Conn, link Link, rtt time.Duration) *conn {
	seen := &inspection{link: link}
	c := &conn{Conn: socket, in: newFlow(seen, true), out: newFlow(seen, false)}
	// The peer could not have spoken before the handshake's last segment reached it.
	c.in.earliest = time.Now().Add(rtt)
	go c.pumpIn()
	go c.pumpOut()
	return c
}

func (c *conn) pumpIn() {
	small := make([]byte, smallBuffer)
	for buf := small; ; {
		n, err := c.Conn.Read(buf)
		if n > 0 {
			_ = c.in.send(buf[:n]) // After Close there is nobody to take it.
		}
		if err != nil {
			c.in.end(err)
			c.settle(func() { c.peerEnded = true })
			return
		}
		if n == len(buf) && n < largeBuffer {
			buf = largeBuffers.Get().(*[largeBuffer]byte)[:]
		} else if n < smallBuffer && len(buf) > smallBuffer {
			largeBuffers.Put((*[largeBuffer]byte)(buf))
			buf = small
		}
	}
}

func (c *conn) pumpOut() {
	defer c.settle(func() { c.sentAll = true })
	for {
		data, err := c.out.receive(window)
		if err == io.EOF {
			closeWrite(c.Conn)
		}
		if err != nil {
			return
		}
		if _, err := c.Conn.Write(data); err != nil {
			c.out.drop()
			return
		}
	}
}

// settle records a change, and frees the socket once nobody has a use for it.
func (c *conn) settle(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	if c.orphan == nil {
		return
	}
	if c.sentAll || (c.peerEnded && c.out.seen.conditions().CutOut) {
		c.orphan.Stop()
		c.release()
	}
}

func (c *conn) release() {
	c.out.drop()
	c.Conn.Close()
}

func (c *conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	data, err := c.in.receive(len(p))
	if len(data) > 0 {
		c.in.seen.answered()
	}
	return copy(p, data), err
}

func (c *conn) Write(p []byte) (int, error) {
	c.out.seen.sent(p)
	for sent := 0; sent < len(p); sent += largeBuffer {
		if err := c.out.send(p[sent:min(sent+largeBuffer, len(p))]); err != nil {
			return sent, err
		}
	}
	return len(p), nil
}

// CloseWrite ends the outgoing direction.
func (c *conn) CloseWrite() error {
	c.out.end(io.EOF)
	return nil
}

// Close returns at once. As in TCP, what was written is still delivered.
func (c *conn) Close() error {
	if c.out.seen.conditions().Gone {
		deafen(c.Conn)
	}
	c.in.drop()
	c.out.end(io.EOF)
	c.out.seen.closed()
	c.settle(func() {
		if c.orphan == nil {
			c.orphan = time.AfterFunc(orphanLife, c.release)
		}
	})
	return nil
}

func (c *conn) SetDeadline(t time.Time) error {
	c.in.update(func() { c.in.receiveBy = t })
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.update(func() { c.in.receiveBy = t })
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.out.update(func() { c.out.sendBy = t })
	return nil
}

func closeWrite(c net.Conn) {
	if half, ok := c.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite() // The peer may be gone already.
	}
}
