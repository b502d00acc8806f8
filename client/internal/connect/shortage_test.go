package connect_test

import (
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// starveFor has the meter lose half of the time, in stalls that are too short for any one timer to seem late.
func (w *world) starveFor(d time.Duration) {
	for range d / (200 * time.Millisecond) {
		began := host.Steady()
		time.Sleep(100 * time.Millisecond)
		w.meter.NoteStall(began, host.Steady())
		time.Sleep(100 * time.Millisecond)
	}
}

// Bug 2963. The relay answers a little, so the client's own slowness could be why no handshake ends.
func TestAStarvedClientPaysOnlyOnceItRunsProperlyAndSaysWhy(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d := w.restarted()
		w.swallowing.Store(1)
		s := w.open(d, 0)
		go s.Connect(w.context())
		w.starveFor(40 * time.Second)
		w.wantHomes(1)
		w.dial(s)
		w.wantHomes(2)
		for _, want := range []string{"reason=block", "carrier=tcp", "unfit_until=-", "portal=serving", "lost=20s"} {
			if got := s.Status().Evidence; !strings.Contains(got, want) {
				t.Errorf("the evidence lacks %q: %s", want, got)
			}
		}
	})
}

func TestAStarvedClientLeavesASilentRelayOnTCPOnceTheFaultHasHadItsTime(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d := w.restarted()
		w.with(func() { w.blocked[w.relays[1][0].Contact.Addr.String()] = true })
		go w.open(d, 0).Connect(w.context())
		w.starveFor(timing.Settle)
		w.wantHomes(1)
		w.starveFor(3 * time.Second)
		w.wantHomes(2)
	})
}
