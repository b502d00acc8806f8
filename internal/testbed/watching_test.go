package testbed_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

// wantWaits checks the counts of those who ask the council and of those on the lifeline, who have for over some time.
func wantWaits(w *testbed.World, over string, want float64) {
	w.T.Helper()
	label := `{over="` + over + `"}`
	asking, carried := w.Members[0].Figures()["hopscotch_council_people_waiting"+label], w.Lifelines[0].Figures()["hopscotch_lifeline_people"+label]
	if asking != want || carried != want {
		w.T.Errorf("for over %s, %v are said to be asking and %v to be on the lifeline, want %v", over, asking, carried, want)
	}
}

func blockEveryone(w *testbed.World) {
	for _, p := range w.People {
		w.Block(p.Relay())
	}
}

func TestAnOperatorSeesAWaveComeAndGo(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Lifelines: 1, People: 13}, func(w *testbed.World) {
		time.Sleep(15 * time.Second)
		wantWaits(w, "0s", 0)
		blockEveryone(w)
		time.Sleep(4500 * time.Millisecond)
		wantWaits(w, "0s", 16)
		wantWaits(w, "15s", 0)
		for _, p := range w.People {
			p.AwaitRelay(time.Minute)
		}
		figures := w.Members[0].Figures()
		if n := figures[`hopscotch_council_people_waiting{over="0s"}`]; n != 0 {
			w.T.Errorf("everyone has a relay, and %v are said to wait", n)
		}
		ended, moves := figures["hopscotch_council_wait_seconds_count"], w.Cost().Payments
		if mean := figures["hopscotch_council_wait_seconds_sum"] / ended; int(ended) != moves/8*8 || mean < 3 || mean > 10 {
			w.T.Errorf("of %d moves, %v waits are said to have ended, after %.1f s each", moves, ended, mean)
		}
		time.Sleep(15 * time.Second)
		wantWaits(w, "0s", 0)
	})
}

func TestAnOperatorSeesThoseForWhomNoRelayIsLeft(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Lifelines: 1, People: 3, Relays: 1}, func(w *testbed.World) {
		blockEveryone(w)
		time.Sleep(3 * time.Minute)
		wantWaits(w, "1m0s", 8)
		wantWaits(w, "5m0s", 0)
	})
}
