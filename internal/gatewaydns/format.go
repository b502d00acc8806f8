// Package gatewaydns sends requests to a gateway as DNS queries, for when every front is blocked.
// A request is sealed to the gateway, and cut into names in its zone. The reply comes back in TXT records.
//
// It trusts the resolver with nothing but the fact that the caller uses Hopscotch, which it cannot hide.
// Callers must verify whatever comes back, and a request may be delivered twice.
package gatewaydns

import (
	"encoding/base32"
	"slices"
	"strings"

	"example.com/hopscotch/internal/proto/wire"
)

const (
	// SealLabel is the purpose for which requests are sealed.
	SealLabel = "dns request"
	// Every name has about nameSize letters, and an answer at most PieceSize bytes of the reply.
	// So an answer fits in 512 bytes.
	nameSize, PieceSize = 238, 220
	// MaxReply bounds a sealed reply.
	MaxReply = 256 << 10

	labelSize  = 63
	cookieSize = 8 + 1                 // as a label
	queryHead  = 8 + 2 + 1 + 1 + 4 + 2 // all of a Query but its Cookie and the bytes of its Part
)

var letters = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// A Cookie is what a gateway has sent to one address. A query that brings it back from there is not forged.
type Cookie [5]byte

// OnCredit is shown in place of a cookie through a resolver that can bring none back. Such a
// query is taken, but is answered only once as many bytes have come from its source as the answer has.
var OnCredit = Cookie{2}

// A Query gives a part of a request, or none, and asks for a piece of its reply.
type Query struct {
	Cookie       Cookie // zero to ask for one
	Exchange     uint64
	Nonce        uint16 // keeps a resolver from answering out of its cache
	Index, Parts uint8  // Parts is 0 if there is no Part
	Offset       uint32 // of the piece
	Part         []byte
}

func (q *Query) Code(c *wire.Codec) {
	c.U64(&q.Exchange)
	c.U16(&q.Nonce)
	c.U8(&q.Index)
	c.U8(&q.Parts)
	c.U32(&q.Offset)
	c.Bytes(&q.Part, nameSize)
}

// room returns how many bytes a name in a zone holds.
func room(zone string) int {
	free := nameSize - cookieSize - len(zone)
	return letters.DecodedLen(free - (free+labelSize)/(labelSize+1))
}

// Name returns the query as a whole name, with its final dot. The cookie is next to the zone,
// so that a resolver which asks for the ends of a name first shows it each time.
func (q Query) Name(zone string) string {
	padded := make([]byte, room(zone))
	copy(padded, wire.Marshal(&q))
	var name []byte
	for label := range slices.Chunk(letters.AppendEncode(nil, padded), labelSize) {
		name = append(append(name, label...), '.')
	}
	return string(name) + letters.EncodeToString(q.Cookie[:]) + "." + zone + "."
}

// CookieOf returns the cookie in a query's name or in an end of that, or else zero.
func CookieOf(name, zone string) Cookie {
	_, cookie := split(name, zone)
	return cookie
}

func split(name, zone string) (labels string, _ Cookie) {
	labels, inZone := strings.CutSuffix(strings.ToLower(name), "."+strings.ToLower(zone)+".")
	last := strings.LastIndexByte(labels, '.') + 1
	cookie, err := letters.DecodeString(labels[last:])
	if !inZone || err != nil || len(cookie) != len(Cookie{}) {
		return "", Cookie{}
	}
	return labels[:last], Cookie(cookie)
}

// ParseName reverses Query.Name, whatever a resolver has done to its case.
func ParseName(name, zone string) (q Query, ok bool) {
	var labels string
	labels, q.Cookie = split(name, zone)
	b, err := letters.DecodeString(strings.ReplaceAll(labels, ".", ""))
	ok = err == nil && len(b) == room(zone) && wire.UnmarshalPrefix(b, &q) == nil
	return q, ok && (q.Parts == 0 || q.Index < q.Parts)
}

// A State is how far an exchange has got.
type State uint8

const (
	Pending State = iota // parts are missing, or the gateway is at work
	Ready
	Dropped  // the gateway has no room for it, has forgotten it, or cannot open it
	Unproved // the query had no cookie, and was not taken. The piece is one
)

// An Answer is the text of the TXT record that answers a Query.
type Answer struct {
	State State
	Size  uint32 // of the whole reply
	Piece []byte
}

func (a *Answer) Code(c *wire.Codec) {
	wire.Enum(c, &a.State, Unproved)
	c.U32(&a.Size)
	c.Bytes(&a.Piece, PieceSize)
}
