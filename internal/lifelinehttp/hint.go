package lifelinehttp

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
)

// A Hint is how long one lifeline or its front has asked to be left alone, by Retry-After. It outlives a stream.
// Its zero value is ready, and it is safe for concurrent use.
type Hint struct {
	doubt gatewayhttp.Doubt
	mu    sync.Mutex
	until time.Time
}

// Left returns how much of that time remains.
func (h *Hint) Left() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return max(time.Until(h.until), 0)
}

// note takes the outcome of a request, and returns it without any wait that is in doubt.
// It adds up to a quarter to a wait, so that those who were refused together do not return together.
func (h *Hint) note(err error) error {
	err = h.doubt.Weigh(err)
	busy, _ := errors.AsType[*gatewayhttp.BusyError](err)
	if busy == nil || !busy.Stated {
		return err
	}
	until := time.Now().Add(busy.RetryAfter + rand.N(busy.RetryAfter/4+1))
	h.mu.Lock()
	defer h.mu.Unlock()
	if until.After(h.until) {
		h.until = until
	}
	return err
}

// Heeding returns a Poster that notes each Retry-After in h, and sends nothing until it has passed.
func Heeding(p Poster, h *Hint) Poster { return heeder{p, h} }

type heeder struct {
	Poster
	hint *Hint
}

func (h heeder) Post(ctx context.Context, body []byte, hold time.Duration) ([]byte, error) {
	for left := h.hint.Left(); left > 0; left = h.hint.Left() {
		if !host.Sleep(ctx, left) {
			return nil, ctx.Err()
		}
	}
	answer, err := h.Poster.Post(ctx, body, hold)
	return answer, h.hint.note(err)
}
