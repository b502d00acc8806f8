package gatewayhttp

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/schedule"
)

// A Lookup is [net.Resolver.LookupNetIP].
type Lookup = func(ctx context.Context, network, name string) ([]netip.Addr, error)

// An Experience drives the scheduler that all of a person's Clients share, and so has what they have learnt
// of their line. The zero value is ready. It is safe for concurrent use, and runs nothing while none of them dials.
type Experience struct {
	lookup   Lookup
	changed  func()
	meter    atomic.Pointer[line.Meter]
	clock    atomic.Pointer[func() time.Time]
	resolver atomic.Int32 // the public one that answered last
	showings showings

	mu        sync.Mutex
	scheduler schedule.Scheduler
	dials     map[*schedule.Dial]*dial
	trials    map[*schedule.Trial]*trial
	timer     *time.Timer
	freezes   bool           // see SetFreezes
	froze     [kinds]silence // of a connection that seemed to. Were it shared, slow gateways would have a crowd dial lifelines for every 4 KiB
	frozeLast [kinds]time.Time
}

// NewExperience begins with what Worked returned in an earlier run. Lookup, if not nil, finds a front's other addresses.
// Changed, if not nil, is called in a goroutine of its own when Obstacle has changed, or another gateway is lost.
func NewExperience(worked []record.Hash, lookup Lookup, changed func()) *Experience {
	return &Experience{scheduler: schedule.Scheduler{Worked: slices.Clone(worked)}, lookup: lookup, changed: changed}
}

// SetMeter gives the line's meter, which knows whether this machine is short of processors.
func (e *Experience) SetMeter(m *line.Meter) { e.meter.Store(m) }

// SetClock gives the network's time, for judging fronts' certificates. Without it the date decides.
func (e *Experience) SetClock(now func() time.Time) { e.clock.Store(&now) }

func (e *Experience) now() time.Time {
	if now := e.clock.Load(); now != nil {
		return (*now)()
	}
	return time.Now()
}

func (e *Experience) slack() time.Duration {
	if m := e.meter.Load(); m != nil {
		return m.Read().Slack
	}
	return 0
}

// Locked runs f under the scheduler's lock, which guards every [Client.Target]. It must not call the Experience or a Client.
func (e *Experience) Locked(f func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	f()
}

// tell gives the scheduler news, and carries out the orders that follow.
func (e *Experience) tell(news func(s *schedule.Scheduler, now time.Time)) {
	slack := e.slack()
	e.mu.Lock()
	defer e.mu.Unlock()
	s, now := &e.scheduler, time.Now()
	if e.timer == nil {
		e.dials, e.trials = map[*schedule.Dial]*dial{}, map[*schedule.Trial]*trial{}
		e.timer = time.AfterFunc(time.Hour, func() { e.tell(func(*schedule.Scheduler, time.Time) {}) })
	}
	obstacle, lost := s.Obstacle(now)
	for _, t := range e.trials {
		t.Heard = t.conn.progress.Last()
	}
	news(s, now)
	orders := s.Step(now, slack)
	for _, t := range orders.Stop {
		e.stopTrial(t)
	}
	for _, t := range orders.Begin {
		e.trials[t] = e.dials[t.Dial].begin(t)
	}
	for _, d := range orders.Failed {
		e.dials[d].end(nil)
	}
	e.timer.Stop()
	if !orders.Wake.IsZero() {
		e.timer.Reset(orders.Wake.Sub(now))
	}
	if f, n := s.Obstacle(now); (f != obstacle || n != lost) && e.changed != nil {
		go e.changed()
	}
}

// stopTrial is called with the lock held.
func (e *Experience) stopTrial(order *schedule.Trial) {
	if t := e.trials[order]; t != nil {
		t.stop()
		delete(e.trials, order)
	}
}

// Worked returns what the next run should be told.
func (e *Experience) Worked() (worked []record.Hash) {
	e.Locked(func() { worked = slices.Clone(e.scheduler.Worked) })
	return worked
}

// Obstacle is the scheduler's.
func (e *Experience) Obstacle() (f schedule.Fault) {
	e.Locked(func() { f, _ = e.scheduler.Obstacle(time.Now()) })
	return f
}

// LostAt is the scheduler's.
func (e *Experience) LostAt(url string) (at time.Time) {
	e.Locked(func() { at = e.scheduler.LostAt(url) })
	return at
}

// Examined notes that [Examine] has failed for every way to a gateway.
func (e *Experience) Examined(url string) {
	e.tell(func(s *schedule.Scheduler, now time.Time) { s.Lose(url, now) })
}

// NetworkChanged forgets what was held against the line.
func (e *Experience) NetworkChanged() { e.tell((*schedule.Scheduler).NetworkChanged) }

// SetFreezes says whether the line is known to freeze each connection after some kilobytes.
func (e *Experience) SetFreezes(freezes bool) {
	e.Locked(func() { e.freezes, e.froze = freezes, [kinds]silence{} })
}

// MayFreeze reports whether a direct connection to a gateway should carry only a few kilobytes.
func (e *Experience) MayFreeze() bool { return e.mayFreeze(censored) }

func (e *Experience) mayFreeze(k kind) (may bool) {
	e.Locked(func() { may = k != tunnelled && (e.freezes || e.seemsToFreeze(k)) })
	return may
}

// seemsToFreeze is called with the lock held. A connection that has since brought more was only slow, and
// to open a new one for every few kilobytes would then add to whatever overload had slowed it.
func (e *Experience) seemsToFreeze(k kind) bool {
	return e.froze[k].lasts() && time.Since(e.frozeLast[k]) < schedule.FailuresLast
}

func (e *Experience) noteFrozen(k kind, cn *conn) {
	e.Locked(func() {
		if !e.seemsToFreeze(k) {
			e.froze[k] = cn.silence()
		}
		e.frozeLast[k] = time.Now()
	})
}
