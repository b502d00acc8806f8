package ledger

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/fakeclock"
)

// A proposal is synced five times before it leaves, and the signer's file twice.
func TestAProposerIsGivenTimeForASlowDisk(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 1)
		e := c.members[0].node()
		c.stop(0)
		const sync = 300 * time.Millisecond
		e.signer.noteWrite(time.Hour)
		if e.pace(); e.config.Consensus.TimeoutPropose != proposeTimeout {
			t.Errorf("after one pause it has %v", e.config.Consensus.TimeoutPropose)
		}
		e.signer.noteWrite(2 * sync)
		if e.pace(); e.config.Consensus.TimeoutPropose <= 5*sync {
			t.Errorf("it has only %v", e.config.Consensus.TimeoutPropose)
		}
	})
}
