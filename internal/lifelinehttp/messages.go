// Package lifelinehttp carries a byte stream to and from a lifeline in plain requests and
// answers, each of which a CDN may buffer whole. A client pushes bytes at an offset, and pulls bytes
// from an offset. Both can be repeated without harm, so the stream stays exact when requests or
// answers are lost, doubled, reordered or late. It keeps no state in a connection.
//
// It trusts the front not to alter what it passes on. The tunnel's TLS, which runs inside, does not.
// docs/lifeline.md is the specification.
package lifelinehttp

import (
	"time"

	"example.com/hopscotch/internal/proto/wire"
)

const (
	maxCall = 2 << 10  // a pass from the largest council takes 1.3 KiB
	maxPush = 7500     // bytes in one request, which then fits in one POST
	maxPull = 64 << 10 // bytes in one answer
	// maxPushes may be under way at once, so that a write need not wait for the answer to the last.
	maxPushes = 4
	// maxWait is how long a request may be held for want of news. Fronts allow 30 s or more.
	maxWait = 10 * time.Second
	// abandonAfter is how long either end keeps a stream without hearing from the other.
	abandonAfter = 45 * time.Second
	// overhead is charged for the headers and the padding of each exchange, which the operator pays for too.
	overhead = 1 << 10
)

// A streamID is random. Only the two ends and the front know it.
type streamID [16]byte

type verb uint8

const (
	open   verb = iota // Call and Data; answered like a pull from 0
	push               // Data
	pull               // up to Most more bytes are wanted, once any Data has been taken
	hangUp             // nothing more will be pushed or pulled
)

type request struct {
	Verb verb
	// Stream is the server's name for it. In an open it is the client's, by which a repeat is known.
	// So an open that arrives after its stream has ended cannot bring that back with other bytes.
	Stream streamID
	Pushed uint64 // the offset of Data
	Pulled uint64 // all before this has come
	Most   uint32
	Wait   time.Duration
	Call   []byte
	Data   []byte
}

func (q *request) Code(c *wire.Codec) {
	c.Version()
	wire.Enum(c, &q.Verb, hangUp)
	c.Fixed(q.Stream[:])
	c.U64(&q.Pushed)
	c.U64(&q.Pulled)
	c.U32(&q.Most)
	c.Duration(&q.Wait)
	c.Bytes(&q.Call, maxCall)
	c.Bytes(&q.Data, maxPush)
}

type answer struct {
	Refusal Refusal
	Stream  streamID
	Taken   uint64 // how many of the client's bytes have come
	Offset  uint64 // of Data: the request's Pulled
	Data    []byte
	End     bool // nothing follows Data
	// Rest is how long the next request like this one would wait for its pass's rate. It had better wait at the client, where it takes no connection.
	Rest time.Duration
	Left uint32 // see Upstream.Left
}

func (a *answer) Code(c *wire.Codec) {
	c.Version()
	c.U8((*uint8)(&a.Refusal))
	c.Fixed(a.Stream[:])
	c.U64(&a.Taken)
	c.U64(&a.Offset)
	c.Bytes(&a.Data, maxPull)
	c.Bool(&a.End)
	c.Duration(&a.Rest)
	c.U32(&a.Left)
}

// A Refusal is a lifeline's reason for not serving a request. Nothing proves it.
type Refusal uint8

const (
	ErrBusy     Refusal = 1 + iota // the request may be made again
	ErrGone                        // there is no such stream
	ErrBadPass                     // the call does not verify
	ErrSpent                       // the pass has used its allowance
	ErrBudget                      // the lifeline has used its operator's budget
	ErrNoPortal                    // none of that operator's is attached
)

// Lasts reports whether the same call is likely to be refused for a long time.
func (r Refusal) Lasts() bool { return r == ErrBadPass || r == ErrSpent || r == ErrBudget }

func (r Refusal) Error() string {
	switch r {
	case ErrGone:
		return "the lifeline has ended the connection"
	case ErrBadPass:
		return "the lifeline does not accept your pass"
	case ErrSpent:
		return "you have used your allowance on the lifeline"
	case ErrBudget:
		return "the lifeline has carried all that it can today"
	case ErrNoPortal:
		return "the lifeline cannot reach the server behind your relay"
	}
	return "the lifeline has no room at the moment"
}
