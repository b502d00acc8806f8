// Package schedule decides whom a client asks and dials, and when: which gateway, by which path, through which
// front, at which address. It has no network, clock or lock. Its drivers, in packages gatewayhttp and discover,
// tell it the time and what has happened, and do as it says.
//
//	a Race      is one request. It adds a path whenever those under way are late         race.go, grace.go
//	Gateways    is the order of the paths, which keeps the client to its guards          gateways.go
//	a Dial      is one path's connection. It adds a way whenever the others are silent   dials.go
//	the budget  bounds the handshakes of all dials, to gateways and lifelines alike      budget.go
//	the memory  has what each way last did, and which names spoil an address             memory.go, spots.go
//
// It trusts nobody's speed: no gateway, front, name or address may hide another by being slow, or by failing.
package schedule

import (
	"net/netip"
	"time"

	"example.com/hopscotch/internal/proto/record"
)

// A Scheduler has one client's dials, and what it has learnt of its line. The zero value is ready.
// It is not safe for concurrent use, and nor is anything that refers to its Targets.
type Scheduler struct {
	// Worked has the hashes of ways that have served, the latest last. It is worth saving for the next run.
	Worked []record.Hash

	dials    []*Dial // in the order in which they came
	lastTurn time.Time
	slack    time.Duration

	ways   map[Way]*standing
	events int // orders the standings
	spots  map[netip.Addr]*spot
	obstacles

	orders Orders // for the next Step to return
}

// Orders are what the driver must do after a Step.
type Orders struct {
	Stop   []*Trial
	Begin  []*Trial
	Failed []*Dial
	Wake   time.Time // when to call Step again, unless something happens first; zero for never
}

// Step advances every dial. It must follow every other call that tells the Scheduler something.
// Slack is that of the line's reading.
func (s *Scheduler) Step(now time.Time, slack time.Duration) Orders {
	s.slack = slack
	var due []*Trial
	for _, d := range append([]*Dial(nil), s.dials...) {
		if t := s.advance(d, now); t != nil {
			due = append(due, t)
		}
	}
	s.admit(due, now)
	if len(s.dials) > 0 {
		s.wakeBy(now.Add(nextAfter))
	}
	orders := s.orders
	s.orders = Orders{}
	return orders
}

func (s *Scheduler) wakeBy(t time.Time) {
	if s.orders.Wake.IsZero() || t.Before(s.orders.Wake) {
		s.orders.Wake = t
	}
}

// NetworkChanged forgets what was held against the line.
func (s *Scheduler) NetworkChanged(now time.Time) {
	s.spots, s.obstacles = nil, obstacles{workedAt: now}
}
