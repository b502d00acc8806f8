package ledger

import (
	"errors"
	"testing"
	"time"
)

// Two members forget a block that a third missed, while the fourth, which has it, is down.
func TestRestartedMembersAreNoWitnesses(t *testing.T) {
	for _, shown := range []bool{false, true} {
		t.Run(map[bool]string{false: "nobody outside is heard", true: "they are shown the block's checkpoint"}[shown], func(t *testing.T) {
			c := started(t, 4)
			c.rest()
			c.stop(0, 1)
			disks := []string{c.copyDisk(0), c.copyDisk(1)}
			c.start(0, 1)
			c.agree(c.all()...)
			c.rest()
			c.members[3].cut.Store(true)
			before := c.members[3].node().height.Load()
			c.decide(2, "forgotten")
			var checkpoint []byte
			c.await("it has the checkpoint", func() bool {
				checkpoint = encodeCommit(c.members[2].node().blocks.LoadSeenCommit(before + 1))
				return checkpoint != nil
			})
			c.stop(0, 1)
			c.members[2].cut.Store(true)

			c.outside.Store(new(errors.New("not heard")))
			for i, disk := range disks {
				c.setDisk(i, disk)
			}
			c.start(0, 1)
			if shown {
				c.members[0].ledger.Load().ShowSaved(checkpoint)
				c.members[1].ledger.Load().ShowSaved(checkpoint)
				c.outside.Store(nil)
			}
			c.members[3].cut.Store(false)
			for end := time.Now().Add(3 * statusLife); time.Now().Before(end); time.Sleep(stepInterval) {
				c.members[3].node().pool.add("", before, []byte("rival"))
				if c.members[3].node().height.Load() > before {
					t.Fatal("another block was decided in its place")
				}
			}
			c.members[2].cut.Store(false)
			c.agree(c.all()...)
		})
	}
}
