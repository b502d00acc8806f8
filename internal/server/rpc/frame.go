// Package rpc carries requests and replies between servers: many at once on one plain
// TCP connection, each in a length-prefixed frame. Pool and Serve deal in bytes. Client
// and SealedRequests, on top of them, encrypt each request to its server's key.
//
// It trusts neither the network nor the peer: all secrecy and authenticity come from that
// encryption. A request may be delivered twice, so every request must be safe to repeat.
// No error from this package names an address.
package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"example.com/hopscotch/internal/limit/admission"
)

// A frame is a header and a body. Integers are big-endian.
//
//	version  1 byte
//	kind     1 byte
//	id       8 bytes, chosen by the caller and echoed in the answer. The first two
//	         are the request's rank: a busy server takes a caller's lowest first.
//	size     4 bytes, the length of the body
const (
	frameVersion = 0xc1
	headerSize   = 14
	rankShift    = 48
)

type kind byte

const (
	kindRequest  kind = 1 + iota // body: the request
	kindReply                    // body: the reply
	kindBusy                     // body: 4 bytes, milliseconds to wait
	kindRefused                  // no body: the request made no sense
	kindPing                     // no body: answered with an empty reply
	kindWithdraw                 // no body: the request with this id is refused, unless it has been begun
)

// MaxHint is the longest wait that a busy server can ask for.
const MaxHint = admission.MaxHint

var (
	// ErrRefused means that the server could make no sense of the request.
	ErrRefused = errors.New("rpc: the server refused the request")
	// ErrUnreachable means that the server could not be reached, or stopped answering.
	ErrUnreachable = errors.New("rpc: the server is unreachable")

	errBadFrame = errors.New("rpc: malformed frame")
)

// BusyError says that a request was shed without being looked at. Nothing
// authenticates it, so it is advice about one server and no more.
type BusyError struct{ RetryAfter time.Duration }

func (e *BusyError) Error() string {
	return fmt.Sprintf("rpc: the server is busy; retry after %v", e.RetryAfter)
}

type header struct {
	kind kind
	id   uint64
	size int
}

func appendFrame(b []byte, k kind, id uint64, body []byte) []byte {
	b = append(b, frameVersion, byte(k))
	b = binary.BigEndian.AppendUint64(b, id)
	b = binary.BigEndian.AppendUint32(b, uint32(len(body)))
	return append(b, body...)
}

// readHeader reads the header of a frame whose body is at most limit bytes.
func readHeader(r io.Reader, limit int) (header, error) {
	var b [headerSize]byte
	if _, err := io.ReadFull(r, b[:]); err != nil {
		return header{}, err
	}
	k, size := kind(b[1]), binary.BigEndian.Uint32(b[10:])
	if b[0] != frameVersion || k < kindRequest || k > kindWithdraw || int64(size) > int64(limit) {
		return header{}, errBadFrame
	}
	return header{k, binary.BigEndian.Uint64(b[2:]), int(size)}, nil
}

// smallBody is how much memory a peer gets for merely announcing a body.
const smallBody = 4 << 10

var errNoRoom = errors.New("rpc: no room for the frame")

// readBody reads size bytes, committing memory only as they arrive. It asks
// room before each growth; if refused, it returns errNoRoom and leaves the rest unread.
func readBody(r io.Reader, size int, room func(bytes int) bool) ([]byte, error) {
	body := make([]byte, min(size, smallBody))
	for have := 0; ; {
		if _, err := io.ReadFull(r, body[have:]); err != nil {
			return nil, err
		}
		have = len(body)
		if have == size {
			return body, nil
		}
		more := min(size-have, 3*have)
		if !room(more) {
			return nil, errNoRoom
		}
		body = append(body, make([]byte, more)...)
	}
}

func encodeHint(d time.Duration) []byte {
	return binary.BigEndian.AppendUint32(nil, uint32(d.Milliseconds()))
}

// outcome turns an answering frame into the result of a call.
func outcome(k kind, body []byte) ([]byte, error) {
	switch {
	case k == kindReply:
		return body, nil
	case k == kindBusy && len(body) == 4:
		return nil, &BusyError{min(time.Duration(binary.BigEndian.Uint32(body))*time.Millisecond, MaxHint)}
	default:
		return nil, ErrRefused
	}
}
