package portal_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
)

// Portals learn one another's enrollers only from the council, and keep them only in memory.
// TestAStreamOutlivesAMoveToAnotherPortal has each of the two faults alone.
func TestBugARestartedPortalHandsNothingOverWithoutTheCouncil(t *testing.T) {
	knownbug.Open(t, 193)
	inWorld(t, func(w *world) {
		err := w.moveBetweenPortals(func() {
			w.stopCouncil()
			w.portals[1].crash()
			w.portals[1].start()
			time.Sleep(20 * time.Second)
		})
		if err != nil {
			w.Error(err)
		}
	})
}
