package calls

import (
	"context"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// stunWait is under half of any client's, so servers that are only slow fail the portal first.
	stunWait = 500 * time.Millisecond
	// stunLife is how long the result stands. It bounds what callers can make the portal send.
	stunLife = time.Second
)

// A STUNCheck reports whether two of the network's STUN servers answer the portal.
type STUNCheck func(context.Context) bool

// A stunWitness tells a client that hears no STUN server whether the fault is its line's.
type stunWitness struct {
	check    STUNCheck
	once     singleflight.Group // guards the rest
	asked    time.Time
	answered bool
}

func (w *stunWitness) hears(ctx context.Context) bool {
	answered, _, _ := w.once.Do("", func() (any, error) {
		if time.Since(w.asked) >= stunLife {
			ctx, cancel := context.WithTimeout(ctx, stunWait)
			defer cancel()
			w.asked = time.Now()
			w.answered = w.check(ctx)
		}
		return w.answered, nil
	})
	return answered.(bool)
}
