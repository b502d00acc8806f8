package client

import (
	"cmp"
	"slices"
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/ask/client/paths"
	"example.com/hopscotch/internal/proto/timing"
)

// A silent relay and a silent line look alike. So while its relay fails, the client sends controls
// over the same line: pings, to a gateway or through the lifeline. A relay that answers nothing takes
// about one a second, some of which leave with its dials. Any other takes one after another.

// Line is what the controls show of the client's own line.
type Line struct {
	// It was steady from Since to Until: controls followed one another, and none took longer than one lost packet explains.
	Since, Until time.Time
	Prompt       int           // round trips in that time that lost no packet
	Controls     int           // recent ones
	Setbacks     int           // those of them that were not prompt
	Breaks       int           // those that ended a steady time
	Rate         float64       // of setbacks in the last long series; 1 if there is none
	RTT          time.Duration // the usual round trip
	Trials       []Trial       // the oldest first
	Resumed      time.Time     // when it last came back from a lapse, or from going long unwatched
	Checked      time.Time     // when the last control was sent that has been answered
	lapses       Lapses        // in which it may have been down: from one control's answer until a later one got through
}

// A control is one exchange with a server.
type control struct {
	sent     time.Time
	took     time.Duration
	trips    int // 1 for a ping, and 2 for the handshakes with a gateway
	lifeline bool
	failed   bool
	sparse   bool      // the relay was to be judged by trials
	dials    int       // the weight of those that left with it
	crossed  bool      // the line has worked in this inquiry: the last control was answered, or the first round trip of this one
	since    time.Time // if it is an inquiry's first, the fault's time to pass had begun no sooner
	// Other answers came from beyond the border while it was open, from the first to the last of these, and never unwatched apart.
	firstOther, lastOther time.Time
}

// controls are the latest, and the sending of the next.
type controls struct {
	machine.Task
	done  []control // the oldest first
	open  control   // the one in progress, or else the last
	told  time.Time // when the council last answered
	other time.Time // when that or a lifeline last did
}

// noteOther takes such an answer. A front's would prove nothing, since that may be inside the border.
func (c *controls) noteOther(now time.Time) {
	c.other = machine.Latest(c.other, now)
	for i := len(c.done) - 1; i >= 0 && c.done[i].failed; i-- {
		if k := &c.done[i]; k.sparse && k.firstOther.IsZero() {
			k.firstOther, k.lastOther = now, now
		}
	}
	if k := &c.open; c.ID != 0 && k.sparse {
		if now.Sub(k.lastOther) > unwatched {
			k.firstOther = now
		}
		k.lastOther = now
	}
}

// roundTrips returns the usual one of gateways or of the lifeline, and what a control is judged against. Handshake is that of the line's quickest.
func (c *controls) roundTrips(lifeline bool, handshake time.Duration) (rtt, yardstick time.Duration) {
	var pings []time.Duration
	for _, k := range slices.Backward(c.done) {
		if k.trips == 1 && !k.failed && k.lifeline == lifeline && len(pings) < usualAmong {
			pings = append(pings, k.took)
		}
	}
	if len(pings) == 0 {
		return handshake, handshake
	}
	rtt = max(slices.Min(pings), fastestControl)
	if len(pings) < trustedPings {
		return rtt, min(rtt, handshake)
	}
	return rtt, rtt
}

// read judges the controls.
func (c *controls) read(handshake time.Duration) (l Line) {
	var same time.Duration
	l.RTT, same = c.roundTrips(c.open.lifeline, handshake)
	_, other := c.roundTrips(!c.open.lifeline, handshake)
	usualFor := func(k control) time.Duration {
		if k.lifeline == c.open.lifeline {
			return same
		}
		return other
	}
	steady := true
	setbacks := 0
	for _, k := range slices.Backward(c.done) {
		usual := usualFor(k)
		broken := k.failed || k.late(usual) > mostLate(usual) || l.RTT > slowestControl
		prompt := !broken && k.prompt(usual)
		if broken || !prompt && k.trips == 1 {
			setbacks++
		}
		if !k.failed {
			l.Checked = machine.Latest(l.Checked, k.sent)
		}
		if last := c.done[len(c.done)-1]; last.sent.Add(last.took).Sub(k.sent) > controlLife {
			continue
		}
		l.Controls, l.Setbacks = l.Controls+1, setbacks
		if broken {
			l.Breaks++
		}
		if k.dials > 0 && prompt {
			l.Trials = append(l.Trials, Trial{k.sent, k.dials})
		}
		answered := k.sent.Add(k.took)
		follows := l.Since.IsZero() || l.Since.Sub(answered) <= 2*controlEvery
		steady = steady && !broken && follows && k.lifeline == c.open.lifeline
		if !steady {
			continue
		}
		l.Since, l.Until = k.sent, machine.Latest(l.Until, answered)
		if prompt {
			l.Prompt += min(k.trips, 1+int(k.took/usual)) // The gateway may have been open already.
		}
	}
	l.Rate = 1
	if len(c.done) >= longSeries {
		l.Rate = float64(setbacks) / float64(len(c.done))
	}
	slices.Reverse(l.Trials)
	l.lapses, l.Resumed = c.lapses(usualFor)
	return l
}

