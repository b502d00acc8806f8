package schedule

import (
	"math"
	"net/netip"
	"slices"
	"time"
)

// A Target is a gateway or a lifeline, as one path reaches it. The driver keeps its exported fields up to date.
type Target struct {
	Gateway string // its URL, if failing to reach it is an obstacle
	Ways    []Way
	// Callers counts those who wait for a connection, and Wide those of them who are beyond the usual gateways.
	Callers, Wide int

	dial   *Dial     // the latest, while it lasts
	turns  int       // that the budget has given it since it last shook hands
	turnAt time.Time // when the latest of its trials began
}

// A Dial tries a target's ways until one has shaken hands.
type Dial struct {
	Target *Target
	Fault  Fault // of the trials that have ended, the one that got furthest
	// Dropped says that it has ended only because nobody wanted it, so a caller who has just come should dial again.
	Dropped bool

	chosen         bool // some caller was not wide
	began, reached time.Time
	trials         []*Trial  // all but those that were forgotten to be tried again
	lastBegun      time.Time // zero until one has
	pausedUntil    time.Time
}

// A Trial is a handshake on one way, or a lookup.
type Trial struct {
	Dial  *Dial
	Way   Way
	Heard time.Time // when its last bytes arrived; the driver keeps this up to date

	began, reached, ended time.Time
	at                    netip.Addr
	fault                 Fault
	ousted                bool // by the budget, so it is to be tried again
	again                 bool // it repeats one that has failed, and is never waited for
	turn                  int
}

func (t *Trial) isOpen() bool { return t.ended.IsZero() }

// silence is for how long it has had no answer, less what a line that connected so slowly may need.
func (t *Trial) silence(now time.Time) time.Duration {
	if t.reached.IsZero() {
		return now.Sub(t.began)
	}
	return min(now.Sub(t.reached), now.Sub(t.Heard)) - 3*t.reached.Sub(t.began)
}

// Waiting returns the step that the dial has got to, counting the trials that are still open.
func (d *Dial) Waiting() Fault {
	fault := max(d.Fault, NoName)
	for _, t := range d.open() {
		if !t.reached.IsZero() {
			fault = max(fault, Silent)
		} else if !t.Way.IsLookup() {
			fault = max(fault, NoConnection)
		}
	}
	return fault
}

func (d *Dial) open() []*Trial {
	return slices.DeleteFunc(slices.Clone(d.trials), func(t *Trial) bool { return !t.isOpen() })
}

// Dial begins one. It ends when a trial succeeds, when it is among [Orders.Failed], or by Cancel.
func (s *Scheduler) Dial(t *Target, now time.Time) *Dial {
	t.dial = &Dial{Target: t, began: now}
	s.dials = append(s.dials, t.dial)
	return t.dial
}

// Cancel ends a dial, if it has not ended.
func (s *Scheduler) Cancel(d *Dial, now time.Time) {
	for _, t := range d.open() {
		s.stop(t, now)
	}
	if d.Target.dial == d {
		d.Target.dial = nil
	}
	s.dials = slices.DeleteFunc(s.dials, func(o *Dial) bool { return o == d })
}

func (s *Scheduler) stop(t *Trial, now time.Time) {
	t.ended, s.orders.Stop = now, append(s.orders.Stop, t)
}

// Reached says that a trial's TCP handshake has ended. The address is zero if it is not known.
func (s *Scheduler) Reached(t *Trial, at netip.Addr, now time.Time) {
	t.reached = now
	if t.Dial.reached.IsZero() {
		t.Dial.reached = now
	}
	if at.IsValid() && t.Way.Method != ByPortal {
		t.at, s.standing(t.Way).at = at, at
	}
}

// Found ends a lookup.
func (s *Scheduler) Found(t *Trial, addrs []netip.Addr, now time.Time) {
	if len(addrs) == 0 {
		s.Failed(t, NoName, now)
		return
	}
	t.ended, s.standing(t.Way).found = now, alternate(addrs)
}

// Failed ends a trial that is open.
func (s *Scheduler) Failed(t *Trial, f Fault, now time.Time) {
	t.ended, t.fault, t.Dial.Fault = now, f, max(t.Dial.Fault, f)
	switch st := s.standing(t.Way); {
	case f != Cut && f != Impostor:
		st.untold = 0
	case st.untold == 0:
		s.events++
		st.untold = s.events
	}
	cut := f == Cut || f == Silent && s.slack == 0
	if cut {
		s.blame(t.Way).cut = true
	}
	if cut || f == NoConnection {
		s.noteCut(t, cut, now)
	}
}

// Connected ends an open trial, and with it its dial. It returns the ways that had failed, and those that were only slower.
func (s *Scheduler) Connected(t *Trial, now time.Time) (failed, late []Way) {
	t.ended, t.Dial.Target.turns = now, 0
	for _, o := range t.Dial.trials {
		switch {
		case o.Way.IsLookup() || o.fault == Expired || s.slack > 0 && o.fault <= Silent:
		case o.fault != NoFault && o.fault != Overloaded:
			failed = append(failed, o.Way)
		case o.isOpen() && o.began.Before(t.began):
			late = append(late, o.Way)
			s.blame(o.Way).cut = !o.reached.IsZero()
		}
	}
	for _, w := range t.Dial.Target.Ways { // A newcomer took a link's domains for separate gateways, so another dial tried them.
		if s.standing(w).untold > 0 && w != t.Way && !slices.Contains(failed, w) {
			failed = append(failed, w)
		}
	}
	failed = s.tell(t, failed)
	s.noteHandshake(t, now)
	s.Cancel(t.Dial, now)
	return failed, late
}

