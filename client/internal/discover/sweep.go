package discover

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host/line"
)

const (
	// maxShaking is how many handshakes a sweep has under way.
	maxShaking = 3 * maxGateways
	// firstTurn is how long one may keep its place while others wait. Five such turns reach the last of 64 gateways.
	firstTurn, maxDoublings = 3 * time.Second / 2, 6
	// unansweredTurn is how long a dial that nothing has answered takes a place. It costs nobody any work, so it then goes on without one.
	unansweredTurn = 700 * time.Millisecond
	// sweepEvery is how often a sweep looks for turns that are over.
	sweepEvery = 100 * time.Millisecond
)

// A sweep paces the handshakes of all a client's requests with gateways beyond the usual few. To a client that is short of
// processors, or of bandwidth, every gateway is slow, and each further handshake slows the rest.
//
// A bare bound would let a few slow gateways hide the others. So a handshake that has had its turn is ended if another
// waits, and goes to the back with twice the time. It is safe for concurrent use.
type sweep struct {
	line *line.Meter

	mu     sync.Mutex
	places []*place // one for each path at most, in the order in which they came
	last   time.Time
	timer  *time.Timer
}

// A place is one turn at a handshake, which all who want that connection share.
type place struct {
	path
	number  int64 // of the turn, from 0
	callers int
	began   time.Time     // zero while it waits
	begun   chan struct{} // closed then
	ousted  context.Context
	oust    context.CancelFunc
}

// connect is a.Connect in its turn, the first of which is at. It leaves no dial running.
func (s *sweep) connect(ctx context.Context, a *attempt, at *place) error {
	for ; ; at = s.enter(a.path) {
		turn, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(at.ousted, cancel)
		select {
		case <-at.begun:
		case <-turn.Done():
		}
		err := cmp.Or(ctx.Err(), turn.Err())
		if err == nil {
			a.turnAt.CompareAndSwap(nil, new(time.Now()))
			a.route.turns.Store(at.number + 1)
			if err = a.Connect(turn); err == nil {
				a.route.turns.Store(0)
			}
		}
		ousted := !stop()
		cancel()
		if s.leave(at); err == nil || !ousted || ctx.Err() != nil {
			return err
		}
	}
}

// enter returns a place, which the caller must leave.
func (s *sweep) enter(to path) *place {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.advance()
	if i := slices.IndexFunc(s.places, func(p *place) bool { return p.Client == to.Client }); i >= 0 {
		s.places[i].callers++
		return s.places[i]
	}
	p := &place{path: to, number: min(to.route.turns.Load(), maxDoublings), callers: 1, begun: make(chan struct{})}
	p.ousted, p.oust = context.WithCancel(context.Background())
	s.places = append(s.places, p)
	return p
}

func (s *sweep) leave(p *place) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.callers--; p.callers > 0 {
		return
	}
	if !p.began.IsZero() {
		p.Abandon()
	}
	s.remove(p)
	s.advance()
}

// remove and advance are called with the lock held.
func (s *sweep) remove(p *place) {
	p.oust()
	s.places = slices.DeleteFunc(s.places, func(o *place) bool { return o == p })
}

// advance ends the turns that are over and wanted, and begins those that are due.
func (s *sweep) advance() {
	now, slack := time.Now(), s.line.Read().Slack
	var waiting, shaking []*place
	room := maxShaking
	for _, p := range s.places {
		switch {
		case p.began.IsZero():
			waiting = append(waiting, p)
		case !p.Dialing().Reached.IsZero():
			shaking, room = append(shaking, p), room-1
		case now.Sub(p.began) < unansweredTurn+slack:
			room--
		}
	}
	// oust ends a handshake that has had its own turn, or as long as the turn with this number.
	oust := func(number int64) bool {
		i := slices.IndexFunc(shaking, func(p *place) bool {
			reached := p.Dialing().Reached
			return !reached.IsZero() && now.Sub(reached) >= firstTurn<<min(p.number, number)+slack
		})
		if i >= 0 {
			s.remove(shaking[i])
			shaking, room = slices.Delete(shaking, i, i+1), room+1
		}
		return i >= 0
	}
	for room < 0 && oust(maxDoublings) {
	}
	slices.SortStableFunc(waiting, func(a, b *place) int { return cmp.Compare(a.number, b.number) })
	for _, p := range waiting {
		if now.Sub(s.last) < slack {
			break
		}
		for room <= 0 && oust(p.number) {
		}
		if room <= 0 {
			break
		}
		p.began, s.last, room = now, now, room-1
		close(p.begun)
	}
	if s.timer != nil {
		s.timer.Stop()
	}
	if len(s.places) > 0 {
		s.timer = time.AfterFunc(max(sweepEvery, slack/4), func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.advance()
		})
	}
}
