package relay

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/record"
)

func TestARelayWithAFastClockTakesItsCountBack(t *testing.T) {
	knownbug.Open(t, 4404, "it has a whole month's bytes again")
	seed, date := record.Seed{1}, time.Date(2030, time.January, 28, 0, 0, 0, 0, time.UTC)
	m := newMeter(Caps{MonthlyBytes: 100}, new(store), func() time.Time { return date }, nil)
	m.wall = func() time.Time { return date.AddDate(0, 0, 5) }
	if m.takeBack(seed, sealCount(seed, "2030-01", 100)); !m.spent() {
		t.Error("it has a whole month's bytes again")
	}
}
