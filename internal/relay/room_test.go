package relay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host"
)

// Bug 4200: stalls of under half a second went untold, however much of the time they took.
func TestARelayTellsOfItsStallsAndNotOfDropsAlone(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		stall, run time.Duration
		drops      uint64 // in each turn
		told       bool
	}{
		"short stalls, and dropping":     {380 * ms, 20 * ms, 1, true},
		"shorter stalls":                 {100 * ms, 100 * ms, 0, true},
		"starved, and its kernel copes":  {time.Second, 50 * ms, 0, true},
		"a stall now and then":           {100 * ms, 3 * time.Second, 0, false},
		"sent bad packets, with no wait": {0, time.Second, 1, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			in, meter := &instance{refused: make(chan struct{}, 1)}, new(host.Meter)
			go func() {
				for began := host.Steady(); host.Sleep(ctx, c.run+c.stall); began = host.Steady() {
					meter.NoteStall(began.Add(c.run), host.Steady())
					meter.NoteDrops(began, host.Steady(), c.drops)
				}
			}()
			in.watchPace(ctx, meter)
			if (in.starved.Load() >= 3) != c.told || (len(in.refused) > 0) != c.told { // Bug 5282: it says for how long.
				t.Errorf("%s: it tells of %d s", name, in.starved.Load())
			}
		})
	}
}
