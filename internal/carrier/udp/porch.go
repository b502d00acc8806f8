package udp

import "example.com/hopscotch/internal/carrier"

const (
	// flightBytes is the least that QUIC's first packet has (RFC 9000, section 14.1).
	flightBytes = 1200
	// A porch forgets a flight once between porchFlights and twice as many others have begun.
	porchFlights = 2048
)

// A porch holds the datagrams of each new flight until they come to flightBytes. A flow, or even
// a refusal, costs far more than a small datagram, so a thin flood of those would jam the listener.
type porch struct{ newer, older map[carrier.FlightID]*waiting }

type waiting struct {
	bytes int
	held  []*arrival
}

// pass takes a datagram of some size, and returns those of its flight that may now go on.
func (p *porch) pass(a *arrival, size int) (due []*arrival) {
	w := p.newer[a.flow]
	if w == nil {
		w = p.older[a.flow]
	}
	if w == nil {
		if p.newer == nil || len(p.newer) == porchFlights {
			p.newer, p.older = map[carrier.FlightID]*waiting{}, p.newer
		}
		w = new(waiting)
		p.newer[a.flow] = w
	}
	if w.bytes, w.held = min(w.bytes+size, flightBytes), append(w.held, a); w.bytes == flightBytes {
		due, w.held = w.held, nil
	}
	return due
}
