package gatewayhttp

import (
	"encoding/binary"
	"math/rand/v2"
	"net/http"
)

const (
	// paddingHeader pads the HTTP headers, and has no meaning. A front may drop it.
	paddingHeader = "X-Padding"

	// maxPadding is the most that headers or a body grow by. The mean is half of
	// it, or 10 ms on a line of 150 kbit/s.
	maxPadding = 384
)

// A Padding says how many bytes are added to each part of an exchange, since an
// observer sees each in a TLS record of its own. TLS's and HTTP/2's own padding
// would not pass through a front.
//
// A client draws one for each connection. If it changed with each request, a long
// connection would reveal its whole range. If it lasted longer, it would let an observer or a
// gateway recognise the client on another network.
type Padding struct {
	requestHead uint16
	preamble
}

// A preamble opens a padded body, and is followed by its zeros.
type preamble struct {
	Marker uint8 // zero, which no message begins with
	Zeros  uint16

	// The padding that a request asks for in its reply. In a reply these are unused.
	ReplyHead, ReplyZeros uint16
}

const preambleSize = 7

func newPadding() Padding {
	draw := func() uint16 { return 1 + rand.N[uint16](maxPadding) }
	return Padding{draw(), preamble{Zeros: draw(), ReplyHead: draw(), ReplyZeros: draw()}}
}

// Unpad returns the message in a body, and the padding that its sender asks for.
// A body that is not padded, or is padded too much, is returned as it is.
func Unpad(body []byte) ([]byte, Padding) {
	if len(body) < preambleSize {
		return body, Padding{}
	}
	u16 := binary.BigEndian.Uint16
	p := preamble{body[0], u16(body[1:]), u16(body[3:]), u16(body[5:])}
	start := preambleSize + int(p.Zeros)
	if p.Marker != 0 || max(p.Zeros, p.ReplyHead, p.ReplyZeros) > maxPadding || start > len(body) {
		return body, Padding{}
	}
	return body[start:], Padding{preamble: p}
}

// PadReply adds padding to a reply's headers, and returns its padded body.
func (p Padding) PadReply(head http.Header, reply []byte) []byte {
	if p == (Padding{}) {
		return reply
	}
	head.Set(paddingHeader, filler(p.ReplyHead))
	return preamble{Zeros: p.ReplyZeros}.pad(reply)
}

func (p preamble) pad(message []byte) []byte {
	start := preambleSize + int(p.Zeros)
	b := make([]byte, start, start+len(message))
	b[0] = p.Marker
	for i, n := range [...]uint16{p.Zeros, p.ReplyHead, p.ReplyZeros} {
		binary.BigEndian.PutUint16(b[1+2*i:], n)
	}
	return append(b, message...)
}

// filler returns n bytes that HTTP/2 cannot shorten: its Huffman code gives each
// of these eight bits, and they are new each time.
func filler(n uint16) string {
	const alphabet = "XZ*&"
	b := make([]byte, n)
	var bits uint64
	for i := range b {
		if i%32 == 0 {
			bits = rand.Uint64()
		}
		b[i], bits = alphabet[bits&3], bits>>2
	}
	return string(b)
}
