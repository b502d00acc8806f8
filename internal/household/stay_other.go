//go:build !linux

package household

import (
	"net/netip"
	"sync"
	"time"
)

// staleAfter is passed only if the machine has slept, since asking these systems is too slow for every burst of packets.
const staleAfter = 3 * networkCheck

// A stay is the time between two sleeps, in which the machine may have been taken to another network.
type stay int

var awake struct {
	sync.Mutex
	last time.Time
	stay stay
}

// stays returns the present one for an interface and an address.
func stays() func(index int, own netip.Addr) stay {
	awake.Lock()
	defer awake.Unlock()
	if isStale(awake.last) {
		awake.stay++
	}
	awake.last = time.Now()
	present := awake.stay
	return func(int, netip.Addr) stay { return present }
}
