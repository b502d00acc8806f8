package liveness

import (
	"time"

	"example.com/hopscotch/internal/proto/timing"
)

// A handshake at a relay costs the portal more than a client's does, and a portal that is slow has all of its relays asked about.
// So that overload does not feed itself, handshakes share a budget, which shrinks when clients need the processors.

// pace is how well the portal keeps up, by how late its Ticks come and whether it turns clients away.
type pace struct {
	ticked  time.Time
	delay   time.Duration // the worst of late, beyond what is usual
	late    time.Time     // when one was last late by over a beat
	paused  time.Time     // and by over maxRound
	prompt  time.Time     // when it will have made up for that
	crowded time.Time     // when a Tick last said so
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
	if delay > maxRound {
		p.paused = now
	}
}

func (m *Machine) starved() bool { return m.now.Sub(m.late) <= maxRound }

// short reports whether the portal has lately had too few processors, for its timers or for its clients.
func (m *Machine) short() bool {
	return m.now.Sub(m.late) < timing.Settle || m.now.Sub(m.crowded) < maxRound
}

func (m *Machine) beat() time.Duration { return min(max(timing.Beat, beatsPerDelay*m.delay), slowBeat) }

// Delay returns how late the portal has been of late. Whatever else can wait should do so for as long.
func (m *Machine) Delay() time.Duration { return m.delay }

// share returns the time between one watched relay's handshakes that keeps them all within the budget.
func (m *Machine) share() time.Duration {
	budget := min(max(m.listed, minDials), maxDials)
	if m.short() {
		budget /= shortShare
	}
	return time.Duration(m.watched) * time.Second / time.Duration(budget)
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
	case m.now.Sub(m.late) < timing.Settle, m.Stalled(): // It may be the handshakes that keep the portal in trouble.
	case r.dialOwed.IsZero() && r.fault == Serving && m.now.Sub(r.watchBegan) > longWatch:
	case justSilent && r.silence.dials < firstDials && m.beat() == timing.Beat:
		return TickEvery
	case justSilent, r.fault == Serving, len(r.run) > 0, r.fault == Shut && r.watched(m.now):
		// Handshakes that queue, behind a relay's cap or for a processor, must not lengthen that queue.
		took := r.shook.answered.Sub(r.shook.began)
		return min(max(m.beat(), m.share(), took/2), slowBeat)
	}
	return slowBeat
}

// waitsItsTurn reports whether r is to go without handshakes for now. Spread over every relay, they would come
// too late to vouch for any. One that has brought a client since it was asked about is the least likely to be blocked.
func (m *Machine) waitsItsTurn(r *relay) bool {
	inUse := r.fault == Serving && m.now.Sub(r.brought) < timing.WatchLife && r.brought.After(r.watchBegan)
	return inUse && m.short() && m.now.Sub(r.watchBegan)/turn%turns != turns-1
}
