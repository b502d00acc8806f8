package testbed_test

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/testbed"
)

// spread counts by the relays' own files, since a portal rounds its counts.
func spread(relays testbed.Servers) (portals, most int) {
	at := map[string]int{}
	for _, r := range relays {
		var saved struct{ Enroller string }
		text, _ := os.ReadFile(filepath.Join(r.Dir(), "data", "relay.json"))
		json.Unmarshal(text, &saved)
		at[saved.Enroller]++
		most = max(most, at[saved.Enroller])
	}
	return len(at), most
}

func TestRelaysSpreadFromTwoPortalsToMany(t *testing.T) {
	portals, _ := strconv.Atoi(os.Getenv("PORTALS"))
	if portals == 0 {
		t.Skip("a measurement: set PORTALS, of which 100 take up to 15 minutes and 4 GiB")
	}
	atTwo := func(i int, cfg *relay.Config) { cfg.Enroller = cfg.Link.Enrollers[i%2] }
	testbed.Run(t, testbed.Plan{Portals: portals, Relay: atTwo, Relays: portals * 3 / 2, People: 3, Log: slog.LevelWarn}, func(w *testbed.World) {
		broken := func() (times int) {
			for _, p := range w.People {
				times += p.Broken()
			}
			return times
		}
		fullest := func() int {
			_, most := spread(w.Relays)
			return most
		}
		w.Await("one portal has a third of the relays", time.Minute, func() bool { return fullest() > len(w.Relays)/3 })
		before, began := broken(), time.Now()
		for fullest() > 3 {
			if time.Sleep(10 * time.Second); time.Since(began) > 25*time.Minute {
				w.T.Fatalf("a portal still has %d relays, which is over twice the mean", fullest())
			}
		}
		used, most := spread(w.Relays)
		w.T.Logf("after %v, %d portals have relays, and the fullest has %d", time.Since(began), used, most)
		if w.Expect(testbed.Cost{}); broken() > before {
			w.T.Error("a connection broke as its relay moved")
		}
	})
}
