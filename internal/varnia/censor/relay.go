package censor

import (
	"bytes"
	"math/rand/v2"
	"net"
	"time"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scenario"
)

// tamperOdds is one in how many reads and writes a tampering relay spoils. The
// rest pass, so that sessions get far enough to carry something worth altering.
const tamperOdds = 6

// Carry returns what a hostile relay does with each client's stream, once the
// disguise is off. It searches both directions and, from wake, treats the
// stream by one of the behaviours.
func (e *Eye) Carry(by history.Member, behaviours []scenario.RelayBehaviour, wake time.Time) func(net.Conn) net.Conn {
	return func(conn net.Conn) net.Conn {
		m := meddler{eye: e, by: by, wake: wake, behaviour: behaviours[rand.IntN(len(behaviours))]}
		return &carried{Conn: conn, up: m, down: m}
	}
}

// A meddler handles one direction of a stream.
type meddler struct {
	eye       *Eye
	by        history.Member
	wake      time.Time
	behaviour scenario.RelayBehaviour
	last      []byte
}

// pass returns what is forwarded in place of b.
func (m *meddler) pass(b []byte) []byte {
	m.eye.Saw(m.by, b)
	b, previous := bytes.Clone(b), m.last
	m.last = b
	switch {
	case time.Now().Before(m.wake) || len(b) == 0:
	case m.behaviour == scenario.Swallow || m.behaviour == scenario.ProbesOnly || m.behaviour == scenario.Deaf:
		return nil
	case rand.IntN(tamperOdds) > 0:
	case m.behaviour == scenario.Alter:
		b[rand.IntN(len(b))] ^= 1 << rand.IntN(8)
	case m.behaviour == scenario.Repeat:
		return append(previous, b...)
	}
	return b
}

type carried struct {
	net.Conn
	up, down meddler
	pending  []byte
}

func (c *carried) Read(p []byte) (int, error) {
	for len(c.pending) == 0 && len(p) > 0 {
		n, err := c.Conn.Read(p)
		if c.pending = c.up.pass(p[:n]); err != nil && len(c.pending) == 0 {
			return 0, err
		}
	}
	n := copy(p, c.pending)
	c.pending = c.pending[n:]
	return n, nil
}

func (c *carried) Write(p []byte) (int, error) {
	if out := c.down.pass(p); len(out) > 0 {
		if _, err := c.Conn.Write(out); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}
