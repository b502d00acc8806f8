package liveness

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
)

// A silence is the evidence that a relay is dead. Any sign of life voids it.
type silence struct {
	since     time.Time
	dials     int
	lastCall  time.Time // when it was dialled as the time for a passing fault ended
	rounds    int       // in a row, that had a control
	counted   time.Time // when the first of those ended
	pathSound bool      // no lost path explains it: another relay has just come from its address, or it never had one
	reached   bool      // a sibling has had an answer from it, so it may be about to fail over
	ripe      time.Time // when its verdict was first due
}

// A trial is the evidence that a relay does not serve. It ends only when the relay
// does serve, and steadily if it is watched, so that it cannot hold its users by serving in bursts.
type trial struct {
	since time.Time
	broke time.Time     // when a run last ended
	ended int           // runs, each by a refusal or the loss of its uplink
	spent float64       // how much of the portal's patience its own faults have used
	doubt time.Duration // for which it has had one on end, whoever's, while the council answered

	lookAt    time.Time // when a sibling may next be asked
	word      Outcome   // the last that one gave
	looked    time.Time // when that was asked for
	elsewhere time.Time // when one last had it attached
}

// steady returns how long a run must last to end the trial. Each end of a run voids its users' evidence, and gives their
// faults the time to pass again. A restart explains one, so a relay that has ended more must serve for longer.
func (t *trial) steady() time.Duration {
	return timing.Steady * time.Duration(min(max(t.ended, 1), mostSteadies))
}

func (r *relay) servesSteadily() bool {
	return r.fault == Serving && r.run.length() >= r.trial.steady()
}

// ails reports whether r is in service and alive, but fails in a way that a bad link would explain.
func (r *relay) ails() bool {
	return r.seated && !r.trial.since.IsZero() && r.fault != Silent && r.fault != Unregistered
}

func (r *relay) lookAnswered(now time.Time, a Answer) {
	t := &r.trial
	if t.since.IsZero() || a.At.Before(t.since) || a.At.Before(t.looked) {
		return
	}
	t.word, t.looked, t.lookAt = a.Outcome, a.At, now.Add(min(now.Sub(t.since)/8, slowBeat))
	switch a.Outcome {
	case Passed:
		r.silence.reached = true
	case Elsewhere:
		r.silence.reached, t.elsewhere = false, now
	case Failed, Unchecked:
		t.elsewhere = time.Time{}
	}
}

// word returns what a sibling has said of r's present fault, unless that is stale. A sibling misses any relay
// behind NAT that has not attached to it, so that is evidence only once the relay would have.
func (m *Machine) word(r *relay) Outcome {
	t := &r.trial
	stale := m.now.Sub(t.looked) > 2*(r.lookWait()+LookSlack+m.beat()) || t.looked.Before(r.silence.since)
	missed := t.word == Failed || t.word == Unchecked
	if stale || missed && r.mayBeFailingOver() && !m.wouldBeBack(r) {
		return Unsure
	}
	return t.word
}

// mayBeFailingOver reports whether r is to be given the time for that. To lose one that no home knows reveals nothing,
// while a dead one that stays in the reserve may be drawn, and use up a home's budget.
func (r *relay) mayBeFailingOver() bool { return r.behindNAT && r.seated && !r.awaited }

// wouldBeBack reports whether a sound relay behind NAT would have attached somewhere by now.
func (m *Machine) wouldBeBack(r *relay) bool {
	if r.fault != Silent {
		return false
	}
	free := latest(r.silentSince(), latest(m.recovered, m.paused)) // The portal's own trouble may have kept it away.
	prompt := r.prompt && m.wouldHaveRead(free, timing.CloseFailover+lagTrips*r.lag)
	return prompt || m.hasRun(r.silentSince(), slowReturn) || m.now.Sub(r.silentSince()) >= failover
}

// silentSince returns the first moment at which r is known to have been silent.
func (r *relay) silentSince() time.Time { return latest(r.owed, r.shook.answered) }

func (r *relay) lookWait() time.Duration { return lookWait + lookTrips*r.lag }

