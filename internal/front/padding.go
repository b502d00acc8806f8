package front

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
)

const (
	// paddingHeader passes through any front, which TLS's and HTTP/2's own padding would not.
	paddingHeader = "X-Padding"

	// maxPadding is the most that a head or a body grows by. The mean is half of
	// it, or 10 ms on a line of 150 kbit/s.
	maxPadding = 384
)

// A Padding says how many bytes are added to each part of an exchange, since a
// watcher sees each in a TLS record of its own.
//
// A client draws one for each connection. Drawn for each post, it would show all
// its values in a long connection. Kept for longer, it would let a watcher or a
// gateway recognise the client on another network.
type Padding struct{ postHead, post, replyHead, reply int }

func newPadding() Padding {
	return Padding{rand.N(maxPadding), rand.N(maxPadding), rand.N(maxPadding), rand.N(maxPadding)}
}

// request returns the value of a post's header.
func (p Padding) request() string {
	return fmt.Sprintf("%d %d %d %s", p.post, p.replyHead, p.reply, filler(p.postHead))
}

// AcceptPadding returns the padding that a client asks for, if any, and pads
// the head of the reply. The caller must then use TrimPost and PadReply.
func AcceptPadding(w http.ResponseWriter, r *http.Request) Padding {
	var p Padding
	_, err := fmt.Sscan(r.Header.Get(paddingHeader), &p.post, &p.replyHead, &p.reply)
	if err != nil || min(p.post, p.replyHead, p.reply) < 0 || max(p.post, p.replyHead, p.reply) > maxPadding {
		return Padding{}
	}
	w.Header().Set(paddingHeader, filler(p.replyHead))
	return p
}

// TrimPost returns a post's body without its padding.
func (p Padding) TrimPost(body []byte) []byte { return unpad(body, p.post) }

// PadReply returns the body that carries a reply.
func (p Padding) PadReply(reply []byte) []byte { return pad(reply, p.reply) }

func pad(b []byte, n int) []byte   { return slices.Concat(b, make([]byte, n)) }
func unpad(b []byte, n int) []byte { return b[:max(len(b)-n, 0)] }

// filler returns n+1 bytes that HTTP/2 cannot shorten: its Huffman code gives
// each of these eight bits, and they are new each time.
func filler(n int) string {
	const alphabet = "XZ*&"
	b := make([]byte, n+1)
	for i := range b {
		b[i] = alphabet[rand.N(len(alphabet))]
	}
	return string(b)
}
