package message

import "example.com/hopscotch/internal/record"

// MaxTicket bounds the bytes of a ticket or a locator.
const MaxTicket = 256

// A Standing is where a relay is in its life.
type Standing uint8

const (
	Stranger  Standing = iota // not enrolled
	Probation                 // in the reserve, and too new to be drawn
	Reserve
	Serving
)

// Consent is what a relay signs to say that a portal may speak for it.
func Consent(network record.Hash, portal record.Key) []byte {
	return record.Statement(network, "attach", &portal)
}