// tell returns those of a dial's failures that the gateway is to hear of, now that a trial has worked. If that one's front
// had been cut too, the fault has passed, or was the line's. So it says nothing of other fronts that were cut after it.
func (s *Scheduler) tell(worked *Trial, failed []Way) []Way {
	ways, first := slices.Concat(worked.Dial.Target.Ways, failed), math.MaxInt
	for _, w := range ways {
		if untold := s.standing(w).untold; untold > 0 && w.Front == worked.Way.Front {
			first = min(first, untold)
		}
	}
	failed = slices.DeleteFunc(failed, func(w Way) bool { return w.Front != worked.Way.Front && s.standing(w).untold > first })
	for _, w := range ways {
		s.standing(w).untold = 0
	}
	return failed
}

// advance returns the trial that a dial would begin now, if there is one. It adds a way whenever all
// that are open are silent. It adds none while no caller waits, as when another gateway has answered.
func (s *Scheduler) advance(d *Dial, now time.Time) *Trial {
	d.chosen = d.chosen || d.Target.Callers > d.Target.Wide
	if d.Target.Callers == 0 && !d.chosen { // A wide one leaves nothing running.
		d.Dropped = true
		d.refundTurn(now)
		s.fail(d, now)
		return nil
	}
	open := d.open()
	awaited := slices.ContainsFunc(open, func(t *Trial) bool { return !t.again })
	if awaited && s.isHeld(open, nextAfter, now) {
		return nil
	}
	next := s.nextTrial(d, now)
	unwanted := d.Target.Callers == 0
	if next == nil || next.again {
		if !s.isHeld(open, suspectAfter, now) || !awaited {
			s.noteFailure(d, now)
		}
		unwanted = unwanted || !awaited
	}
	switch {
	case unwanted && !awaited:
		s.fail(d, now)
	case unwanted, next == nil:
	case now.Before(d.pausedUntil):
		s.wakeBy(d.pausedUntil)
	case s.isHeld(open, s.patience(next.Way, open), now):
	case next.Way.asksPublicly() && len(open) == 0 && d.failedAtOnce(now):
		// The other ways have failed at once, as when a front restarts. They get resolveAfter too.
		s.noteFailure(d, now)
		if d.Fault == Overloaded && s.LostAt(d.Target.Gateway).IsZero() { // Anyone can say "busy", so that only puts the resolvers off.
			s.fail(d, now)
		}
		d.trials, d.pausedUntil = nil, now.Add(nextAfter)
	default:
		return next
	}
	return nil
}

func (d *Dial) failedAtOnce(now time.Time) bool {
	return len(d.trials) > 0 && d.lastBegun.Sub(d.began) < resolveAfter && now.Sub(d.lastBegun) < resolveAfter
}

func (s *Scheduler) fail(d *Dial, now time.Time) {
	if d.lastBegun.IsZero() { // Every way rests.
		d.Fault = Cut
	}
	s.Cancel(d, now)
	s.orders.Failed = append(s.orders.Failed, d)
}

// isHeld reports whether any trial has been silent for less than some time.
func (s *Scheduler) isHeld(open []*Trial, patience time.Duration, now time.Time) bool {
	var wait time.Duration
	for _, t := range open {
		wait = max(wait, patience-t.silence(now))
	}
	if wait > 0 {
		s.wakeBy(now.Add(wait))
	}
	return wait > 0
}

// patience returns how long the open trials must be silent before a way joins them.
func (s *Scheduler) patience(way Way, open []*Trial) time.Duration {
	switch {
	case s.standing(way).cut && slices.ContainsFunc(open, func(t *Trial) bool { return !t.Way.IsLookup() && !s.standing(t.Way).cut }):
		return suspectAfter
	case way.asksPublicly():
		return resolveAfter
	}
	return nextAfter
}

// nextTrial takes the best way that the dial has not tried, or else one that the budget has cut short,
// or else one that is worth repeating: see [spot].
func (s *Scheduler) nextTrial(d *Dial, now time.Time) *Trial {
	var ousted, again *Trial
	var oustedAt time.Time
	for _, way := range s.order(d.Target) {
		last := d.lastLike(way)
		switch {
		case last != nil && last.isOpen(), s.rests(way, now):
		case last == nil:
			return &Trial{Dial: d, Way: way}
		case last.ousted && (ousted == nil || last.ended.Before(oustedAt)):
			ousted, oustedAt = &Trial{Dial: d, Way: way}, last.ended
		case again == nil && s.repeats(way, now) && now.Sub(last.ended) >= retryEvery:
			again = &Trial{Dial: d, Way: way, again: true}
		}
	}
	if ousted != nil {
		return ousted
	}
	return again
}

// lastLike returns a trial of a way, or of another that led to the same front at the same address: one that is open, or else the latest.
// So no way has two open trials, and [Scheduler.begin] forgets none that is open.
func (d *Dial) lastLike(way Way) (last *Trial) {
	for _, t := range d.trials {
		sameAddress := way.Addr.IsValid() && (t.Way.Addr == way.Addr || t.at == way.Addr)
		if t.Way != way && (t.Way.Front != way.Front || !sameAddress) {
			continue
		}
		if t.isOpen() {
			return t
		}
		last = t
	}
	return last
}
