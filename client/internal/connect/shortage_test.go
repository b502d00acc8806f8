package connect_test

import (
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// Bug 2963. The stalls are too short for any one timer to seem late.
func TestAStarvedClientPaysOnlyOnceItRunsProperlyAndSaysWhy(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		s := w.open(w.blockedWith(nil), 0)
		go s.Connect(w.context())
		for range 200 {
			began := host.Steady()
			time.Sleep(100 * time.Millisecond)
			w.meter.NoteStall(began, host.Steady())
			time.Sleep(100 * time.Millisecond)
		}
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