func (k control) late(usual time.Duration) time.Duration {
	return k.took - time.Duration(k.trips)*usual
}

// prompt reports whether no packet was lost. TCP takes a round trip and 200 ms, or more, to repeat one, but a second for a connection's first.
func (k control) prompt(usual time.Duration) bool {
	repeat := usual + 200*time.Millisecond
	if k.trips > 1 {
		repeat = min(repeat, time.Second)
	}
	queued := k.took > time.Duration(k.trips)*slowestControl // The usual round trip may be from before the queue filled.
	return !k.failed && !queued && k.late(usual) <= repeat-50*time.Millisecond
}

func (c *controls) lapses(usualFor func(control) time.Duration) (list Lapses, resumed time.Time) {
	var from time.Time
	down := false
	for _, k := range c.done {
		usual := usualFor(k)
		ended, late := k.sent.Add(k.took), k.late(usual)
		if k.sent.Sub(from) > timing.Settle {
			resumed = k.sent
		}
		back := k.sent.Add(late)
		if k.failed {
			back = ended
		}
		// It was then the server that failed, as one does in a wave.
		covered := ended.Sub(k.lastOther) <= unwatched
		if covered && (k.failed || k.firstOther.Before(back)) {
			back = k.firstOther
		}
		if back.Sub(k.sent) > paths.LongStall {
			resumed = back
		}
		from = machine.Latest(from, k.since)
		// A control that is a little late shows the line no worse than the gaps between them do.
		watched := machine.Latest(back, k.sent).Sub(from) <= unwatched
		excused := k.sparse && k.crossed && watched && (covered || !k.failed)
		switch {
		case !k.prompt(usual) && !excused:
			resumed = machine.Latest(back, k.sent)
			list = append(list, lapse{from, resumed})
		case down:
			resumed = k.sent
			list = append(list, lapse{from, resumed})
		case !from.IsZero() && k.sent.Sub(from) > unwatched:
			list = append(list, lapse{from, k.sent})
		}
		from, down = ended, k.failed && !covered
	}
	return list, resumed
}

// noteHeard takes the time at which the line last brought anything. A gateway's kernel answers however busy the gateway is.
func (c *controls) noteHeard(r timing.Reading) {
	if k := &c.open; c.ID != 0 && k.trips > 1 && r.Heard.After(k.sent) {
		k.crossed = k.crossed || control{trips: 1, took: r.Heard.Sub(k.sent)}.prompt(min(r.RTT, time.Second/2))
	}
}

// mostLate is the most by which one lost packet can delay a control.
func mostLate(usual time.Duration) time.Duration { return 2*usual + 600*time.Millisecond }

// sendControl begins a control. A gateway's handshakes come first, and again after a failure, which may be that gateway's.
func (m *Machine) sendControl() {
	c, q := &m.controls, m.inquiry
	_, usual := c.roundTrips(c.open.lifeline, m.step.Line.RTT)
	turn := c.Failure != nil || c.open.sparse && c.open.trips == 1 && !c.open.prompt(usual) // A trial needs a prompt one, and a wave may have filled either.
	lifeline := m.paths.State() == paths.OnLifeline && c.open.lifeline != turn
	if lifeline && turn && q.evidence.silent() && c.shunsLifeline(m.paths.LifelineWasSlow()) {
		lifeline = false
	}
	crossed := c.Failure == nil && !c.open.sent.Before(q.began) && q.opened || c.other.After(q.began) && m.step.Time.Sub(c.other) < slowestControl
	c.open = control{sent: m.step.Time, trips: 1, lifeline: lifeline, sparse: q.evidence.silent(), crossed: crossed}
	if len(c.done) == 0 || c.done[len(c.done)-1].sent.Before(q.began) {
		c.open.since = q.excused
	}
	id := c.Begin(m.step)
	if !lifeline && (!q.opened || c.Failure != nil) {
		c.open.trips = 2
		m.step.Do(machine.OpenGateway{ID: id})
		return
	}
	m.step.Do(machine.Ping{ID: id, Lifeline: lifeline, Wide: c.ignored()})
	if q.verdict.Lacks == Trials && !q.evidence.Indirect && m.step.Past(m.trialAt()) && c.Failure == nil {
		m.paths.Press(m.accused(), q.verdict.Dials)
	}
}

// shunsLifeline reports whether a control had better stay with the gateways. One that a slow lifeline loses holds up
// all trials for seconds, so such a one is only for when they have failed twice running. Slow is the guess before any.
func (c *controls) shunsLifeline(slow bool) bool {
	failed := 0
	for _, k := range c.done {
		switch {
		case k.lifeline:
			slow, failed = k.failed, 0
		case k.failed:
			failed++
		case k.trips == 1:
			failed = 0
		}
	}
	return slow && failed < 2
}

