package ledger

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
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
			for _, m := range c.members[:4] { // with no new block, whose votes would give the old disks away
				c.await("it is ready", m.ledger.Load().Ready)
			}
			c.members[3].cut.Store(true)
			before := c.members[3].node().height.Load()
			c.decide(2, "forgotten")
			checkpoint := c.members[2].ledger.Load().Checkpoint()
			c.stop(0, 1)
			c.members[2].cut.Store(true)

			c.outside.Store(new(errors.New("not heard")))
			for i, disk := range disks {
				c.setDisk(i, disk)
				if err := host.Stamp(filepath.Join(c.members[i].dir, "test", "stamp")); err != nil { // as a snapshot, which leaves no trace
					t.Fatal(err)
				}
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
				// A block that was under way when it was cut off may yet be decided, which is no fork.
				if m := c.members[3].machine.Load(); m.holds("rival") && !m.holds("forgotten") {
					t.Fatal("another block was decided in its place")
				}
			}
			c.members[2].cut.Store(false)
			c.agree(c.all()...)
		})
	}
}
