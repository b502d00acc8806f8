// Package liveness decides when a portal may say that a relay is gone.
//
// A dead relay is silent, but so is every relay of a portal that is paused,
// overloaded or cut off, and each mistake shows a home's members another relay.
// So silence counts only beside controls. While any relay is quiet, the portal
// works in rounds. In each it opens a fresh connection to every quiet relay and
// then to a few that seem well, and pings the council. A round is good if most
// of those relays and a threshold of the council answer, and it lasts until they
// have. The one rule is:
//
//	A relay is gone when it has given no sign of life through
//	several good rounds in a row.
//
// Time is thus measured in other people's answers: a slow portal waits longer,
// and one that gets no answers gives no verdicts.
//
// A Detector has no network, disk, clock or lock. It trusts its caller to count
// only answers that are authenticated. It is not safe for concurrent use.
package liveness

import (
	"math/rand/v2"
	"time"
)

const (
	// Beat is how often a relay that is well makes itself heard.
	Beat = 600 * time.Millisecond
	// Quiet is the silence after which a relay is suspected.
	Quiet = 2 * Beat

	// A round lasts at least minRound, so that its questions do not all meet the
	// same burst of loss. One that is not good after maxRound has failed.
	minRound = 250 * time.Millisecond
	maxRound = 2 * time.Second

	// A verdict takes minRounds good rounds. Each failed one starts the count
	// again and adds as many, up to maxRounds, since trouble that has only just
	// ended may not have ended everywhere.
	minRounds = 4
	maxRounds = 16

	// lagTrips is how many of a relay's own delays its answer is given, since
	// its link may be slower than those of the controls.
	lagTrips = 4

	// maxControls is how many relays are asked in a round as controls.
	maxControls = 8
	// maxSuspects bounds the relays questioned at once, besides the urgent ones.
	maxSuspects = 256

	// A portal with fewRelays or fewer may have lost them all by chance, so the
	// council will do as its only control.
	fewRelays = 3
	// One that hears under a tenth of its relays is more likely to be cut off
	// from the rest than to have lost them, so it gives no verdict for this long.
	isolation = time.Minute
)

// A Relay is what the portal knows of one relay at present.
type Relay[K comparable] struct {
	Key    K
	Heard  time.Time     // its last sign of life, by any way; zero if none counts
	Lag    time.Duration // the worst delay seen lately on its link
	Closed bool          // its public port may be closed, so it is no use as a control
	Urgent bool          // a client is waiting for the verdict
}

// Actions are what the portal must do after a Step.
type Actions[K comparable] struct {
	Gone []K

	// Open a fresh connection to each of these. An answer is a sign of life.
	Suspects []K

	// Round is not zero if a round begins. Then connect to Controls too, ping
	// every member of the council, and pass their answers on under this number.
	Round    uint64
	Controls []K
}

// A Detector applies the rule to one portal's relays.
type Detector[K comparable] struct {
	random   *rand.Rand
	suspects map[K]*suspect
	round    *round // nil while nobody is suspected
	rounds   uint64
	isolated time.Time // since when hardly any relay has been heard; zero if they are
}

type suspect struct {
	since   time.Time // when it was found quiet
	lag     time.Duration
	asked   uint64    // the last round in which it took part
	silent  int       // good rounds in a row through which it has been silent
	counted time.Time // when the first of those ended
	needed  int       // how many of those make a verdict
}

type round struct {
	number uint64 // zero until there are controls to ask
	began  time.Time
	// afterFailure marks a round that asks controls alone, so that a portal in
	// trouble does not add to its own load.
	afterFailure bool

	controls int // relays asked as controls
	// Answers so far, from controls and from the council. The caller passes each on once.
	relays, members int
}

// New returns a Detector that draws its controls with random.
func New[K comparable](random *rand.Rand) *Detector[K] {
	return &Detector[K]{random: random}
}

// ControlAnswered notes that one of a round's Controls has answered.
func (d *Detector[K]) ControlAnswered(round uint64) {
	if d.round != nil && d.round.number == round {
		d.round.relays++
	}
}

// MemberAnswered notes that a member of the council has answered a round's ping.
func (d *Detector[K]) MemberAnswered(round uint64) {
	if d.round != nil && d.round.number == round {
		d.round.members++
	}
}

// Stalled reports whether relays are quiet and the controls are failing too.
func (d *Detector[K]) Stalled() bool { return d.round != nil && d.round.afterFailure }

