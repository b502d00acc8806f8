package paths

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/tunnel"
)

// A relay on tls has a second way in, the plain one: see carrier.Route. That passes a border that stops TLS to
// relays, and a line that freezes within TLS's longer handshake. It also shows the border more, so it
// is dialled only once [Machine.TryPlain] is called. The two ways then take turns, until TLS has served again.

// PlainUntried reports whether a relay has a plain way that may work, and has not been dialled that way since it
// last served. To an address that does not answer, both ways begin with the same packet.
func (m *Machine) PlainUntried(key record.Key) bool {
	r := m.find(key)
	return r != nil && kinds.Kind(r.Contact.Carrier) == kinds.TLS && r.plainSince.IsZero() && r.full == nil &&
		(r.reached > tunnel.ReachedNothing || r.suspect())
}

// TryPlain dials a relay the plain way. Call it only during a search.
func (m *Machine) TryPlain(key record.Key) {
	r := m.find(key)
	r.plainNext = true
	m.dial(r, 1, MaxOpen)
}

// TakesPlain reports whether the connection in use, or the search for one, goes without TLS.
func (m *Machine) TakesPlain() bool {
	if m.state == OnRelay {
		return m.conn.plain
	}
	return slices.ContainsFunc(m.relays, func(r *relay) bool { return r.plainNext || !r.plainSince.IsZero() })
}

// EveryWayFailedAt returns when the plain way will have had its chance too.
func (m *Machine) EveryWayFailedAt(key record.Key) time.Time {
	switch r := m.find(key); {
	case m.PlainUntried(key):
		return machine.Never
	case r == nil || r.plainSince.IsZero():
		return time.Time{}
	default:
		return r.plainSince.Add(2*m.roundTrip(r) + LongStall + m.step.Line.Slack)
	}
}

// nextWay chooses the way of a dial that begins now.
func (r *relay) nextWay(now time.Time) (plain, short bool) {
	plain = r.plainNext
	if plain && r.plainSince.IsZero() {
		r.plainSince = now
	}
	r.plainNext = r.wayAfter(plain)
	return plain, plain && (r.reached >= tunnel.ReachedRelay || r.suspect())
}

// wayAfter reports whether a dial or connection that has failed is followed by a plain one.
func (r *relay) wayAfter(plain bool) bool { return !plain && !r.plainSince.IsZero() }