// refuses reports whether r's machine has refused a recent dial. Over UDP that is known only after lagTrips of its round trips.
func (m *Machine) refuses(r *relay) bool { return m.now.Sub(r.refused) < DialTimeout+lagTrips*r.lag }

// inTrouble reports whether the last round has given the portal reason to doubt itself. If it has only a few relays, the council will do as its control.
func (m *Machine) inTrouble() bool {
	return m.health >= doubtful || m.health == isolated && m.listed > fewRelays
}

// count adds the last round to the evidence against r.
func (m *Machine) count(r *relay) {
	s, t := &r.silence, &r.trial
	if m.inTrouble() {
		s.rounds = 0
	} else if r.fault == Silent && s.dials > 0 && m.now.Sub(s.since) >= timing.Beat && m.began.Sub(r.dialled) <= slowBeat {
		if s.rounds++; s.rounds == 1 {
			s.counted = m.now
		}
	}
	if m.health == cutOff || m.began.Sub(r.dialled) > slowBeat {
		return
	}
	length := m.now.Sub(latest(m.began, t.since))
	if t.doubt += length; r.fault == Serving {
		t.doubt = 0
	}
	// After so long a stall the council seats successors at a portal that is well, or else lets nobody pay. So the bound is not needed.
	if long := timing.SilenceBound - timing.Failover; m.stuckFor(long) && m.ailsButIsHeard(r) {
		t.doubt = min(t.doubt, long)
	}
	if m.blames(r) && !r.servesSteadily() {
		_, wait := m.sentence(r)
		t.spent += float64(length) / float64(wait)
	}
	// Most relays that lose their uplinks are back at once, and a port that is shut matters only in service.
	wanted := r.fault == Silent && m.now.Sub(s.since) >= timing.Beat && m.needsOnlooker(r) ||
		t.doubt > timing.Settle && (r.fault == Unattached || r.fault == Shut && m.health != sound)
	if wanted && !m.lone && !s.pathSound && !m.now.Before(t.lookAt) {
		t.lookAt = m.now.Add(r.lookWait() + LookSlack)
		m.ask(Question{Kind: Look, Relay: r.key, Wait: r.lookWait()})
	}
}

// needsOnlooker reports whether a silent relay's verdict could soon wait for a sibling's word. That costs
// six handshakes, so one is asked in time for a second try, and a miss stands until the verdict is due.
func (m *Machine) needsOnlooker(r *relay) bool {
	left, word := timing.Settle-m.now.Sub(r.silentSince()), m.word(r)
	switch {
	case r.mayBeFailingOver() && r.prompt:
		left += timing.CloseFailover - timing.Settle
	case r.mayBeFailingOver():
		left += slowReturn - timing.Settle
	case !r.attached || m.refuses(r):
		return true
	case word == Failed || word == Unchecked:
		return left < -slowBeat
	}
	return left <= r.lookWait()+slowBeat+timing.Beat
}

// blames reports whether the last round has shown r's fault to be its own, and not the portal's.
func (m *Machine) blames(r *relay) bool {
	switch word := m.word(r); {
	case m.now.Sub(r.trial.elsewhere) < failover,
		r.fault != Silent && m.starved(),
		m.lacks() && !m.refuses(r) && (r.fault != Silent || word != Failed),
		r.ails() && m.epidemic,
		r.fault == Unattached && m.now.Sub(latest(m.ingressOpen, r.trial.since)) > timing.Settle,
		r.fault == Unregistered && r.entry == Withheld:
		return false
	case m.health == sound, word == Failed:
		return true
	case m.inTrouble():
		return false
	default: // There is no relay to compare with, so anything will do that shows the path to work.
		answers := m.now.Sub(r.shook.answered) < DialTimeout
		return m.refuses(r) || m.councilVouches() && (answers || word == Unchecked)
	}
}

// sentence returns the verdict that r's fault leads to, and after how long.
func (m *Machine) sentence(r *relay) (State, time.Duration) {
	switch {
	case r.fault == Silent && m.lone:
		return Gone, timing.GiveUp
	case r.fault == Silent:
		return Gone, failover
	case !r.seated && (r.fault == Shut || !r.probeFailed.IsZero()):
		return Closed, timing.Settle
	case r.fault == Unattached:
		return GivenUp, failover
	}
	return GivenUp, timing.GiveUp
}

