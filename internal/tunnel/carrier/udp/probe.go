package udp

import (
	"sync/atomic"
	"time"
)

// Until quic-go has timed a round trip, it sends a flight again after 200 ms, and
// that cannot be configured. Most of our lines are slower, and on a thin one the
// copies delay all that follows.
const (
	hastyFrom  = 190 * time.Millisecond
	hastyUntil = 300 * time.Millisecond
)

// A probeFilter picks out those copies. QUIC takes them for lost, and tries again
// at 600 ms, or as soon as it hears from its peer.
type probeFilter struct {
	lastSent time.Time   // the last packet of the handshake
	heard    atomic.Bool // since then
}

func (f *probeFilter) isHasty(packet []byte, now time.Time) bool {
	const longHeader = 0x80 // which only the handshake's packets have
	if len(packet) == 0 || packet[0]&longHeader == 0 {
		return false
	}
	silence := now.Sub(f.lastSent)
	if !f.heard.Swap(false) && hastyFrom < silence && silence < hastyUntil {
		return true
	}
	f.lastSent = now
	return false
}
