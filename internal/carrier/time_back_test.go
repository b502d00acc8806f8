package carrier

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/knownbug"
)

// A busy listener runs through a jump of the time, and a restore that sets it back.
type busyListener struct {
	*ReplayFilter
	ahead    time.Duration
	admitted []time.Time // by ID
}

func (l *busyListener) time() time.Time { return time.Now().Add(l.ahead) }

// serve sends a new flight every 10 ms, and returns how many were refused.
func (l *busyListener) serve(flights int) (refused int) {
	for range flights {
		time.Sleep(10 * time.Millisecond)
		if l.Admit(id(len(l.admitted)), l.time()) {
			l.admitted = append(l.admitted, l.time())
		} else {
			l.admitted, refused = append(l.admitted, time.Time{}), refused+1
		}
	}
	return refused
}

// setBack returns a listener whose time was a day ahead, for long enough to forget flights.
func setBack() *busyListener {
	l := new(busyListener)
	l.ReplayFilter = newFilter(l.time)
	l.serve(1000)
	l.ahead = 24 * time.Hour
	l.serve(replayMemory + 1000)
	l.ahead = 0
	return l
}

func TestABusyListenerStaysOpenOnceTheTimeIsSetBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := setBack()
		if refused := l.serve(replayMemory + 1000); refused > 0 {
			t.Errorf("it refused %d new flights", refused)
		}
		time.Sleep(25 * time.Hour)
		for n, timestamp := range l.admitted {
			if l.Admit(id(n), timestamp) {
				t.Fatalf("flight %d was admitted twice", n)
			}
		}
		if l.Admit(id(-1), time.Now().Add(-10*time.Hour)) {
			t.Error("it admitted a flight that was held back for longer than it remembers")
		}
		if l.serve(1) > 0 || len(l.forgotten) > maxSpans {
			t.Errorf("it refuses a flight after the time that was lived through, or keeps %d spans", len(l.forgotten))
		}
	})
}

func TestABusyListenerStaysOpenInTheTimeThatWasLivedThrough(t *testing.T) {
	knownbug.Open(t, 364)
	synctest.Test(t, func(t *testing.T) {
		l := setBack()
		l.serve(replayMemory)
		time.Sleep(time.Until(l.admitted[1000]))
		if refused := l.serve(1000); refused > 0 {
			t.Errorf("it refused %d new flights", refused)
		}
	})
}
