package wave_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/council/wave"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
)

var start = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func relay(r int) record.Key     { return record.Key{1, byte(r), byte(r >> 8)} }
func person(r, p int) record.Key { return record.Key{2, byte(r), byte(r >> 8), byte(p)} }

func TestAWaveTakesSeveralPeopleAtManyRelays(t *testing.T) {
	for name, c := range map[string]struct {
		relays, people, inService int
		age                       time.Duration
		want                      bool
	}{
		"a wave":                           {300, 3, 30_000, 0, true},
		"a wave in a small network":        {8, 3, 40, timing.WaveLife, true},
		"one that is over":                 {300, 3, 30_000, timing.WaveLife + 2*time.Second, false},
		"everyone at a few relays":         {7, 60, 40, 0, false},
		"everyone at one provider":         {299, 60, 30_000, 0, false},
		"two Sybils in each of many homes": {5_000, 2, 30_000, 0, false},
	} {
		var g wave.Gauge
		for range 3 { // Saying it again adds nothing.
			for r := range c.relays {
				for p := range c.people {
					g.Claim(start, person(r, p), relay(r))
				}
			}
		}
		if got := g.Hits(start.Add(c.age), person(0, 0), relay(0), c.inService); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestAWaveHastensNobodyWhoseNeighboursAreServed(t *testing.T) {
	var g wave.Gauge
	for r := 1; r < 1000; r++ {
		for p := range 10 {
			g.Claim(start, person(r, p), relay(r))
		}
	}
	if g.Claim(start, person(0, 0), relay(0)); g.Hits(start, person(0, 0), relay(0), 1000) {
		t.Error("a person's own claim was enough")
	}
	if g.Claim(start.Add(-4*time.Minute), person(0, 1), relay(0)); !g.Hits(start.Add(time.Second), person(0, 0), relay(0), 1000) {
		t.Error("a neighbour's was not")
	}
}
