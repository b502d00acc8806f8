package tls

import (
	"encoding/binary"
	"io"
	"net"
	"sync"
)

const (
	headerSize = 4
	// maxPayload, with its header and padding, fits four TLS records.
	maxPayload = 64<<10 - 256
)

// A buffer holds a frame, or the records that it becomes.
type buffer [68 << 10]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// A conn is a stream inside TLS. It is sent in frames, only so that it can be padded:
//
//	the payload's length u16, the padding's length u16, the padding, the payload
type conn struct {
	net.Conn // the TLS

	reading          sync.Mutex
	in               io.Reader
	first            []byte // what is left of the dialer's first bytes
	header           [headerSize]byte
	headerRead       int
	padding, payload int // yet to be read, of this frame

	writing  sync.Mutex
	out      *batcher // under the TLS
	sizes    sizes
	writeErr error
}

func (c *conn) Read(p []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	if len(c.first) > 0 || len(p) == 0 {
		n := copy(p, c.first)
		c.first = c.first[n:]
		return n, nil
	}
	for c.payload == 0 || c.padding > 0 {
		if err := c.findPayload(); err != nil {
			return 0, err
		}
	}
	n, err := c.in.Read(p[:min(len(p), c.payload)])
	c.payload -= n
	return n, c.ifCut(err)
}

// findPayload reads a header and its padding. After a timeout it goes on where it was.
func (c *conn) findPayload() error {
	if c.padding == 0 {
		n, err := io.ReadFull(c.in, c.header[c.headerRead:])
		if c.headerRead = (c.headerRead + n) % headerSize; err != nil {
			return c.ifCut(err)
		}
		c.payload, c.padding = int(binary.BigEndian.Uint16(c.header[:])), int(binary.BigEndian.Uint16(c.header[2:]))
	}
	n, err := io.CopyN(io.Discard, c.in, int64(c.padding))
	c.padding -= int(n)
	return c.ifCut(err)
}

// ifCut keeps an end within a frame from passing for a clean one.
func (c *conn) ifCut(err error) error {
	if err == io.EOF && c.headerRead+c.padding+c.payload > 0 {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (c *conn) Write(p []byte) (written int, _ error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	for written < len(p) && c.writeErr == nil {
		payload := p[written:min(len(p), written+maxPayload)]
		size := c.sizes.next(headerSize + len(payload))
		payload = payload[:min(len(payload), size-headerSize)]
		if c.writeErr = c.writeFrame(nil, payload, size); c.writeErr == nil {
			written += len(payload)
		}
	}
	return written, c.writeErr
}

// writeFrame sends before and then a frame, which is padded so that they have at least size bytes.
func (c *conn) writeFrame(before, payload []byte, size int) error {
	padding := max(0, size-len(before)-headerSize-len(payload))
	buf := buffers.Get().(*buffer)
	defer buffers.Put(buf)
	b := append(buf[:0], before...)
	b = binary.BigEndian.AppendUint16(b, uint16(len(payload)))
	b = binary.BigEndian.AppendUint16(b, uint16(padding))
	b = append(append(b, make([]byte, padding)...), payload...)
	if c.sizes.early > 0 { // A web server sends each record by itself.
		_, err := c.Conn.Write(b)
		return err
	}
	return c.out.writeThrough(c.Conn, b)
}

// A batcher lies under TLS, which would otherwise make a system call for each record.
type batcher struct {
	net.Conn
	mu   sync.Mutex // TLS also writes when it reads, and when it is closed
	held []byte     // not nil during writeThrough
}

func (b *batcher) Write(p []byte) (int, error) {
	b.mu.Lock()
	holding, fits := b.held != nil, len(p) <= cap(b.held)-len(b.held)
	if fits {
		b.held = append(b.held, p...)
	}
	b.mu.Unlock()
	switch {
	case !holding:
		return b.Conn.Write(p)
	case !fits: // The peer keeps asking for new keys, and reads nothing.
		return 0, io.ErrShortBuffer
	}
	return len(p), nil
}

// writeThrough writes p to the TLS that lies on b, and sends its records together.
func (b *batcher) writeThrough(secured io.Writer, p []byte) error {
	buf := buffers.Get().(*buffer)
	defer buffers.Put(buf)
	b.mu.Lock()
	b.held = buf[:0]
	b.mu.Unlock()
	_, err := secured.Write(p)
	for records := b.take(); len(records) > 0; records = b.take() {
		if err == nil {
			_, err = b.Conn.Write(records)
		}
	}
	return err
}

// take returns what is held. Later records are held behind those, until there are none.
func (b *batcher) take() []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	records := b.held
	if b.held = records[len(records):]; len(records) == 0 {
		b.held = nil
	}
	return records
}
