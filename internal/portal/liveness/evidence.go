package liveness

import (
	"log/slog"
	"time"
)

// Evidence is what a verdict rests on. It names nobody. A time ago is zero if there has been none.
type Evidence struct {
	Fault   State
	Trial   time.Duration // since the relay last served steadily
	Unheard time.Duration // on its uplink
	Lag     time.Duration
	Stall   time.Duration // the longest that it had lately taken over an answer
	Starved time.Duration // ago, by its own word or its machine's

	Attached, Refused, BehindNAT, Watched bool

	Rounds        int     // in a row in which the controls answered, and it did not
	Patience      float64 // how much of the portal's its own faults had used
	Sibling       Outcome
	PortalStarved time.Duration // ago
}

func (m *Machine) evidence(r *relay) Evidence {
	ago := func(t time.Time) time.Duration {
		if t.IsZero() {
			return 0
		}
		return max(m.now.Sub(t).Round(time.Millisecond), time.Millisecond)
	}
	return Evidence{
		Fault: r.fault, Trial: ago(r.trial.since), Unheard: ago(r.heard), Lag: r.lag.Round(time.Millisecond),
		Stall: r.stall.before(r.silentSince()).Round(time.Millisecond), Starved: ago(r.starved),
		Attached: r.attached, Refused: m.refuses(r), BehindNAT: r.behindNAT, Watched: r.watched(m.now),
		Rounds: r.silence.rounds, Patience: r.trial.spent, Sibling: m.word(r), PortalStarved: ago(latest(m.lacked, m.late)),
	}
}

func (e Evidence) LogValue() slog.Value {
	return slog.GroupValue(
		slog.String("fault", e.Fault.String()), slog.Duration("trial", e.Trial), slog.Duration("unheard", e.Unheard),
		slog.Duration("lag", e.Lag), slog.Duration("stall", e.Stall), slog.Duration("starved_ago", e.Starved),
		slog.Bool("attached", e.Attached), slog.Bool("refused", e.Refused), slog.Bool("behind_nat", e.BehindNAT), slog.Bool("watched", e.Watched),
		slog.Int("rounds", e.Rounds), slog.Int("patience_percent", int(100*e.Patience)),
		slog.String("sibling", e.Sibling.String()), slog.Duration("portal_starved_ago", e.PortalStarved),
	)
}
