package tunnel

import (
	"encoding/binary"
	"io"
)

// A hello is the client's first message inside the inner TLS. Numbers here and
// below are big-endian, and offsets count a session's bytes from its beginning.
//
// With Turn zero it opens a session, and otherwise resumes one. Either way frames
// follow at once. A portal that does not have the session answers with frameClose.
type hello struct {
	Version  uint8
	Session  sessionID
	Turn     uint32 // counts the client's attempts to resume, so that a delayed one is ignored
	Received uint64 // the portal is to send from this offset
}

func (h hello) encode() []byte {
	b, _ := binary.Append(nil, binary.BigEndian, h) // Its size is fixed.
	return b
}

// A sessionID is random, and known only to the client and the portal.
type sessionID [16]byte

// A frame is all that either end sends after that:
//
//	kind      1 byte
//	consumed  8 bytes: the offset up to which the sender has read the other direction
//	offset    8 bytes: that of the payload. It may repeat bytes, but leaves no gap
//	length    2 bytes, at most maxPayload
//	payload
type frameHeader struct {
	kind     frameKind
	consumed uint64
	offset   uint64
	length   int
}

const frameHeaderSize = 19

// nextPiece is the most to send in one piece after so many bytes. A piece is of
// no use until all of it has arrived, so the first ones are small, and double.
func nextPiece(sent uint64) int { return int(min(1<<10+sent, maxPayload)) }

type frameKind uint8

const (
	frameData  frameKind = iota // answered within maxAckDelay, unless it is empty
	framePing                   // answered at once
	frameClose                  // ends the session
	frameFull                   // ends it because the portal needs the room
)

func (h frameHeader) put(b []byte) {
	b[0] = byte(h.kind)
	binary.BigEndian.PutUint64(b[1:], h.consumed)
	binary.BigEndian.PutUint64(b[9:], h.offset)
	binary.BigEndian.PutUint16(b[17:], uint16(h.length))
}

func parseFrameHeader(b *[frameHeaderSize]byte) (frameHeader, bool) {
	h := frameHeader{frameKind(b[0]), binary.BigEndian.Uint64(b[1:]), binary.BigEndian.Uint64(b[9:]), int(binary.BigEndian.Uint16(b[17:]))}
	return h, h.length <= maxPayload
}

// A stream opens with its target, as one byte of length and then "host:port".
const maxTarget = 255

func appendTarget(b []byte, target string) []byte {
	return append(append(b, byte(len(target))), target...)
}

func readTarget(r io.Reader) (string, error) {
	var length [1]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return "", err
	}
	target := make([]byte, length[0])
	_, err := io.ReadFull(r, target)
	return string(target), err
}
