// Package siblings puts a portal's questions to its operator's other portals: whether they reach a
// relay, whether they reach its ingress, and whether they have room. It never waits for one that is down.
//
// A sibling may have been stolen. It can delay a verdict, or leave it to the portal's own controls, and no more.
package siblings

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/uplink"
)

const (
	onlookers = 2
	// A sibling dials a relay so many times, this far apart.
	dials   = 3
	dialGap = 300 * time.Millisecond
	// linger is how much later than the first miss another onlooker's answer may come.
	linger = 100 * time.Millisecond
)

// A Sibling is another portal of the same operator.
type Sibling struct {
	Key    record.Key
	Link   *uplink.Uplink // nil if there has been none
	Passes bool           // clients to this portal, so a relay can move there without ending their downloads
}

// Heard reports whether s can be asked anything.
func (s Sibling) Heard() bool { return s.Link.Silence() < uplink.Quiet }

// Onlookers chooses at most two of those that are heard. They are the same each time for one
// subject, so that a relay which keeps falling silent is not shown to every sibling in turn.
func Onlookers(all []Sibling, subject record.Key) []Sibling {
	heard := slices.DeleteFunc(slices.Clone(all), func(s Sibling) bool { return !s.Heard() })
	distance := func(s Sibling) []byte {
		for i := range s.Key {
			s.Key[i] ^= subject[i]
		}
		return s.Key[:]
	}
	slices.SortFunc(heard, func(a, b Sibling) int { return bytes.Compare(distance(a), distance(b)) })
	return heard[:min(len(heard), onlookers)]
}

// ask calls each sibling at once, and passes on the answers until take returns false, or none is left.
// Those of calls that fail are left out.
func ask[A any, P interface {
	*A
	wire.Coder
}](ctx context.Context, siblings []Sibling, purpose uplink.Purpose, request wire.Coder, take func(Sibling, A) (more bool)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var calls sync.WaitGroup
	var taking sync.Mutex
	for _, s := range siblings {
		calls.Go(func() {
			var answer A
			if !s.Heard() || s.Link.Call(ctx, purpose, request, P(&answer)) != nil {
				return
			}
			taking.Lock()
			defer taking.Unlock()
			if ctx.Err() == nil && !take(s, answer) {
				cancel()
			}
		})
	}
	calls.Wait()
}

// Any puts a question that is answered yes or no. It returns Passed at the first yes, and Failed if there was only no.
func Any(ctx context.Context, siblings []Sibling, purpose uplink.Purpose, request wire.Coder) (found liveness.Outcome) {
	ask(ctx, siblings, purpose, request, func(_ Sibling, yes uplink.Spare) bool {
		if found = liveness.Failed; yes {
			found = liveness.Passed
		}
		return !bool(yes)
	})
	return found
}

// Census returns how many siblings have room and pass clients back, and how many relays all that answer have.
// It believes at most limit of each. It calls roomy for each that has room, so that the caller need not wait for the slowest.
func Census(ctx context.Context, siblings []Sibling, limit int, roomy func()) (ready, relays int) {
	ask(ctx, siblings, uplink.Room, nil, func(s Sibling, l uplink.Load) bool {
		if relays += int(min(int64(l.Relays), int64(limit))); l.Spare {
			if roomy(); s.Passes {
				ready++
			}
		}
		return true
	})
	return ready, relays
}

// Look has onlookers dial a relay. One that reaches it outweighs one that does not.
func Look(ctx context.Context, onlookers []Sibling, network record.Hash, q *uplink.Look) (found liveness.Outcome) {
	ctx, cancel := context.WithTimeout(ctx, q.Wait+liveness.LookSlack)
	defer cancel()
	began, enough := time.Now(), time.AfterFunc(q.Wait+liveness.LookSlack, cancel)
	defer enough.Stop()
	ask(ctx, onlookers, uplink.Onlooker, q, func(s Sibling, saw uplink.Seen) bool {
		switch {
		case saw.Consent != nil && q.Relay.Verify(message.Consent(network, s.Key), *saw.Consent):
			found = liveness.Elsewhere
			return false
		case saw.Sighting == uplink.Reached:
			found = liveness.Passed
			return false
		case saw.Sighting == uplink.Missed:
			found = liveness.Failed
		case saw.Sighting == uplink.Unchecked && found == liveness.Unsure:
			found = liveness.Unchecked
		default:
			return true
		}
		enough.Reset(max(q.Wait-time.Since(began), 0) + linger) // A liar cannot cut the other's look short.
		return true
	})
	return found
}

// Seek is an onlooker's side of Look. It calls dial a few times, and returns Passed, Refused, or Failed once no time is left.
func Seek(ctx context.Context, left func() time.Duration, dial func(context.Context) error) liveness.Outcome {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for d := left(); d > 0 && host.Sleep(ctx, d); {
			d = left()
		}
	}()
	var reached atomic.Bool
	var refusals atomic.Int32
	var dialling sync.WaitGroup
	for i := range dials {
		dialling.Go(func() {
			if i > 0 && !host.Sleep(ctx, time.Duration(i)*dialGap) {
				return
			}
			if err := dial(ctx); err == nil {
				reached.Store(true)
				cancel()
			} else if host.IsRefused(err) {
				refusals.Add(1)
			}
		})
	}
	switch dialling.Wait(); {
	case reached.Load():
		return liveness.Passed
	case refusals.Load() == dials:
		return liveness.Refused
	}
	<-ctx.Done() // The onlooker's controls need that long.
	return liveness.Failed
}
