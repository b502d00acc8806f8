package liveness

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/timing"
)

// While any relay has a fault, the portal tests itself in rounds. In each it pings the council and some
// controls, which are relays that seem well. A round lasts until they have answered.
// Time is thus measured in other people's answers: a slow portal waits longer, and one that gets none learns nothing.
//
// Some rounds dial the controls instead, to show that the portal can make connections. That costs far more.

// A health is how a round ended.
type health uint8

const (
	sound    health = iota // the council and most of the controls answered
	alone                  // the council did, and there is no relay to compare with
	isolated               // the council did, but under a tenth of the relays are heard
	doubtful               // the council did, but the controls did not
	cutOff                 // the council did not, or the portal was paused
)

type rounds struct {
	round  *round // nil between two
	number uint64
	began  time.Time // when the last did
	ended  time.Time
	health health // how that was
	// epidemic says that over a tenth of the relays ailed then, so the likeliest cause is the portal's own link.
	epidemic bool

	connected                 time.Time // when the last round that dialled ended, unless it failed
	hurryUntil, onlookerUntil time.Time
	councilTrip               time.Duration
	tested                    time.Time // when the last began that found no trouble
	troubled                  time.Time // since when all have found some; zero if the last did not
	stuck                     time.Time // since when all have found some, or have been too slow to judge a relay that is heard
	recovered                 time.Time // when the last trouble can be taken to have ended everywhere
	credible                  time.Time // when an isolation can, at a sibling that may have shared it
}

type round struct {
	dials    bool
	panels   []panel
	draws    int             // how often it has added to them
	drawn    time.Time       // when it last did
	answered map[*relay]bool // has every control that has been asked
	vouched  bool            // enough of them have answered in time
	council  bool            // it has answered
}

// Stalled reports whether the portal has for some time been unable to tell which of its relays are gone.
func (m *Machine) Stalled() bool {
	return !m.troubled.IsZero() && m.now.Sub(m.troubled) > timing.Settle || m.stuckFor(timing.GiveUp)
}

func (m *Machine) stuckFor(d time.Duration) bool { return !m.stuck.IsZero() && m.now.Sub(m.stuck) >= d }

// ailsButIsHeard reports whether the portal's own slowness could be all that is wrong with r.
func (m *Machine) ailsButIsHeard(r *relay) bool {
	return !r.trial.since.IsZero() && m.now.Sub(r.heard) < timing.Failover
}

// Testify returns what a sibling should be told of a relay that has not answered this portal since an Onlooking event.
// The portal must have run for as long as the sibling asked it to wait.
func (m *Machine) Testify(now, since time.Time, wait time.Duration) Outcome {
	switch {
	case m.LeftToRun(now, since, wait) > 0, m.paused.After(since):
		return Unsure
	case m.tested.Before(since.Add(-m.councilTrip)), now.Before(latest(m.recovered, m.credible)):
		return Unsure
	case m.health == sound:
		return Failed
	case m.health == alone && m.councilVouches():
		return Unchecked
	}
	return Unsure
}

// councilVouches reports whether the council can stand in for the controls. A round waits for a slow one, but a
// relay's time is bounded. So it must be as prompt as a control, or the portal's own delay may be all that ails the relay.
func (m *Machine) councilVouches() bool { return handshakeTrips*m.councilTrip <= m.patience() }

// hearsFew reports whether under a tenth of the relays are heard. A portal is
// more likely to be cut off from so many than to have lost them.
func (m *Machine) hearsFew() bool {
	heard := m.listed
	for _, r := range m.active {
		if r.fault == Silent || r.fault == Unattached {
			heard--
		}
	}
	return 10*heard < m.listed
}

func (m *Machine) stepRounds() {
	// A starved portal breaks runs itself, and blames no relay for that. To test itself over those would only keep it starved.
	faulty := slices.ContainsFunc(m.active, func(r *relay) bool { return !r.trial.since.IsZero() && (r.fault != Serving || !m.starved()) })
	if !faulty && !m.now.Before(m.onlookerUntil) {
		m.round, m.troubled, m.stuck = nil, time.Time{}, time.Time{}
		return
	}
	length := slowBeat
	if m.now.Before(m.hurryUntil) {
		length = min(m.beat(), 2*timing.Beat)
	}
	if r := m.round; r != nil {
		if found, over := m.outcome(r); over && m.now.Sub(m.began) >= length {
			m.endRound(found)
		} else if !over && !r.vouched && r.council && r.draws < m.mostDraws() && m.now.Sub(r.drawn) >= drawGap {
			m.addPanels(r)
		}
	}
	if m.round == nil {
		m.round, m.number, m.began = &round{answered: map[*relay]bool{}}, m.number+1, m.now
		m.round.dials = m.now.Sub(m.connected) >= minRounds*max(length, m.beat()) || m.now.Before(m.recovered)
		m.addPanels(m.round)
		m.ask(Question{Kind: PingCouncil, round: m.number})
	}
}

