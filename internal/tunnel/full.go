package tunnel

import "time"

// A FullError says that a path works, but will not take a client at present. Nobody on
// the line can forge it, so it is no sign of a block. It does not show that the relay is
// honest, though: a hostile one can say that it is full, and can bring its portal to say so.
type FullError struct {
	RetryAfter time.Duration
	why        string
}

func (e *FullError) Error() string { return e.why }

var (
	// ErrRelayFull is the relay's word. It most often passes on that a crowd has reached the
	// portal in one moment, so the first retry comes soon. That costs the portal nothing: see holdOff.
	ErrRelayFull = &FullError{250 * time.Millisecond, "your relay has no room at the moment"}
	// ErrPortalFull means that the client or its relay holds its fair share of a full portal.
	// It also ends a session that must give way.
	ErrPortalFull = &FullError{5 * time.Second, "the server behind your relay has no room at the moment"}
	// ErrNotInService means that the portal does not know the relay to have users. One
	// that has just moved is in service as soon as the council answers.
	ErrNotInService = &FullError{250 * time.Millisecond, "your relay is not in service at the moment"}
)

// A vacancy is one byte that says whether the portal has room. It travels with the portal's
// certificate, in the place of an OCSP response, where it is encrypted and signed
// and costs no round trip.
type vacancy uint8

const (
	hasRoom vacancy = iota
	portalFull
	notInService
)

// refusalIn returns nil if an OCSP response says that the portal has room.
func refusalIn(response []byte) error {
	switch {
	case len(response) == 0:
		return errProtocol
	case vacancy(response[0]) == hasRoom:
		return nil
	case vacancy(response[0]) == notInService:
		return ErrNotInService
	}
	return ErrPortalFull // or a reason that only a later revision knows
}
