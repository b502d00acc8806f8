package timebound_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/timebound"
)

var now = time.UnixMilli(1_800_000_000_000)

func holds(s timebound.Span, t time.Time) bool { return s.Known() && s.Clamp(t).Equal(t) }

// A gateway that sits on the answers must not make a lease seem to last longer.
func TestDelayCannotTurnBackTheClock(t *testing.T) {
	sent := time.Unix(0, 0)
	received := sent.Add(time.Minute)
	samples := slices.Repeat([]timebound.Sample{{Said: timebound.Exactly(now), Sent: sent, Received: received}}, 4)
	if span := timebound.Agree(samples, 4, time.Second, received); !holds(span, now.Add(time.Minute)) {
		t.Fatalf("got %+v", span)
	}
}

func TestFewerThanAQuorumCannotMoveTheTime(t *testing.T) {
	const quorum, slack = 3, time.Second
	r := rand.New(rand.NewPCG(1, 0))
	upTo := func(d time.Duration) time.Duration { return time.Duration(r.Int64N(int64(d))) }
	for range 10_000 {
		honest, liars := r.IntN(6), r.IntN(quorum)
		lie := []time.Duration{slack, 10 * slack, 1000 * time.Hour}[r.IntN(3)]
		lie = upTo(2*lie) - lie
		var samples []timebound.Sample
		for i := range honest + liars {
			received := now.Add(-upTo(slack))
			said := received.Add(-upTo(slack))
			w := timebound.Sample{Sent: said.Add(-upTo(slack)), Received: received}
			if i >= honest {
				said = said.Add(lie)
			}
			w.Said = timebound.Exactly(said)
			samples = append(samples, w)
		}
		span := timebound.Agree(samples, quorum, slack, now)
		if span.Known() && !holds(span, now) || honest >= quorum && !span.Known() {
			t.Fatalf("%d honest, and %d off by %v: got %+v", honest, liars, lie, span)
		}
	}
}

func TestAnEstimateOutlastsSuspensionAndJumps(t *testing.T) {
	start := timebound.Reading{Steady: time.Unix(0, 0), Wall: now.AddDate(-3, 0, 0)}
	told := timebound.Unconfirmed(start).Told(timebound.Exactly(now))
	for name, test := range map[string]struct{ steady, wall, passed time.Duration }{
		"an hour":                      {time.Hour, time.Hour, time.Hour},
		"the steady clock stood still": {time.Second, time.Hour, time.Hour},
		"the wall clock was put back":  {time.Hour, -time.Hour, time.Hour},
		"the wall clock was put on":    {time.Hour, 100 * time.Hour, time.Hour},
		"both ran a little slow":       {time.Hour, time.Hour, time.Hour + 200*time.Millisecond},
	} {
		got := told.At(timebound.Reading{Steady: start.Steady.Add(test.steady), Wall: start.Wall.Add(test.wall)})
		if !holds(got.Span, now.Add(test.passed)) || !got.Guess.Equal(now.Add(test.steady)) {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
