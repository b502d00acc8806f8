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
