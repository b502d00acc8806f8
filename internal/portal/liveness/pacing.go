package liveness

import (
	"time"

	"example.com/hopscotch/internal/proto/timing"
)

// A handshake at a relay costs the portal more than a client's does. So one that answers gets as few as keep its run
// going, and one more whenever a client needs a fresh fact. budget.go says how many a portal can afford.

// pace is how well the portal keeps up, by how late its Ticks come and whether it turns clients away.
type pace struct {
	ticked  time.Time
	delay   time.Duration // the worst of late, beyond what is usual
	late    time.Time     // when one was last late by over a beat
	paused  time.Time     // and by over maxRound
	prompt  time.Time     // when it will have made up for that
	crowded time.Time     // when a Tick last said so
	usage   usage

	lapses     lapses
	lostLately time.Duration // in the maxRound before the last Tick
	lacked     time.Time     // when that was last too much: see lacks
}

func (m *Machine) noteLoad(t Tick) {
	m.usage.add(t, m.now.Sub(m.ticked))
	if t.Crowded {
		m.crowded = m.now
	}
	if t.Lost > 0 {
		m.lapses.add(m.now.Add(-t.Lost), m.now)
	}
	if m.lostLately = m.lapses.since(m.now.Add(-maxRound)); m.lostLately >= maxRound/lackingShare {
		m.lacked = m.now
	}
	if t.Backlog > timing.Beat/2 { // Its clients may have taken that for their relay's fault.
		m.prompt = latest(m.prompt, m.now.Add(min(t.Backlog, maxBacklog)))
	}
}

// noteDelay is called for every event, since after a pause answers may come before the Tick does.
func (p *pace) noteDelay(now time.Time) {
	if p.ticked.IsZero() {
		p.ticked = now
	}
	delay := now.Sub(p.ticked) - TickEvery
	if p.delay = max(p.delay, min(delay-usualDelay, maxLag)); delay > timing.Beat {
		p.late, p.prompt = now, latest(p.prompt, now.Add(min(delay, maxBacklog)))
	}
	if delay > usualDelay {
		p.lapses.add(now.Add(-delay), now)
	}
	if delay > maxRound {
		p.paused = now
	}
}

func (m *Machine) starved() bool { return m.now.Sub(m.late) <= maxRound }

// lacks reports whether the portal has lately lost so much time that it may itself be what makes a relay's handshakes fail.
func (m *Machine) lacks() bool { return !m.lacked.Before(m.ticked) }

// short reports whether the portal has lately had too few processors, for its timers or for its clients.
func (m *Machine) short() bool {
	return m.now.Sub(m.late) < timing.Settle || m.now.Sub(m.crowded) < maxRound
}

func (m *Machine) beat() time.Duration { return min(max(timing.Beat, beatsPerDelay*m.delay), slowBeat) }

// ownLag guesses how much the portal's delay may add to an exchange.
func (m *Machine) ownLag() time.Duration { return min(beatsPerDelay*m.delay, timing.MaxGap) }

// Delay returns how late the portal has been of late. Whatever else can wait should do so for as long.
func (m *Machine) Delay() time.Duration { return m.delay }

// share returns the time between the handshakes of one relay in a hurry that keeps them all within the budget.
func (m *Machine) share() time.Duration {
	return time.Duration(m.hurried) * time.Second / time.Duration(m.budget())
}

// mostDraws returns how many panels a round may draw. A slow portal is itself why its controls are late, and asking more would keep it slow.
func (m *Machine) mostDraws() int {
	switch {
	case m.beat() > timing.Beat:
		return 1
	case m.now.Sub(m.crowded) < maxRound:
		return draws - 1
	}
	return draws
}

// dialGap returns how long after the last dial of r the next is due.
func (m *Machine) dialGap(r *relay) time.Duration {
	switch justSilent := r.fault == Silent && m.now.Sub(r.silence.since) < hurryFor; {
	case m.needsLastCall(r):
		return 0
	case m.now.Sub(m.late) < timing.Settle, m.Stalled(): // It may be the handshakes that keep the portal in trouble.
	case r.dialOwed.IsZero() && r.fault == Serving && m.now.Sub(r.watchBegan) > longWatch:
	case r.atEase(m.now) && m.now.Sub(r.asked) > timing.AskEvery:
	case r.atEase(m.now):
		return min(max(easyBeat, m.beat(), m.share()), slowBeat)
	case justSilent && r.attached && !m.refuses(r) && len(r.run) == 0: // It has no run to save, and no verdict is near.
	case justSilent && r.silence.dials < firstDials && m.beat() == timing.Beat:
		return TickEvery
	case justSilent, r.fault == Serving, len(r.run) > 0, r.fault == Shut && r.watched(m.now):
		// Handshakes that queue, on a full line, behind a relay's cap or for a processor, must not lengthen that queue.
		// It may outgrow them before any has ended, and then only their first round trips show it.
		took := max(r.shook.answered.Sub(r.shook.began), r.trip)
		return min(max(m.beat(), m.share(), took/2), slowBeat)
	}
	return slowBeat
}

// atEase reports whether r's handshakes only keep a run going: nothing is held against it, none is late, and no fact is needed.
func (r *relay) atEase(now time.Time) bool {
	took := r.shook.answered.Sub(r.shook.began)
	late := !r.dialOwed.IsZero() && now.Sub(r.dialOwed) > took+timing.Beat
	sound := r.fault == Serving && r.trial.since.IsZero() && len(r.run) > 0 || r.servesSteadily()
	return sound && took < easyBeat && !late && !r.needs.Due(now) && !r.isPressed(now)
}

// isPressed reports whether a client may still be waiting that has asked for the full beat.
func (r *relay) isPressed(now time.Time) bool {
	return now.Sub(r.pressed) < timing.AskEvery+timing.PassOnEvery
}

// noteNeed takes in an Asked. It reports whether one has been made already, whose fact may not have gone.
func (r *relay) noteNeed(now, need time.Time) (met bool) {
	switch {
	case need.IsZero():
		r.pressed = now
	case r.dialled.Before(need):
		r.needs.Add(need, now)
	default:
		met = r.needed.Before(r.dialled) && len(r.run) > 0 && !r.run.last().began.Before(need)
		r.needed = r.dialled
	}
	return met
}

func (r *relay) noteDial(now time.Time) {
	if r.needs.Due(now) {
		r.needed = now
	}
	r.dialled = now
	r.needs.Drop(now)
}
