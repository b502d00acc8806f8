package liveness

import (
	"time"

	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/timebound"
)

// A paused virtual machine's clock stands still, so its runs show no gap. While the portal is behind the network's time
// they claim no more than they lasted. Once it has caught up they would seem to cover the pause, so they count only from then.

// leastLeap is more than a new reading of the council's clocks usually changes, and much less than a passing fault may last.
const leastLeap = time.Second

// dates is what a Machine has seen of the network's time.
type dates struct {
	reached timebound.Floor
	leapt   time.Time // when that last ran ahead of the Machine's
}

// Date returns the facts' claims in the network's time, as [Fact.Dated] does. Call it about every second, even with none.
func (m *Machine) Date(now time.Time, span timebound.Span, facts ...Fact) (claims []fact.Claim) {
	if expected := m.reached.At(now); span.Known() && span.Earliest.After(expected) {
		if leap := span.Earliest.Sub(expected); !expected.IsZero() && leap > leastLeap {
			m.leapt, m.prompt = now, latest(m.prompt, now.Add(min(leap, maxBacklog)))
		}
		m.reached = timebound.Floor{Reached: span.Earliest, Steady: now}
	}
	for _, f := range facts {
		if f.Since.Before(m.leapt) {
			f.Since, f.Carrying = m.leapt, latest(f.Carrying, m.prompt)
		}
		claims = append(claims, f.Dated(now, span))
	}
	return claims
}
