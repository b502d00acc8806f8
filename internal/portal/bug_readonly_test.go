package portal_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
)

func TestBugAReadOnlyPortalReportsNoDeadRelay(t *testing.T) {
	knownbug.Open(t, 138)
	reportsADeadRelay(t, func(grants string) {
		os.RemoveAll(grants)
		os.WriteFile(grants, nil, 0o600) // Even root can now remove nothing under it.
	})
}

func TestAPortalWithASoundDiskReportsADeadRelay(t *testing.T) { reportsADeadRelay(t, func(string) {}) }

func reportsADeadRelay(t *testing.T, harm func(grants string)) {
	inWorldOf(t, 1, func(w *world) {
		w.enrol(w.newRelay(2), w.newRelay(3)) // so that the portal knows that it is not cut off itself
		r := w.serve(w.newRelay(1), 7)
		time.Sleep(5 * time.Second)
		harm(filepath.Join(w.portals[0].Dir, "data", "grants"))
		w.isolate(r.ip)
		time.Sleep(time.Second)
		w.council.askProbe(w.portals[0].key, r.key)
		w.await("the report", 30*time.Second, func() bool { return w.council.state(r.key).gone })
	})
}
