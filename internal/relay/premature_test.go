package relay

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
)

// Bug 4733.
func TestAFlightThatWasDatedAheadIsNotAnsweredAfterARestart(t *testing.T) {
	dir := t.TempDir()
	os.Mkdir(filepath.Join(dir, "data"), 0o700)
	synctest.Test(t, func(t *testing.T) {
		start := func() (*carrier.ReplayFilter, *premature) {
			early, err := loadPremature(dir)
			if err != nil {
				t.Fatal(err)
			}
			return carrier.ListenConfig{Now: time.Now, Premature: early}.NewReplayFilter(), early
		}
		filter, early := start()
		ctx, stop := context.WithCancel(t.Context())
		go early.keep(ctx, new(host.Faults))
		ids, date := []carrier.FlightID{carrier.NewFlightID(), carrier.NewFlightID()}, time.Now().Add(time.Hour)
		for _, id := range ids { // The second is saved only as it stops.
			filter.Admit(id, date)
			synctest.Wait()
		}
		stop()
		synctest.Wait()
		filter, _ = start()
		time.Sleep(2 * time.Hour)
		if filter.Admit(ids[0], date) || filter.Admit(ids[1], date) || !filter.Admit(carrier.NewFlightID(), date) {
			t.Error("a replay is answered, or a new flight is not")
		}
	})
}
