package portal_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// Every replica goes back to before a write. A link keeps the very file, as a snapshot of the whole disk does.
func TestBugSnapshotsHideAWriteThatOthersKnow(t *testing.T) {
	for name, test := range map[string]struct{ withdraw, councilUp bool }{
		"only the relay has its registration": {},
		"only the council has a withdrawal":   {withdraw: true, councilUp: true},
	} {
		t.Run(name, func(t *testing.T) {
			inShardWorld(t, func(w *shardWorld) {
				each := func(do func(file, snapshot string) error) {
					for _, cfg := range w.configs {
						if err := do(filepath.Join(cfg.Dir, "data", "replica"), filepath.Join(cfg.Dir, "snapshot")); err != nil {
							w.Fatal(err)
						}
					}
				}
				seat := func() {
					w.council.seat(w.relay.key, savedHome)
					w.await("seven acknowledgements", 10*time.Second, func() bool { return w.acknowledgers() == "ABCDEFG" })
				}
				relays := 1
				if test.withdraw {
					seat()
					each(os.Link)
					w.relay.stop(nil)
					relays = 0
					time.Sleep(time.Second)
				} else {
					each(os.Link)
					seat()
				}
				if !test.councilUp {
					w.stopCouncil()
				}
				for _, n := range w.nodes {
					n.crash()
				}
				each(func(file, snapshot string) error { return os.Rename(snapshot, file) })
				for _, n := range w.nodes {
					n.start()
				}
				w.await("a complete lookup", 30*time.Second, func() bool { return w.tally().Majority })
				w.neverWrong(relays)
			})
		})
	}
}
