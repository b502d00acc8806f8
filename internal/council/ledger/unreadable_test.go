package ledger

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/fakeclock"
)

func TestAMemberThatCannotReadItsCheckpointAnswersNothing(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		c := newCouncil(t, 1)
		file := filepath.Join(c.members[0].dir, "test", checkpointFile)
		c.start(0)
		c.advance(0, 1)
		c.stop(0)
		if err := os.Mkdir(file, 0o700); err != nil {
			t.Fatal(err)
		}
		c.start(0)
		l := c.members[0].ledger.Load()
		if time.Sleep(10 * time.Second); l.Status().Phase != Failed {
			t.Errorf("it is in phase %d", l.Status().Phase)
		}
		os.Remove(file)
		c.await("it is ready", l.Ready)
	})
}

func TestAMemberThatCannotSaveAFetchedSnapshotBlamesItsDisk(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		c := newCouncil(t, 2)
		c.start(0, 1)
		c.advance(0, 1)
		l := c.members[0].ledger.Load()
		unwritable := &chain{Ledger: l, Era: *c.era.Load(), dir: filepath.Join(t.TempDir(), "absent")}
		unwritable.fetchSnapshot(t.Context(), -1)
		c.stop(1)
		c.await("it stops serving", func() bool { return !l.Ready() })
		if s := l.Status(); s.Phase != Failed || s.Why == nil {
			t.Errorf("it is in phase %d: %v", s.Phase, s.Why)
		}
	})
}
