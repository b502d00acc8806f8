// Package punch lets the udp carrier reach a relay that is behind NAT. The dialer learns its own outside
// address (stun.go), and sends that to the relay in a sealed call, by way of a gateway and the relay's
// portal. The relay sends one datagram there, which opens its NAT, and returns a receipt (door.go).
// docs/nat.md is the specification.
//
// Gateways and portals are trusted with nothing: they cannot read a call, replay it, or forge its
// receipt. Most of the STUN servers that answer are believed, if they are three or more.
package punch

import (
	"crypto/subtle"
	"encoding/binary"
	"encoding/hex"
	"net/netip"
	"time"

	"github.com/cloudflare/circl/hpke"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

const callLabel = "punch call"

// A request is what a call holds.
type request struct {
	id        carrier.FlightID
	timestamp time.Time      // as for a first flight
	from      netip.AddrPort // of a portal's, only the port counts
}

// nowhere is the address in a blind call: that of a client which hears no STUN server.
var nowhere = netip.AddrPortFrom(netip.IPv6Unspecified(), 0)

func (r *request) Code(c *wire.Codec) {
	c.Fixed(r.id[:])
	nanos := uint64(r.timestamp.UnixNano())
	if c.U64(&nanos); c.Reading() {
		r.timestamp = time.Unix(0, int64(nanos))
	}
	record.CodeAddr(c, &r.from)
}

// Name returns what a relay that opens calls with box puts in its contact's Name.
func Name(box record.BoxKey) string { return hex.EncodeToString(box[:]) }

// Bucket returns that of every call to the relay with this secret.
func Bucket(secret record.Seed) uint8 { return secret.Derive("punch bucket")[0] }

func proof(secret record.Seed, purpose string, about ...[]byte) [16]byte {
	whole := secret.Derive(purpose, about...)
	return [16]byte(whole[:])
}

// keyedProof names one relay. Any of its users can volunteer with its secret, but not with its key.
func keyedProof(to record.Contact, sealed *message.SealedCall) [16]byte {
	return proof(to.Secret, "punch proof for key", to.Public[:], sealed[:])
}

// IsFor reports whether a call was made to this very relay, by someone who has its secret.
func IsFor(call *message.Call, relay record.Contact) bool {
	want := keyedProof(relay, &call.Sealed)
	return subtle.ConstantTimeCompare(want[:], call.Proof[:]) == 1
}

// Refusal returns what stands in for a receipt if a relay has no hole to spare. It is evidence of nothing.
func Refusal(call *message.Call, relay record.Contact) message.Receipt {
	return message.Receipt{Proof: proof(relay.Secret, "punch refusal", call.Sealed[:])}
}

// A Call is one that has been made, and awaits its receipt. Its sender fills in the Operator.
type Call struct {
	message.Call
	shared  hpke.Context
	refusal message.Receipt
	hasPass bool // its sender has one, and has yet to show it
}

func newCall(to record.Contact, r request) (*Call, error) {
	var box record.BoxKey
	if box.UnmarshalText([]byte(to.Name)) != nil {
		return nil, errNoBox
	}
	sealed, shared, err := box.Seal(record.Hash{}, callLabel, wire.Marshal(&r))
	if err != nil {
		return nil, errNoBox
	}
	c := &Call{Call: message.Call{Bucket: Bucket(to.Secret), Sealed: message.SealedCall(sealed)}, shared: shared}
	c.Proof, c.refusal = keyedProof(to, &c.Sealed), Refusal(&c.Call, to)
	return c, nil
}

// IsAnsweredBy reports whether a caller need ask no further gateway: r is a receipt, or a refusal that its pass can overcome.
func (c *Call) IsAnsweredBy(r message.Receipt) bool {
	return c.Accepts(r) || c.hasPass && r == c.refusal
}

// Accepts reports whether a receipt is the relay's own, for this call.
func (c *Call) Accepts(r message.Receipt) bool {
	want := receipt(c.shared, c.portIn(r))
	return subtle.ConstantTimeCompare(want.Proof[:], r.Proof[:]) == 1
}

func (c *Call) portIn(r message.Receipt) uint16 { return r.Port ^ mask(c.shared) }

func mask(shared hpke.Context) uint16 {
	return binary.BigEndian.Uint16(shared.Export([]byte("hopscotch/1 port"), 2))
}

func receipt(shared hpke.Context, port uint16) message.Receipt {
	about := binary.BigEndian.AppendUint16([]byte("hopscotch/1 receipt"), port)
	return message.Receipt{Port: port ^ mask(shared), Proof: [16]byte(shared.Export(about, 16))}
}
