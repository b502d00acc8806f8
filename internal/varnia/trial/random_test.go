package trial

import (
	"testing"

	"example.com/hopscotch/internal/varnia/scenario"
)

func TestRandomSchedulesAreValidAndEndCalmly(t *testing.T) {
	for seed := range int64(200) {
		s, err := scenario.Parse(Random(seed))
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, e := range s.Events[1:] {
			if calm := s.Duration.Seconds() - e.At.Seconds() - e.Lasts.Seconds(); calm < calmSeconds {
				t.Errorf("seed %d leaves only %.0f s after %+v", seed, calm, e)
			}
		}
	}
}
