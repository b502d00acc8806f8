package uplink

import (
	"errors"
	"sync"

	"github.com/libp2p/go-yamux/v5"
)

// spareWindow is how far the receive windows of an uplink's streams may grow, all
// together, beyond the 256 KiB that each starts with. One fast download needs
// it, but a relay cannot afford it for every client.
const spareWindow = 2 << 20

// windowDoublings takes one stream's window to 2 MiB.
const windowDoublings = 3

var errNoSpareWindow = errors.New("the uplink has no window to spare")

type spare struct {
	mu    sync.Mutex
	spent int
}

// An allowance is one stream's share of spareWindow.
type allowance struct {
	*spare
	opened, done bool
	taken        int
}

func (s *spare) allowance() (yamux.MemoryManager, error) { return &allowance{spare: s}, nil }

// ReserveMemory is how yamux asks: first for the initial window, then for each doubling.
func (a *allowance) ReserveMemory(size int, _ uint8) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case !a.opened:
		a.opened = true
	case a.done || a.spent+size > spareWindow:
		return errNoSpareWindow
	default:
		a.spent, a.taken = a.spent+size, a.taken+size
	}
	return nil
}

// ReleaseMemory is never called: a window does not shrink.
func (a *allowance) ReleaseMemory(int) {}

func (a *allowance) Done() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.spent, a.taken, a.done = a.spent-a.taken, 0, true
}