// Step moves time on. Call it many times a second, with every relay on which
// the portal's word counts, and the council's threshold. A relay that is found
// gone and is listed again is judged again from the start.
func (d *Detector[K]) Step(now time.Time, relays []Relay[K], threshold int) (do Actions[K]) {
	d.suspect(now, relays)
	switch r := d.round; {
	case len(d.suspects) == 0:
		d.round, d.isolated = nil, time.Time{}
		return do
	case d.seemsCutOff(now, relays):
		d.fail(now)
		return do
	case r == nil:
		d.round = &round{began: now}
	case now.Sub(r.began) > maxRound: // even if answered, since the portal may have been paused
		d.fail(now)
	case now.Sub(r.began) >= minRound && r.good(threshold):
		do.Gone = d.count(now, relays)
		d.round = &round{began: now}
	}
	if d.round.number == 0 && len(d.suspects) > 0 {
		d.askControls(now, relays, &do)
	}
	if d.round.number != 0 && !d.round.afterFailure {
		do.Suspects = d.askSuspects(relays)
	}
	return do
}

func (r *round) good(threshold int) bool {
	mostRelays := r.controls == 0 || 2*r.relays > r.controls
	return r.number != 0 && mostRelays && r.members >= threshold
}

// suspect clears the relays that have been heard, and adds those that are quiet.
func (d *Detector[K]) suspect(now time.Time, relays []Relay[K]) {
	before := d.suspects
	room := maxSuspects - len(before)
	d.suspects = make(map[K]*suspect, len(before))
	for _, r := range relays {
		s := before[r.Key]
		heardSince := s != nil && !r.Heard.Before(s.since)
		if heardSince {
			s = nil
		}
		quiet := now.Sub(r.Heard) >= Quiet
		if s == nil && quiet && (room > 0 || r.Urgent) {
			s = &suspect{since: now, needed: minRounds}
			room--
		}
		if s != nil {
			s.lag = r.Lag
			d.suspects[r.Key] = s
		}
	}
}

// fail abandons the round. Every suspect's count starts again, and must go higher.
func (d *Detector[K]) fail(now time.Time) {
	d.round = &round{began: now, afterFailure: true}
	for _, s := range d.suspects {
		s.silent, s.needed = 0, min(s.needed+minRounds, maxRounds)
	}
}

// count holds a good round against those who took part, and returns the gone.
func (d *Detector[K]) count(now time.Time, relays []Relay[K]) (gone []K) {
	for _, r := range relays {
		s := d.suspects[r.Key]
		if s == nil || s.asked != d.round.number || now.Sub(s.since) < minRound {
			continue
		}
		// The first round's question may have been lost in trouble that ended
		// just in time for the controls, so the relay's own time runs from here.
		s.silent++
		if s.silent == 1 {
			s.counted = now
		}
		if s.silent >= s.needed && now.Sub(s.counted) >= lagTrips*s.lag {
			gone = append(gone, r.Key)
			delete(d.suspects, r.Key)
		}
	}
	return gone
}

// askControls begins a round, unless it must wait for a control.
func (d *Detector[K]) askControls(now time.Time, relays []Relay[K], do *Actions[K]) {
	controls := d.drawControls(now, relays)
	if len(controls) == 0 && len(relays) > fewRelays {
		return
	}
	d.rounds++
	d.round.number, d.round.controls = d.rounds, len(controls)
	do.Round, do.Controls = d.rounds, controls
}

// askSuspects returns those who have yet to be asked in this round.
func (d *Detector[K]) askSuspects(relays []Relay[K]) (ask []K) {
	for _, r := range relays {
		if s := d.suspects[r.Key]; s != nil && s.asked != d.round.number {
			s.asked = d.round.number
			ask = append(ask, r.Key)
		}
	}
	return ask
}

// drawControls draws from the relays heard within half a beat. That is so recent
// that, when many die at once, none of them still qualifies by the time that the
// first is suspected.
func (d *Detector[K]) drawControls(now time.Time, relays []Relay[K]) (controls []K) {
	for _, r := range relays {
		if now.Sub(r.Heard) < Beat/2 && !r.Closed {
			controls = append(controls, r.Key)
		}
	}
	d.random.Shuffle(len(controls), func(i, j int) { controls[i], controls[j] = controls[j], controls[i] })
	return controls[:min(len(controls), maxControls)]
}

// seemsCutOff reports whether under a tenth of the relays are heard, and that has
// not yet lasted for isolation.
func (d *Detector[K]) seemsCutOff(now time.Time, relays []Relay[K]) bool {
	heard := 0
	for _, r := range relays {
		if now.Sub(r.Heard) < Quiet {
			heard++
		}
	}
	if len(relays) <= fewRelays || 10*heard >= len(relays) {
		d.isolated = time.Time{}
		return false
	}
	if d.isolated.IsZero() {
		d.isolated = now
	}
	return now.Sub(d.isolated) < isolation
}
