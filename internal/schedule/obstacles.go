package schedule

import "time"

// obstacles are the failures to reach gateways since one last answered. They are what the user is told.
type obstacles struct {
	workedAt     time.Time
	fault        Fault
	since, until time.Time            // when the failures began, and when to forget them
	lostAt       map[string]time.Time // by the URLs of gateways
}

// Obstacle is NoFault, unless every way to some gateway has failed and no gateway has answered since those began.
// Lost counts the gateways for which LostAt is not zero.
func (o *obstacles) Obstacle(now time.Time) (f Fault, lost int) {
	if now.After(o.until) {
		return NoFault, 0
	}
	return o.fault, len(o.lostAt)
}

// LostAt returns when every way to a gateway was last seen to have failed, for longer than
// overload would explain. It is zero if any gateway has answered since.
func (o *obstacles) LostAt(url string) time.Time { return o.lostAt[url] }

// Lose notes that every way to a gateway has been examined, and has failed.
func (o *obstacles) Lose(url string, now time.Time) {
	o.note(url, NoConnection, now.Add(-failuresCount), now)
}

// NotPassedOn notes that a front has answered a request in its gateway's place.
func (s *Scheduler) NotPassedOn(t *Target, began, now time.Time) {
	s.note(t.Gateway, NotPassedOn, began, now)
}

// FrontIsBusy notes that a front has refused a request, as it does for overload, and also when it has lost its server.
// A refusal that looks like the gateway's own is borne for longer. It reports whether to leave that way.
func (s *Scheduler) FrontIsBusy(t *Target, w Way, asGateway bool, began, now time.Time) (leave bool) {
	lasts := overloadLasts
	if asGateway {
		lasts = ownOverloadLasts
	}
	s.noteWithin(t.Gateway, Overloaded, lasts, began, now)
	return s.saidBusy(t, w, now)
}

// noteFailure takes silence for nothing while this machine is short of processors.
func (s *Scheduler) noteFailure(d *Dial, now time.Time) {
	f := d.Waiting()
	if !d.lastBegun.IsZero() && (s.slack == 0 || f != Silent && f != NoConnection) {
		s.note(d.Target.Gateway, f, d.began, now)
	}
}

func (o *obstacles) note(url string, f Fault, began, now time.Time) {
	o.noteWithin(url, f, overloadLasts, began, now)
}

// noteWithin takes for how long an overload may explain the fault.
func (o *obstacles) noteWithin(url string, f Fault, lasts time.Duration, began, now time.Time) {
	if url == "" || !began.After(o.workedAt) {
		return
	}
	if now.After(o.until) {
		*o = obstacles{workedAt: o.workedAt, since: began, lostAt: map[string]time.Time{}}
	}
	o.until = now.Add(FailuresLast)
	shownAfter, lostAfter := failuresCount, time.Duration(0)
	switch f {
	case Overloaded:
		shownAfter, lostAfter = lasts, lasts
	case Silent, NotPassedOn:
		lostAfter = lasts
	}
	if now.Sub(o.since) >= shownAfter {
		o.fault = f
	}
	if lostAfter == 0 || now.Sub(o.since) >= lostAfter {
		o.lostAt[url] = now
	}
}
