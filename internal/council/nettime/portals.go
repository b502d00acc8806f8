package nettime

import (
	"maps"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
)

// portalPatience is how long a portal may be silent before the rest speak without it. Each polls twice a second.
const portalPatience = 5 * time.Second

// portals are witnesses to time that the whole council has lost: their steady clocks ran on meanwhile.
// Their wall clocks have no part in what they say.
type portals struct {
	said map[record.Key]timebound.Floor // lately, and only by those in the roster
	// The steady readings by which all that are up will have been heard: after
	// the member's start, and after it was last out of touch.
	firstDue, due time.Time
}

// Hear takes the time that a portal says the network has reached, which is zero if it has none.
func (c *Clock) Hear(portal record.Key, reached, steady time.Time) {
	if c.portals.said == nil {
		c.portals.said = map[record.Key]timebound.Floor{}
	}
	if known(reached) || !known(c.portals.said[portal].Reached) {
		c.portals.said[portal] = timebound.Floor{Reached: reached, Steady: steady}
	}
}

// watch forgets the portals that have fallen silent. After a stall, or if all have, that may be the member's own doing.
func (p *portals) watch(in Input, stalled bool) {
	maps.DeleteFunc(p.said, func(_ record.Key, f timebound.Floor) bool { return in.Steady.Sub(f.Steady) > portalPatience })
	vouched, _ := p.reached(in)
	inTouch := false
	for _, f := range p.said {
		inTouch = inTouch || in.Steady.Sub(f.Steady) < portalPatience/2
	}
	switch {
	case p.firstDue.IsZero():
		p.due = in.Steady.Add(portalPatience)
		p.firstDue = p.due
	case !p.justStarted(in) && (stalled || !inTouch || !known(vouched)):
		p.due = in.Steady.Add(portalPatience)
	}
}

func (p *portals) justStarted(in Input) bool { return in.Steady.Before(p.firstDue) }

// awaited reports whether the member has only just started, and portals that it has yet to hear could show lost time.
func (p *portals) awaited(in Input) bool {
	vouched, _ := p.reached(in)
	return p.justStarted(in) && !known(vouched) && !p.allHeard(in)
}

func (p *portals) allHeard(in Input) bool { return len(p.said) >= len(in.Roster.Portals) }

// reached returns the time that two thirds of the portals that have one have reached, or zero if those are
// under half of the roster's. It is settled once the others have had time to speak, or could not change it.
func (p *portals) reached(in Input) (_ time.Time, settled bool) {
	times := p.times(in)
	twoThirds := func(n int) int { return (2*n + 2) / 3 }
	all := len(in.Roster.Portals)
	reached := nthLatest(times, max(twoThirds(len(times)), (all+1)/2))
	return reached, !in.Steady.Before(p.due) || reached.Sub(nthLatest(times, twoThirds(all))) <= Tolerance
}

// deny reports whether at least half of the portals have a time, and none of them has reached t.
func (p *portals) deny(in Input, t time.Time) bool {
	vouched, _ := p.reached(in)
	return known(vouched) && nthLatest(p.times(in), 1).Before(t)
}

func (p *portals) times(in Input) []time.Time {
	var times []time.Time
	for _, portal := range in.Roster.Portals {
		if t := p.said[portal.Key].At(in.Steady); known(t) {
			times = append(times, t)
		}
	}
	return times
}

// shortfall bounds what a portal leaves out of an absence that it vouches for: see [timebound.Floor].
func shortfall(vouched time.Duration) time.Duration { return vouched / 40 }
