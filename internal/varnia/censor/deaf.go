package censor

import (
	"bytes"
	"net"
	"sync"
	"time"
)

// A yamux frame begins with its version, type and flags. A ping has only its header.
var (
	ping = []byte{0, 2, 0, 1, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff}
	pong = []byte{0, 2, 0, 2}
)

// chatterEvery is too short for a portal to find an uplink quiet.
const chatterEvery = 200 * time.Millisecond

// Deafen wraps a relay's connection to a portal. If that becomes an uplink then, from
// wake, the relay answers none of the portal's pings and keeps sending its own.
func Deafen(conn net.Conn, wake time.Time) net.Conn { return &deaf{Conn: conn, wake: wake} }

type deaf struct {
	net.Conn
	wake     time.Time
	isUplink sync.Once
	writing  sync.Mutex
}

// Write relies on an uplink's writing one frame at a time.
func (d *deaf) Write(frame []byte) (int, error) {
	if len(frame) == len(ping) && bytes.HasPrefix(frame, pong) {
		d.isUplink.Do(func() { go d.chatter() })
		if time.Now().After(d.wake) {
			return len(frame), nil
		}
	}
	d.writing.Lock()
	defer d.writing.Unlock()
	return d.Conn.Write(frame)
}

// chatter ends at its first write after the connection has closed.
func (d *deaf) chatter() {
	time.Sleep(time.Until(d.wake))
	for {
		if _, err := d.Write(ping); err != nil {
			return
		}
		time.Sleep(chatterEvery)
	}
}
