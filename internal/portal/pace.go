package portal

import (
	"context"
	"time"
)

const (
	// slowProbe is ten times what a probe of a working relay should take.
	slowProbe = 2500 * time.Millisecond
	// pacePeriod is half of how long such probes are remembered.
	pacePeriod = 6 * time.Second
	// paceSample is the fewest slow probes that can be more than those relays' own trouble.
	paceSample = 4
)

// A pace counts how the routine probes of relays that seem well are going. They
// are the portal's control experiment: when many are slow, it is short of
// processor time or bandwidth, and a probe that fails says nothing of its relay.
// Probes that clients ask for do not count, so the censor cannot choose them.
type pace struct {
	since       time.Time
	sampled     time.Time
	slow, quick [2]int // in this period, and in the one before
}

func (p *pace) note(now time.Time, slow bool) {
	if p.turn(now); slow {
		p.slow[0]++
	} else {
		p.quick[0]++
	}
}

func (p *pace) swamped(now time.Time) bool {
	p.turn(now)
	slow := p.slow[0] + p.slow[1]
	return slow >= paceSample && 2*slow > p.quick[0]+p.quick[1]
}

func (p *pace) turn(now time.Time) {
	switch age := now.Sub(p.since); {
	case age >= 2*pacePeriod:
		p.since, p.slow, p.quick = now, [2]int{}, [2]int{}
	case age >= pacePeriod:
		p.since, p.slow, p.quick = now, [2]int{0, p.slow[0]}, [2]int{0, p.quick[0]}
	}
}

// sample probes some relays that seem well now, because one that can be heard
// is slow to pass, and routine probes may be too few to say why in time. The
// caller holds p.mu.
func (p *portal) sample(ctx context.Context, now time.Time) {
	if now.Sub(p.pace.sampled) < slowProbe {
		return
	}
	p.pace.sampled = now
	left := 3 * paceSample
	for _, r := range p.relays { // in a random order
		if left > 0 && !r.probing && r.health == alive && r.heard() {
			left--
			p.startProbe(ctx, r)
		}
	}
}
