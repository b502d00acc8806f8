package portal_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
)

func TestBugARestartedMemberGetsNoCopyOfAWatchedRelay(t *testing.T) {
	for name, watched := range map[string]bool{"it is watched": true, "control, nobody complains": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.nodes[0].stop(nil) // Leases are short here, so only repairs repeat a registration.
				r := w.serve(w.newRelay(1), 7)
				time.Sleep(time.Second)
				var lost []record.Hash
				w.council.locked(func() {
					for digest := range w.council.copies[1] {
						lost = append(lost, digest)
					}
					clear(w.council.copies[1])
				})
				if watched {
					w.council.askProbe(w.portals[0].key, r.key)
				}
				time.Sleep(30 * time.Second)
				back := false
				w.council.locked(func() {
					for _, digest := range lost {
						back = back || w.council.copies[1][digest] != nil
					}
				})
				if back != watched {
					w.Errorf("the copy came again: %v", back)
				}
			})
		})
	}
}
