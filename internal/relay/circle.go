package relay

// A portal learns the address of each relay that dials it, even in vain. So a relay keeps to a circle of a few.
// When all of those fail, the fault is usually in its own line, and whichever portal it is dialling as
// the line returns will see it. So it dials a stranger seldom, once, and just after the circle has failed again.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/relay/choice"
	"example.com/hopscotch/internal/uplink"
)

const (
	// lastCall is how long the circle has to answer before a stranger is dialled.
	lastCall = 750 * time.Millisecond
	// oneSYN ends a dial before TCP would repeat it.
	oneSYN = 900 * time.Millisecond
	// A line that returns during a last call shows the relay to the stranger. So the wait
	// for each stranger is so many times what that call takes, and grows with the outage.
	leastOdds, mostOdds = 20, 400
)

// A search is for a portal that will do. It lasts until one does.
type search struct {
	*relay
	met       []string  // strangers that have answered
	strangers int       // how many have been dialled
	began     time.Time // when the circle first failed
	widened   time.Time // when a stranger was last dialled, or else began
	heard     bool      // the circle answered its last call
}

// circle returns the enrollers that the relay may dial at will: its present one first, and then its first few by rank.
func (r *relay) circle() []string {
	ranked := r.ranking().All()
	circle := ranked[:min(len(ranked), choice.Few)]
	for _, first := range []string{r.Enroller, r.greeter, r.saved.read().Enroller} {
		if first != "" {
			circle = slices.Insert(without(circle, first), 0, first)
		}
	}
	return circle
}

func without(enrollers []string, some ...string) []string {
	return slices.DeleteFunc(slices.Clone(enrollers), func(e string) bool { return slices.Contains(some, e) })
}

// enrollers returns those to try in each round.
func (s *search) enrollers() []string { return append(without(s.circle(), s.met...), s.met...) }

// widen follows a round in which all of them failed. It may add the next in rank, and reports whether it has.
func (s *search) widen(ctx context.Context) bool {
	rest := without(s.ranking().All(), s.circle()...)
	if len(without(rest, s.met...)) == 0 {
		return false
	}
	called := time.Now()
	if s.began.IsZero() {
		s.began, s.widened = called, called
	}
	heardBefore := s.heard
	s.heard = s.anyAnswers(ctx, lastCall, s.enrollers()...)
	took := time.Since(called)
	wait := min(max(s.widened.Sub(s.began)/2, leastOdds*took), mostOdds*took)
	// A round that failed between two answers was no fault of the line's.
	if s.heard && !heardBefore || !s.heard && time.Since(s.widened) < wait {
		return false
	}
	for slices.Contains(s.met, rest[s.strangers%len(rest)]) {
		s.strangers++
	}
	stranger := rest[s.strangers%len(rest)]
	s.strangers, s.widened = s.strangers+1, time.Now()
	if !s.connects(ctx, stranger) || !s.anyAnswers(ctx, attachTimeout, stranger) {
		return false
	}
	s.met = append(s.met, stranger)
	return true
}

func (r *relay) connects(ctx context.Context, addr string) bool {
	ctx, cancel := context.WithTimeout(ctx, oneSYN)
	defer cancel()
	conn, err := r.Host.Dial(ctx, addr)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

// anyAnswers reports whether one of some enrollers proves the operator's key in time. A hotel's login page cannot.
func (r *relay) anyAnswers(ctx context.Context, within time.Duration, enrollers ...string) bool {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	var answered atomic.Bool
	var dials sync.WaitGroup
	for _, enroller := range enrollers {
		dials.Go(func() {
			conn, err := r.dial(ctx, uplink.Enroller(r.Link.Network, r.Link.Operator, enroller), record.NewSeed().Signer(), r.clock.Now())
			if err == nil {
				conn.Close()
				answered.Store(true)
				cancel()
			}
		})
	}
	dials.Wait()
	return answered.Load()
}
