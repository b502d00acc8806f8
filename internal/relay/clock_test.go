package relay

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/uplink"
)

// This portal has no council, so its time is only its wall clock's.
func TestAGuessedClockDoesNotDateTheStart(t *testing.T) {
	now := time.Date(2030, time.January, 15, 0, 0, 0, 0, time.UTC)
	h := &host.Host{NowFunc: func() time.Time { return now }}
	for _, behind := range []time.Duration{0, 24 * time.Hour} {
		d := uplink.Decision{Time: now.Add(-behind), Guessed: true}
		r := &relay{clock: h.NewClock()}
		r.takeTime(&d, time.Now())
		if from := r.notBefore(); !from.IsZero() {
			t.Errorf("with a portal %v behind, it answers flights from %v", behind, from)
		}
	}
}
