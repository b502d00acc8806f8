package censor

import (
	"net"
	"sync"
	"time"

	"example.com/hopscotch/internal/tunnel/mux"
)

var ping = mux.Frame{Kind: mux.Ping}.Append(nil)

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

// Write relies on an uplink's writing whole frames.
func (d *deaf) Write(p []byte) (int, error) {
	kept := p
	if frames := mux.Parse(p); frames != nil {
		d.isUplink.Do(func() { go d.chatter() })
		kept = nil
		for _, f := range frames {
			if f.Kind != mux.Pong || time.Now().Before(d.wake) {
				kept = f.Append(kept)
			}
		}
	}
	d.writing.Lock()
	defer d.writing.Unlock()
	_, err := d.Conn.Write(kept)
	return len(p), err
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
