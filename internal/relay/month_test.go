package relay

import (
	"testing"
	"time"
)

func TestOnlyALaterMonthErasesTheCount(t *testing.T) {
	var now time.Time
	saved := &store{state: savedState{Month: "2031-07", Bytes: 100, Days: []day{{Date: "2030-01-30", Bytes: 100}}}}
	m := newMeter(Caps{MonthlyBytes: 100}, saved, func() time.Time { return now }, nil)
	if _, days := m.history.update(now, m.total.Value); !m.spent() || days[keptDays-1].Bytes != 100 {
		t.Error("a count was dropped while the date was unknown")
	}
	if now = time.Date(2030, time.January, 31, 23, 0, 0, 0, time.UTC); !m.spent() {
		t.Error("a count that a fast clock had dated was dropped")
	}
	if now = now.Add(time.Hour); m.spent() {
		t.Error("it waits for the fast clock's month to end")
	}
}