// outcome returns how a round has ended, if it has.
func (m *Machine) outcome(r *round) (_ health, over bool) {
	age, answered := m.now.Sub(m.began), r.vouched || len(r.panels) == 0
	switch {
	case m.paused.After(m.began):
		return cutOff, true
	case !r.council:
		return cutOff, age > max(m.patience(), maxRound+councilTrips*m.councilTrip)
	case m.hearsFew():
		return isolated, true
	case !answered:
		return doubtful, age > m.patience()
	case r.vouched:
		return sound, true
	}
	return alone, true
}

// patience returns how long the controls have.
func (m *Machine) patience() time.Duration {
	if m.starved() {
		return (maxRound + DialTimeout) / 2
	}
	return maxRound
}

func (m *Machine) endRound(found health) {
	// A starved portal's rounds often fail, and that says nothing of its paths. They count neither way.
	void := found >= doubtful && m.starved()
	if m.round.dials && found == sound {
		m.connected = m.now
	}
	m.round, m.ended, m.health = nil, m.now, found
	if found > alone {
		m.troubled = earliest(m.troubled, m.began)
	}
	if !m.troubled.IsZero() && !m.starved() {
		limit := min(max(recovery, minRounds*m.now.Sub(m.began)), minRounds*maxRound) // A slow link is given longer.
		m.recovered = latest(m.recovered, m.now.Add(min(2*m.now.Sub(m.troubled), limit)))
	}
	if found == isolated {
		m.credible = latest(m.credible, m.now.Add(min(2*m.now.Sub(m.troubled), longRecovery)))
	}
	if found <= alone {
		m.tested, m.troubled = m.began, time.Time{}
	}
	if found > alone || found == alone && !m.councilVouches() && slices.ContainsFunc(m.active, m.ailsButIsHeard) {
		m.stuck = earliest(m.stuck, m.began)
	} else {
		m.stuck = time.Time{}
	}
	ailing := 0
	for _, r := range m.active {
		if r.ails() {
			ailing++
		}
	}
	m.epidemic = ailing > max(fewRelays, m.listed/10)
	for _, r := range m.active {
		if !r.trial.since.IsZero() && !void {
			m.count(r)
		}
	}
}

// addPanels makes the round's next draw, and asks those in it who have not been asked yet.
func (m *Machine) addPanels(r *round) {
	for _, p := range draw(m.seemWell(), r.draws, r.dials) {
		r.panels = append(r.panels, p)
		for _, control := range p.relays {
			if _, asked := r.answered[control]; asked {
				continue
			}
			if r.answered[control] = false; r.dials {
				m.ask(Question{Kind: Dial, Relay: control.key, round: m.number})
			} else {
				m.pingFor(control, m.number)
			}
		}
	}
	r.draws, r.drawn = r.draws+1, m.now
	r.tally()
}

func (r *round) tally() {
	r.vouched = r.vouched || slices.ContainsFunc(r.panels, func(p panel) bool { return p.vouches(r.answered) })
}

func (m *Machine) controlAnswered(control *relay, a Answer) {
	switch r := m.round; {
	case a.round == 0:
	case a.Outcome != Passed: // It may be dead, or its port closed, and then it is no use as a control.
		if a.At.After(control.shook.began) && control.fault == Serving {
			control.probeAt = time.Time{}
			m.ping(control)
		}
	case r != nil && a.round == m.number:
		m.vouch(control)
	}
}

func (m *Machine) vouch(control *relay) {
	if _, asked := m.round.answered[control]; asked && !m.round.vouched && m.now.Sub(m.began) <= m.patience() {
		m.round.answered[control] = true
		m.round.tally()
	}
}

func (m *Machine) councilAnswered(a Answer) {
	if a.Outcome != Passed {
		return
	}
	if m.councilTrip = min(m.now.Sub(a.At), maxCouncilTrip); m.round != nil && a.round == m.number {
		m.round.council = true
	}
}