// verdict returns the one that r is heading for, and whether it is due.
func (m *Machine) verdict(r *relay) (_ State, due bool) {
	to, _ := m.sentence(r)
	switch t := &r.trial; {
	case t.since.IsZero(), !r.examined(), m.now.Sub(r.judged) < VerdictLife, to == Closed && r.stage == Closed:
		return to, false
	case m.health == cutOff, m.paused.After(m.ended), m.mayBeStarved(r):
		return to, false
	case r.fault == Silent && m.clearlyDead(r):
		return to, true
	default:
		failing := r.fault != Serving && len(r.run) == 0 || m.now.Sub(t.broke) <= slowBeat
		// A portal in trouble takes a sound sibling's word, once the relay has had time to fail over.
		confirmed := r.fault == Silent && m.word(r) == Failed && min(t.doubt, m.now.Sub(r.silence.since)) >= failover
		proved := (t.spent >= 1 || confirmed) && m.blames(r)
		// The bound is no evidence. It only keeps people from paying when their own doubt ends, so it waits until some ask.
		overdue := t.doubt >= timing.SilenceBound && (r.watched(m.now) || !r.seated)
		return to, failing && m.ended.Equal(m.now) && (proved || overdue)
	}
}

// clearlyDead reports whether r has been silent through enough good rounds, and an onlooker agrees. That is a
// sibling, if there is one: the portal may only have lost its path. Otherwise it is r's own machine.
func (m *Machine) clearlyDead(r *relay) bool {
	s, word := &r.silence, m.word(r)
	needed := minRounds
	if m.starved() {
		needed = starvedRounds
	}
	// The first round's dial may have been lost in trouble that ended just in time for the controls.
	if s.rounds < needed || m.now.Sub(s.counted) < lagTrips*r.lag || m.health == sound && m.now.Before(m.recovered) {
		return false
	}
	if r.attachedAt.IsZero() && !m.hasRun(s.since, comeBack) || m.mayStandStill(r) {
		return false
	}
	if !m.refuses(r) && !m.hasRun(r.silentSince(), minRounds*timing.Beat) { // The least that those rounds take at a portal that keeps up.
		return false
	}
	if m.lone {
		return s.pathSound || m.health == sound && m.refuses(r) && !r.attached // A firewall refuses too, but ends no uplink.
	}
	return s.pathSound || !r.silence.reached && (word == Failed || word == Unchecked)
}

// judge gives the verdicts that are due. One on a watched relay seats a successor at once, which must not
// be a relay that died at the same time. So it comes last, and waits a little for those on the reserve.
func (m *Machine) judge() {
	var awaited []*relay
	for _, r := range m.active {
		if to, due := m.verdict(r); due && to == Gone && r.watched(m.now) {
			r.silence.ripe, awaited = earliest(r.silence.ripe, m.now), append(awaited, r)
		} else if due {
			m.condemn(r, to)
		}
	}
	for _, r := range awaited {
		follows := func(other *relay) bool { // A successor is of the same kind, if there is one.
			s := &other.silence
			return other.state() == Silent && !other.seated && other.behindNAT == r.behindNAT && s.ripe.IsZero() && s.rounds >= minRounds/2 && !s.reached
		}
		if !slices.ContainsFunc(m.active, follows) || m.now.Sub(r.silence.ripe) >= maxHeld {
			m.condemn(r, Gone)
		}
	}
}

func (m *Machine) condemn(r *relay, to State) {
	m.out = append(m.out, Change{Relay: r.key, From: r.stage, To: to, Evidence: m.evidence(r)})
	r.stage, r.judged, r.run, r.vouched, r.silence.rounds = to, m.now, nil, nil, 0
	m.hurryUntil = m.now.Add(VerdictLife) // in case the report is lost
	m.tell(r)
}

// Stands reports whether a verdict that has yet to be reported still holds: the
// relay has not been heard since, and the portal has been there to hear it.
func (m *Machine) Stands(now time.Time, key record.Key) bool {
	m.noteDelay(now)
	r := m.byKey[key]
	return r != nil && r.stage.Lost() && (r.stage == Withdrawn || !m.paused.After(r.judged))
}
