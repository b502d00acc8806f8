package stream

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"

	"github.com/flynn/noise"

	"example.com/hopscotch/internal/carrier"
)

const (
	tagSize    = 16
	headerSize = 4 + tagSize

	// maxPayload holds one of the tunnel's largest TLS records.
	maxPayload = 16<<10 + 256
	maxPadding = 1400 // more than any shape asks for
	maxBody    = maxPayload + maxPadding + tagSize
	maxRecord  = headerSize + maxBody

	// A system call costs more than sealing a record, so up to batchRecords share one.
	batchRecords = 4
	// A dialer reads in batches too, once it has read batchAfter bytes. A listener has too many peers for that.
	batchAfter = 1 << 20
)

var errMalformed = errors.New("the peer broke the carrier's protocol")

// A Conn is a stream after its handshake. Each record is two Noise transport
// messages, so that lengths are hidden, and checked before they are believed:
//
//	header    the payload's length, u16, and the padding's, u16
//	body      the payload, then the padding
type Conn struct {
	net.Conn
	binding [32]byte

	reading sync.Mutex
	in      *bufio.Reader
	opener  *noise.CipherState
	header  *recordHeader // of the record whose body is awaited
	unread  []byte        // plaintext, which may lie in the buffer of in
	readErr error
	dialed  bool
	read    int // up to batchAfter

	writing  sync.Mutex
	sealer   *noise.CipherState
	sizer    *carrier.Sizer
	writeErr error
}

type recordHeader struct{ payload, body int }

var (
	records = sync.Pool{New: func() any { return new(make([]byte, maxRecord)) }}
	batches = sync.Pool{New: func() any { return new(make([]byte, batchRecords*maxRecord)) }}
)

func newConn(conn net.Conn, handshake *noise.HandshakeState, opener, sealer *noise.CipherState, sizer *carrier.Sizer, first []byte) *Conn {
	return &Conn{
		Conn: conn, binding: [32]byte(handshake.ChannelBinding()),
		in: bufio.NewReaderSize(conn, maxBody), opener: opener, sealer: sealer, sizer: sizer, unread: first,
	}
}

// ChannelBinding returns the handshake's hash, which the two ends share and no
// other connection has. A dialer can sign it to prove a key of its own.
func (c *Conn) ChannelBinding() [32]byte { return c.binding }

func (c *Conn) Read(p []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	for len(c.unread) == 0 && len(p) > 0 {
		if err := c.readRecord(); err != nil {
			return 0, err
		}
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// readRecord can be called again after a timeout, and goes on where it was.
func (c *Conn) readRecord() error {
	if c.readErr != nil {
		return c.readErr
	}
	if c.dialed && c.read == batchAfter && c.in.Size() == maxBody && c.in.Buffered() == 0 {
		c.in = bufio.NewReaderSize(c.Conn, batchRecords*maxRecord)
	}
	if c.header == nil {
		header, err := c.open(headerSize)
		if err != nil {
			return err
		}
		payload, padding := int(binary.BigEndian.Uint16(header)), int(binary.BigEndian.Uint16(header[2:]))
		c.header = &recordHeader{payload: payload, body: payload + padding + tagSize}
		if c.header.body > maxBody {
			c.readErr = errMalformed
			return c.readErr
		}
	}
	body, err := c.open(c.header.body)
	if err != nil {
		return err
	}
	c.unread, c.header, c.read = body[:c.header.payload], nil, min(c.read+len(body), batchAfter)
	return nil
}

// open decrypts the next n bytes where they lie. They are good until the next call.
func (c *Conn) open(n int) ([]byte, error) {
	sealed, err := c.in.Peek(n)
	midRecord := len(sealed) > 0 || c.header != nil
	if err == io.EOF && midRecord {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, err
	}
	c.in.Discard(n)
	plain, err := c.opener.Decrypt(sealed[:0], nil, sealed)
	c.readErr = err
	return plain, err
}

func (c *Conn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	pool := &records
	if len(p) > maxPayload {
		pool = &batches
	}
	buf := pool.Get().(*[]byte)
	defer pool.Put(buf)
	written, sealed, batch := 0, 0, (*buf)[:0]
	for written < len(p) && c.writeErr == nil {
		payload := p[sealed:min(len(p), sealed+maxPayload)]
		sizes, padding := c.sizer.Plan(headerSize + len(payload) + tagSize)
		batch, c.writeErr = c.seal(batch, payload, padding)
		switch sealed += len(payload); {
		case c.writeErr != nil:
		case len(sizes) > 1: // Only the first records are cut, so none waits before this one.
			c.writeErr = WritePackets(c.Conn, Cut(batch, sizes))
		case sealed == len(p) || cap(batch)-len(batch) < maxRecord:
			_, c.writeErr = c.Conn.Write(batch)
		default:
			continue
		}
		if c.writeErr == nil {
			written, batch = sealed, batch[:0]
		}
	}
	return written, c.writeErr
}

// seal appends a record to b, which has room for it.
func (c *Conn) seal(b, payload []byte, padding int) ([]byte, error) {
	header := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(b[len(b):], uint16(len(payload))), uint16(padding))
	b, err := c.sealer.Encrypt(b, nil, header)
	if err != nil {
		return nil, err
	}
	body := b[len(b):][:len(payload)+padding]
	clear(body[copy(body, payload):])
	return c.sealer.Encrypt(b, nil, body)
}

// Cut divides b into packets of the given sizes.
func Cut(b []byte, sizes []int) [][]byte {
	packets := make([][]byte, len(sizes))
	for i, size := range sizes {
		packets[i], b = b[:size], b[size:]
	}
	return packets
}

// WritePackets writes each packet by itself, so that it leaves as a segment of
// its own unless the kernel is holding data back.
func WritePackets(w io.Writer, packets [][]byte) error {
	for _, packet := range packets {
		if _, err := w.Write(packet); err != nil {
			return err
		}
	}
	return nil
}
