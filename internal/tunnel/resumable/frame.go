package resumable

import (
	"encoding/binary"
	"io"
)

// Version opens every Hello.
const Version = 1

// A Hello is the client's first message on a connection. Numbers here and in frames are
// big-endian, and offsets count a stream's bytes from its beginning.
//
// With Turn zero it opens a session, and otherwise resumes one, or opens it if the
// portal is sure that the first Hello never came. Frames follow at once.
type Hello struct {
	Version  uint8
	Session  SessionID
	Turn     uint32 // counts the client's attempts to resume, so that a delayed one is ignored
	Received uint64 // the portal is to send from this offset
}

// A SessionID is random, and known only to the client and the portal.
type SessionID [16]byte

// Encode returns the bytes that are sent.
func (h Hello) Encode() []byte {
	b, _ := binary.Append(nil, binary.BigEndian, h) // It cannot fail, since the size is fixed.
	return b
}

// Reject answers a Hello that the portal does not accept. The client's stream ends with [ErrPeerClosed].
func Reject(conn io.ReadWriter) {
	var header [frameHeaderSize]byte
	frameHeader{kind: frameClose}.put(header[:])
	conn.Write(header[:])
	io.Copy(io.Discard, io.LimitReader(conn, chunkSize)) // until the client has read that, and closes
}

// After the Hello, either end sends only frames:
//
//	kind      1 byte
//	received  8 bytes: the offset up to which the sender has the other direction
//	offset    8 bytes: that of the payload. It may repeat bytes, but leaves no gap
//	length    2 bytes, at most maxPayload
//	payload
type frameHeader struct {
	kind     frameKind
	received uint64
	offset   uint64
	length   int
}

const (
	frameHeaderSize = 19
	// maxPayload keeps a frame, with its TLS overhead, within one record of the carrier.
	maxPayload = 16<<10 - 128
)

// NextWriteSize is the most to send in one frame after so many bytes. A frame cannot be
// used until all of it has arrived, so the first is 1 KiB, and later ones double.
func NextWriteSize(sent uint64) int { return int(min(1<<10+sent, maxPayload)) }

type frameKind uint8

const (
	frameData  frameKind = iota // answered within maxAckDelay, unless it is empty
	framePing                   // answered at once
	frameClose                  // ends the stream
	frameEvict                  // ends it because the portal needs the room
)

func (h frameHeader) put(b []byte) {
	b[0] = byte(h.kind)
	binary.BigEndian.PutUint64(b[1:], h.received)
	binary.BigEndian.PutUint64(b[9:], h.offset)
	binary.BigEndian.PutUint16(b[17:], uint16(h.length))
}

func parseFrameHeader(b *[frameHeaderSize]byte) (frameHeader, bool) {
	h := frameHeader{frameKind(b[0]), binary.BigEndian.Uint64(b[1:]), binary.BigEndian.Uint64(b[9:]), int(binary.BigEndian.Uint16(b[17:]))}
	return h, h.length <= maxPayload
}
