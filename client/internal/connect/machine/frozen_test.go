package machine_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
)

// idleThenFreeze has each connection sit idle for a while, and freeze at the next request. New dials fail for so long after that.
func (w *world) idleThenFreeze(idle, shut time.Duration) {
	r := w.relays[0]
	for end := w.now.Add(30 * time.Minute); w.paid == 0 && w.now.Before(end); {
		frozen := w.conn
		frozen.frozen = true
		if shut > 0 {
			w.set(r, blocked)
			w.run(shut)
			w.set(r, works)
		}
		for w.conn == frozen && w.now.Before(end) {
			w.run(100 * time.Millisecond)
		}
		w.run(idle)
	}
}

// The person asks for a page now and then, and each request freezes its connection.
func TestIdleConnectionsDoNotExcuseAFrozenRelay(t *testing.T) {
	left := func(t *testing.T, shut, within time.Duration) {
		for _, idle := range []time.Duration{3, 6, 10} {
			w := droppingOut(t)
			w.idleThenFreeze(idle*time.Second, shut)
			if after := w.lastPaid.Sub(epoch) - 20*time.Second; w.paid == 0 || after > within {
				t.Errorf("idle for %d s at a time: paid %d, after %v", idle, w.paid, after)
			}
		}
	}
	t.Run("a new dial works at once", func(t *testing.T) { left(t, 0, time.Minute) })
	t.Run("the port is shut after each freeze", func(t *testing.T) { left(t, 3*time.Second, 15*time.Minute) })
	t.Run("the same, within the minute", func(t *testing.T) {
		knownbug.Open(t, 361, "at a time: paid")
		left(t, 3*time.Second, time.Minute)
	})
}

// The line freezes every relay, so no move helps. Until it has moved, the client sees what it does in the control.
func TestAFrozenLineCostsNoVoucher(t *testing.T) {
	t.Run("control, only this relay freezes", func(t *testing.T) {
		play(t, "relay freezes\nopen\nrun 1m\nwant paid 1\nwant online\n")
	})
	t.Run("the line does", func(t *testing.T) {
		knownbug.Open(t, 162, "want paid 0: paid 1")
		play(t, "relay freezes\nnext freezes\nopen\nrun 6m\nwant paid 0\n")
	})
}
