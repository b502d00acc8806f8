package resumable

import (
	"testing"
	"testing/synctest"
	"time"
)

// The line delivers a step at each acknowledgement. The frames that are timed leave just before the next.
func TestALagDoesNotOverrateItsLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step, every, inFlight = 100_000, 200 * time.Millisecond, 6
		l := lag{limit: leastAhead}
		for acked := uint64(0); acked < 50*step; acked += step {
			time.Sleep(every * 9 / 10)
			l.sent(acked+inFlight*step, inFlight*step)
			time.Sleep(every / 10)
			l.acked(acked + step)
		}
		if most := int(step*maxLag/every) + 1; l.limit > most {
			t.Errorf("it allows %d bytes, and the line delivers %d", l.limit, most)
		}
	})
}
