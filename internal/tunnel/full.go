package tunnel

import (
	"encoding/binary"
	"time"
)

// A Shortage is why a path that works will not take a client at present.
type Shortage uint8

const (
	noShortage   Shortage = iota
	PortalFull            // the portal is full, and the client or its relay holds its fair share already
	NotInService          // the portal does not know the relay to have users
	RelayFull             // by the relay's word, which may be passing on that the portal is overloaded
)

// A FullError is an answer that nobody on the line can forge, so it is no sign
// of a block. It does not show that the relay is honest, though: a hostile one
// can say that it is full, and can bring its portal to say so.
type FullError struct {
	Shortage   Shortage
	RetryAfter time.Duration
}

var (
	// ErrRelayFull most often means that a crowd has reached the portal in one moment,
	// so the first retry should come soon. It costs the portal nothing: see holdOff.
	ErrRelayFull = &FullError{RelayFull, 250 * time.Millisecond}
	// errPortalFull also ends a session that must give way.
	errPortalFull = &FullError{PortalFull, 5 * time.Second}
	// A relay that has just moved is in service as soon as the council answers.
	errNotInService = &FullError{NotInService, 250 * time.Millisecond}
)

func (e *FullError) Error() string {
	switch e.Shortage {
	case RelayFull:
		return "your relay has no room at the moment"
	case NotInService:
		return "your relay is not in service at the moment"
	}
	return "the server behind your relay has no room at the moment"
}

// A vacancy tells a connection whether the portal has room. It travels with the portal's
// certificate, in the place of an OCSP response, where it is encrypted and signed
// and costs no round trip. It has the same length whatever it says.
type vacancy struct {
	Shortage    Shortage
	RetryMillis uint16
}

// encodeVacancy takes nil for a connection that is admitted.
func encodeVacancy(full *FullError) []byte {
	var v vacancy
	if full != nil {
		v = vacancy{full.Shortage, uint16(full.RetryAfter.Milliseconds())}
	}
	b, _ := binary.Append(nil, binary.BigEndian, v) // Its size is fixed.
	return b
}

// decodeVacancy returns nil if the portal has room.
func decodeVacancy(b []byte) *FullError {
	var v vacancy
	if _, err := binary.Decode(b, binary.BigEndian, &v); err != nil || v.Shortage == noShortage {
		return nil
	}
	return &FullError{v.Shortage, time.Duration(v.RetryMillis) * time.Millisecond}
}
