package tunnel

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"strings"
	"sync"
)

// MaxDatagram is the largest datagram that a stream carries. Calls stay below 1,500 bytes, and DNS below this.
const MaxDatagram = 4096

// MayBeCall reports whether a stream's target takes datagrams, other than those of DNS and of the web.
func MayBeCall(target string) bool {
	addr, udp := strings.CutSuffix(target, UDPSuffix)
	return udp && !strings.HasSuffix(addr, ":53") && !strings.HasSuffix(addr, ":443")
}

// A datagramConn carries datagrams over a stream, each after two bytes of length.
type datagramConn struct {
	net.Conn
	reading sync.Mutex
	in      *bufio.Reader
}

// Datagrams wraps a stream whose target ends in [UDPSuffix], so that each Read and each Write
// is one datagram. As on a socket, Read drops what does not fit.
func Datagrams(stream net.Conn) net.Conn {
	return &datagramConn{Conn: stream, in: bufio.NewReaderSize(stream, 2+MaxDatagram)}
}

// Moved implements [Movable].
func (c *datagramConn) Moved() <-chan struct{} { return Moved(c.Conn) }

// Heard implements [Movable].
func (c *datagramConn) Heard(ctx context.Context) bool { return Heard(ctx, c.Conn) }

// Usage is that of its stream.
func (c *datagramConn) Usage() (bytes int64, open bool) { return Usage(c.Conn) }

// Abort is that of its stream.
func (c *datagramConn) Abort() { Abort(c.Conn) }

// Read consumes nothing until a datagram is whole, so it can be called again after a deadline.
func (c *datagramConn) Read(p []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	length, err := c.in.Peek(2)
	if err != nil {
		return 0, err
	}
	size := int(binary.BigEndian.Uint16(length))
	if size > MaxDatagram {
		return 0, errProtocol
	}
	frame, err := c.in.Peek(2 + size)
	if err != nil {
		return 0, err
	}
	defer c.in.Discard(len(frame))
	return copy(p, frame[2:]), nil
}

func (c *datagramConn) Write(p []byte) (int, error) {
	if len(p) > MaxDatagram {
		return 0, fmt.Errorf("a datagram may have %d bytes at most", MaxDatagram)
	}
	n, err := c.Conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(p))), p...))
	if err != nil {
		if n > 0 { // What followed would be read as the rest of this one.
			Abort(c.Conn)
		}
		return 0, err
	}
	return len(p), nil
}
