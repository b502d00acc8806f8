package plan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/hopscotch/internal/varnia/scenario"
)

// The two classes of relay, for scenario.TwoClass.
const (
	lastingShare  = 0.3
	lastingFactor = 20
)

const day = 24 * time.Hour

// churnUntil replaces, in order, the members that churn takes before t.
func (s *scheduler) churnUntil(t time.Duration) {
	for s.drawFates(); len(s.leaving) > 0 && s.leaving[0].churns < t; s.drawFates() {
		old := s.leaving[0]
		s.leaving = s.leaving[1:]
		if old.gone != Never {
			continue
		}
		s.befall(old, Fault{Kind: scenario.DieOff, From: old.churns, Until: Never}, true)
		s.add(old.Role, old.Hostile, old.churns).Replaces = old
	}
}

// drawFates settles the lifetime and the absences of those who have none yet.
func (s *scheduler) drawFates() {
	for _, role := range []scenario.Role{scenario.Node, scenario.Relay} {
		for _, m := range s.members[role][s.settled[role]:] {
			rng := s.Rand("fate of "+string(role), m.Index)
			if life := s.lifetime(m, rng); life < s.Scenario.Duration.Duration {
				m.churns = max(m.Born, 0) + life
				at, _ := slices.BinarySearchFunc(s.leaving, m, func(a, b *Member) int { return cmp.Compare(a.churns, b.churns) })
				s.leaving = slices.Insert(s.leaving, at, m)
			}
			if role == scenario.Relay && !m.Hostile && rng.Float64() < s.Scenario.Churn.Flapping {
				s.flap(m, rng)
			} else if role == scenario.Relay && !m.Hostile && rng.Float64() < s.Scenario.Churn.PartTime {
				m.PartTime = true
				s.workShifts(m, rng)
			}
		}
		s.settled[role] = len(s.members[role])
	}
}

func (s *scheduler) lifetime(m *Member, rng *rand.Rand) time.Duration {
	churn := s.Scenario.Churn
	perDay := churn.Nodes
	switch {
	case m.Hostile && !m.Flood && m.Role == scenario.Node && s.Scenario.Censor.Uses(scenario.Rejoin):
		if m.Founder() {
			return time.Duration(rng.Int64N(int64(s.rejoin)))
		}
		return s.rejoin
	case m.Hostile:
		return Never
	case m.Role == scenario.Relay && churn.Lifetime == scenario.TwoClass:
		// A replacement is of the same class, so the classes keep their sizes.
		m.lasting = rng.Float64() < lastingShare
		if m.Replaces != nil {
			m.lasting = m.Replaces.lasting
		}
		perDay = churn.Relays / (1 - lastingShare + lastingShare/lastingFactor)
		if m.lasting {
			perDay /= lastingFactor
		}
	case m.Role == scenario.Relay:
		perDay = churn.Relays
	}
	return Gap(rng, perDay/day.Seconds())
}

func (s *scheduler) flap(m *Member, rng *rand.Rand) {
	period := s.Scenario.Churn.FlapPeriod.Seconds()
	for t := max(m.Born, 0); ; {
		from := t + Gap(rng, 3/(2*period))
		if from >= min(s.Scenario.Duration.Duration, m.churns) {
			return
		}
		t = from + Gap(rng, 3/period)
		s.befall(m, Fault{Kind: scenario.Partition, From: from, Until: t}, true)
	}
}

// workShifts stops a part-time relay between its shifts. A founder is partway through its first.
func (s *scheduler) workShifts(m *Member, rng *rand.Rand) {
	shift, every := s.Scenario.Churn.Shift.Duration, s.Scenario.Churn.ShiftEvery.Duration
	began, stop := m.Born, []scenario.Kind{scenario.Shutdown, scenario.Restart}[rng.IntN(2)]
	if m.Founder() {
		began = -time.Duration(rng.Int64N(int64(shift)))
	}
	for ; began+shift < min(s.Scenario.Duration.Duration, m.churns); began += every {
		s.befall(m, Fault{Kind: stop, From: began + shift, Until: began + every}, true)
	}
}

// longestGap stands for an endless one, and can still be added to.
const longestGap = 100 * 365 * day

// Gap draws the time to the next event of a Poisson process.
func Gap(rng *rand.Rand, perSecond float64) time.Duration {
	return time.Duration(min(rng.ExpFloat64()/perSecond*float64(time.Second), float64(longestGap)))
}
