package relay

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/uplink"
)

// Such a portal's Decision ends before time_is_guessed. This one has no council, and its wall clock is behind.
func TestAnOlderPortalsClockDoesNotDateTheStart(t *testing.T) {
	now := time.Date(2030, time.January, 15, 0, 0, 0, 0, time.UTC)
	h := &host.Host{NowFunc: func() time.Time { return now }}
	for _, behind := range []time.Duration{0, 24 * time.Hour} {
		var d uplink.Decision
		encoded := wire.Marshal(&uplink.Decision{Time: now.Add(-behind)})
		if err := wire.Unmarshal(encoded[:len(encoded)-9], &d); err != nil {
			t.Fatal(err)
		}
		r := &relay{clock: h.NewClock()}
		r.takeTime(&d, time.Now())
		if from := r.notBefore(); from.IsZero() != (behind != 0) {
			t.Errorf("with a portal %v behind, it answers flights from %v", behind, from)
		}
	}
}
