package tunnel

import (
	"math/rand/v2"
	"time"

	"example.com/hopscotch/internal/carrier"
)

// A rhythm is when one end of a connection speaks unasked. A watcher can time
// that, so it differs from relay to relay. It does not belong to the session,
// or it would show that two relays had carried the same one.
type rhythm struct {
	// ack is how long an acknowledgement waits for data to travel with.
	ack time.Duration
	// A client pings after firstPing of silence, since a stalled download looks
	// just like a finished one, then ever more rarely up to idlePing.
	firstPing, idlePing time.Duration
}

func rhythmOf(shape carrier.Shape) rhythm {
	r := shape.Rand("the tunnel's rhythm")
	between := func(least, most time.Duration) time.Duration {
		return least + time.Duration(r.Int64N(int64(most-least)))
	}
	return rhythm{
		ack:       between(maxAckDelay/10, maxAckDelay),
		firstPing: between(maxFirstPing/2, maxFirstPing),
		idlePing:  between(minIdlePing, maxIdlePing),
	}
}

// jitter takes up to a quarter off d, to deny a watcher a steady beat.
func jitter(d time.Duration) time.Duration { return d - rand.N(d/4) }
