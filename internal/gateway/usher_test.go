package gateway

import (
	"testing"

	"golang.org/x/time/rate"
)

func TestUsherClosesUnderStrainAndOpensAfter(t *testing.T) {
	u := newUsher(nil, nil)
	for flow := 500.0; flow > councilFloor; flow = float64(u.limiter.Limit()) {
		if u.adjust(true, 500, flow); float64(u.limiter.Limit()) >= flow {
			t.Fatalf("strain left the rate at %v", u.limiter.Limit())
		}
	}
	if u.adjust(true, 500, 0); u.limiter.Limit() != councilFloor {
		t.Errorf("the rate fell to %v, below its floor", u.limiter.Limit())
	}
	for ticks := 0; u.limiter.Limit() != rate.Inf; ticks++ {
		if u.adjust(false, 100, 100); ticks > 200 {
			t.Fatal("the usher never stood aside")
		}
	}
}

func TestUsherFinishesWithThoseItAdmitted(t *testing.T) {
	u := newUsher(nil, nil)
	u.limiter = rate.NewLimiter(0, 1)
	first, second := new(standing), new(standing)
	for i := range 1 + followUps {
		if !u.let(first) {
			t.Fatalf("batch %d of an admitted connection was turned away", i)
		}
	}
	if u.let(first) || u.let(second) {
		t.Error("a batch got past a closed door")
	}
}
