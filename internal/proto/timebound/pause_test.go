package timebound_test

import (
	"testing"
	"time"
	"unsafe"

	"example.com/hopscotch/internal/proto/timebound"
)

// afterPause returns what time.Now would show once a virtual machine has been paused for d: the
// wall clock has moved and the monotonic one has not. Package time has no way to make such a value.
func afterPause(t *testing.T, before time.Time, d time.Duration) time.Time {
	after := before.Add(d)
	(*struct {
		wall      uint64
		monotonic time.Duration
	})(unsafe.Pointer(&after)).monotonic -= d
	if after.Sub(before) != 0 || after.Round(0).Sub(before.Round(0)) != d {
		t.Fatal("the layout of time.Time has changed")
	}
	return after
}

func TestAPauseWhileAskingCannotTurnBackTheClock(t *testing.T) {
	const pause = time.Minute
	sent := time.Now()
	received := afterPause(t, sent, pause)
	samples := []timebound.Sample{{Said: timebound.Exactly(now), Sent: sent, Received: received}}
	if span := timebound.Agree(samples, 1, time.Second, received); !holds(span, now.Add(pause)) {
		t.Errorf("the span ends %v before the true time", now.Add(pause).Sub(span.Latest))
	}
}
