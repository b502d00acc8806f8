package udp

import (
	"errors"
	"sync"
	"syscall"
	"time"
)

// A hearsay holds the first ICMP error of a dial, until the listener disproves it or its time is up.
type hearsay struct {
	flow  *flow
	began time.Time
	grace time.Duration // see [carrier.Flight.HeedICMPAfter]

	mu       sync.Mutex
	err      error
	answered bool
}

// take reports whether err is the kernel's report of an ICMP error.
func (h *hearsay) take(err error) bool {
	if _, fromKernel := errors.AsType[syscall.Errno](err); !fromKernel {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.err == nil && !h.answered {
		if h.err = err; h.grace == 0 {
			return true
		}
		time.AfterFunc(h.grace-time.Since(h.began), func() {
			if err := h.standing(); err != nil {
				h.flow.fail(err)
			}
		})
	}
	return true
}

func (h *hearsay) disprove() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.err, h.answered = nil, true
}

func (h *hearsay) standing() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.err
}
