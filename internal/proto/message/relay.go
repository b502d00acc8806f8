package message

import "example.com/hopscotch/internal/proto/record"

// MaxToken bounds the bytes of a token or a contact backup.
const MaxToken = 256

// A RelayState is where a relay is in its life.
type RelayState uint8

const (
	NotEnrolled RelayState = iota
	Probation              // in the reserve, and too new to be drawn
	Reserve
	Serving
)

// Consent is what a relay signs to say that a portal may speak for it.
func Consent(network record.Hash, portal record.Key) []byte {
	return record.Statement(network, "attach", &portal)
}
