package portal_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message/control"
)

// A grant whose checkpoint no portal has could be given again, to another relay, after a rollback.
func TestAGrantIsUsedOnlyOnceItsCheckpointIsSaved(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.enrol(w.newRelay(1))[0]
		var obstacles []string
		for _, m := range w.roster.Members {
			obstacles = append(obstacles, filepath.Join(w.portals[0].Dir, "data", fmt.Sprint("checkpoint-", m.ID)))
			if err := os.MkdirAll(obstacles[len(obstacles)-1], 0o700); err != nil {
				w.Fatal(err)
			}
		}
		w.council.locked(func() {
			w.council.lie = func(_ uint16, c *control.Changes) { c.Checkpoint = fmt.Append(nil, c.Height) }
		})
		w.council.seat(r.key, 7)
		if time.Sleep(10 * time.Second); w.listed(7) {
			w.Fatal("the relay registered")
		}
		for _, path := range obstacles {
			os.Remove(path)
		}
		w.await("a registration", 3*time.Second, func() bool { return w.listed(7) })
	})
}

func TestPollsSayWhatTheTimeHasReached(t *testing.T) {
	inWorld(t, func(w *world) {
		time.Sleep(time.Minute)
		w.council.locked(func() {
			if behind := time.Since(w.council.reached); behind < 0 || behind > 2*time.Second {
				w.Errorf("they are %v behind", behind)
			}
		})
	})
}