// ignored reports whether gateways have answered none of several pings, though they have brought the council's answer meanwhile.
func (c *controls) ignored() bool {
	var lost []control
	for _, k := range c.done {
		if k.trips == 1 && !k.lifeline {
			lost = append(lost, k)
			if !k.failed {
				lost = nil
			}
		}
	}
	return len(lost) >= trustedPings && c.told.After(lost[0].sent.Add(lost[0].took))
}

// controlAt returns when the next control is due.
func (m *Machine) controlAt() time.Time {
	c, q := &m.controls, m.inquiry
	l, soonest := q.evidence.Line, machine.Latest(c.At(), c.open.sent.Add(m.requestSlack()))
	sparse := q.evidence.silent() && !q.question.sent.IsZero() && m.unserved.Poorly < timing.DoubtBound
	switch {
	case !q.opened:
		return soonest
	case !m.gathering():
		return machine.Never
	case q.verdict.Lacks == Trials && c.Failure == nil && !q.evidence.Indirect:
		return machine.Latest(c.At(), machine.Earliest(m.trialAt(), m.watchAt()))
	case q.verdict.Lacks == Trials && c.Failure == nil && q.evidence.dialsLeaving(m.step.Time, m.step.Time) > 0 && c.open.sent.Before(m.step.Time):
		return c.At()
	case q.verdict.Lacks == Trials && c.Failure == nil:
		return machine.Latest(c.At(), m.watchAt())
	case q.verdict.Lacks == SteadyLine && q.evidence.silent():
		return c.At()
	case sparse && q.verdict.Lacks != AWord && !l.Until.IsZero() && c.Failure == nil:
		return machine.Never
	case sparse:
		return machine.Latest(soonest, c.open.sent.Add(l.RTT+controlEvery))
	case l.Prompt < l.promptNeeded():
		return soonest
	}
	next := c.open.sent.Add(controlEvery)
	if last := q.verdict.At.Add(-l.RTT); q.verdict.Lacks == SteadyLine && last.Before(next) {
		next = machine.Latest(last, c.open.sent.Add(l.RTT)) // Its answer is all that will be lacking.
	}
	return machine.Latest(soonest, next)
}

// watchAt returns when a control is due between trials, so that an outage of the line is not taken for part of a fault's time to pass.
func (m *Machine) watchAt() time.Time {
	k, e := m.controls.open, m.inquiry.evidence
	answered, gap := k.sent.Add(k.took), machine.Never.Sub(m.step.Time)
	if !e.Indirect {
		gap = m.trialAt().Sub(answered)
	}
	most := unwatched
	if m.step.Time.Sub(m.behind) < timing.Settle { // A timer that is a little too late would lose the whole gap.
		most -= controlEvery
	}
	if gap <= most || !answered.Before(e.passedBy()) {
		return machine.Never
	}
	return answered.Add(min(most-timing.Beat, gap/2))
}

// giveUpAt returns when a ping will be of no use. Handshakes go on, since questions need them too.
func (c *controls) giveUpAt(usual time.Duration) time.Time {
	if c.ID == 0 || c.open.trips > 1 {
		return machine.Never
	}
	return c.open.sent.Add(max(slowestControl, usual+mostLate(usual)))
}

func (m *Machine) giveUpControl() {
	m.step.Cancel(&m.controls.ID)
	m.controlEnded(&machine.Failure{Offline: true})
}

func (m *Machine) controlEnded(f *machine.Failure) {
	c, now := &m.controls, m.step.Time
	c.open.took, c.open.failed = now.Sub(c.open.sent), f != nil
	if e := m.inquiry.evidence; c.open.trips == 1 && c.open.sparse {
		c.open.dials = e.dialsLeaving(c.open.sent, c.open.sent.Add(e.trialSpan()))
	}
	if n := len(c.done); n > 0 && now.Sub(c.done[n-1].sent)-c.done[n-1].took > controlLife {
		c.done = slices.DeleteFunc(c.done[n-1:], func(k control) bool { return !k.failed }) // The line may have been down ever since.
	}
	for len(c.done) >= longSeries && now.Sub(c.done[0].sent) > controlLife {
		c.done = c.done[1:]
	}
	if f == nil && c.open.trips == 1 {
		c.noteOther(now)
	}
	if f != nil || c.open.trips == 1 || m.step.Line.Heard.After(c.open.sent) {
		c.done = append(c.done, c.open)
	} else {
		c.open.sent = time.Time{} // The gateway was open, so nothing has left, and the next need not wait.
	}
	m.inquiry.opened = true
	c.Task = machine.Task{}
	// The cause of a break may be that everyone is sending controls. So each that is remembered doubles the rest.
	if l := c.read(m.step.Line.RTT); f != nil || c.open.trips == 1 && l.Until.IsZero() {
		if !c.open.sparse || c.open.lifeline { // Trials need no steady line, so a late one is no reason to leave the gateway.
			f = cmp.Or(f, new(machine.Failure))
		}
		for range max(l.Breaks, 1) {
			c.RetryLater(m.step, f)
		}
	}
}
