package ledger

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/fakeclock"
)

func TestAMemberThatIsABlockBehindWaitsForItButNotForLong(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		c := newCouncil(t, 4)
		c.start(c.all()...)
		c.advance(0, 3)
		c.agree(c.all()...)
		time.Sleep(time.Second)
		laggard := c.members[3].ledger.Load()
		c.members[3].node().height.Add(-1) // as while it applies that block
		laggard.Show(c.members[0].ledger.Load().Checkpoint())
		if began := time.Now(); laggard.AwaitReady(t.Context()) || time.Since(began) > 2*blockWait {
			t.Fatal("it is ready without the block, or waited too long")
		}
		ready := make(chan bool)
		go func() { ready <- laggard.AwaitReady(t.Context()) }()
		time.Sleep(blockWait / 2) // A further block would do too, but one in twenty takes longer than blockWait.
		c.members[3].node().height.Add(1)
		c.members[3].node().applied.Notify()
		if came := time.Now(); !<-ready || time.Since(came) > blockWait/4 {
			t.Error("it did not wait for the block, or waited on after it")
		}
	})
}
