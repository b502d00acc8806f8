package border

import (
	"slices"
	"sync"
)

// A Look is what a connection's first packet shows to a border that holds no keys.
type Look uint8

// The looks.
const (
	Unseen    Look = iota // a TCP connection on which nothing has been sent
	Opaque                // TCP, in no protocol that the border knows
	TLS                   // TCP that opens with a ClientHello
	Datagrams             // UDP
)

func lookOf(first []byte) Look {
	const handshakeRecord, majorVersion, clientHello = 22, 3, 1
	if len(first) > 5 && first[0] == handshakeRecord && first[1] == majorVersion && first[5] == clientHello {
		return TLS
	}
	return Opaque
}

// A Flight is what a dialer sent before it heard anything.
type Flight struct {
	Datagrams bool
	Packets   [][]byte
	// Answered is false if the dialer gave up. The flight may then never have arrived.
	Answered bool
}

// maxFlight bounds the writes that are kept of a first flight.
const maxFlight = 32

// An inspection is what the border knows of one connection, in both directions.
type inspection struct {
	link Link

	mu       sync.Mutex
	look     Look
	passed   int // bytes
	flight   [][]byte
	reported bool
}

// conditions returns the link's conditions as they fall on this connection.
func (i *inspection) conditions() Conditions {
	c := i.link.Conditions()
	i.mu.Lock()
	defer i.mu.Unlock()
	blocked := c.Blocks != Unseen && c.Blocks == i.look
	spent := c.Allowance > 0 && i.passed >= c.Allowance
	if blocked || spent {
		c.CutOut, c.CutIn = true, true
	}
	return c
}

// pass counts up to n bytes across the border, and returns how many c allows.
func (i *inspection) pass(c Conditions, n int) int {
	i.mu.Lock()
	defer i.mu.Unlock()
	if c.Allowance > 0 {
		n = min(n, max(c.Allowance-i.passed, 0))
	}
	i.passed += n
	return n
}

// sent notes one of the dialer's writes.
func (i *inspection) sent(p []byte) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.look == Unseen && len(p) > 0 {
		i.look = lookOf(p)
	}
	if i.link.Record != nil && !i.reported && len(i.flight) < maxFlight {
		i.flight = append(i.flight, slices.Clone(p))
	}
}

func (i *inspection) answered() { i.report(true) }
func (i *inspection) closed()   { i.report(false) }

func (i *inspection) report(answered bool) {
	i.mu.Lock()
	flight := Flight{Datagrams: i.look == Datagrams, Packets: i.flight, Answered: answered}
	i.flight, i.reported = nil, true
	i.mu.Unlock()
	if len(flight.Packets) > 0 {
		i.link.Record(flight)
	}
}
