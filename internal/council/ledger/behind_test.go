package ledger

import (
	"errors"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/fakeclock"
)

// Every member goes back, one further than the rest, and no portal is up to let them start.
func TestTheMemberFurthestBackSaysSo(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		c.advance(0, 2)
		c.stop(0)
		oldest := c.copyDisk(0)
		c.advance(1, 3)
		c.stop(1, 2, 3)
		disks := []string{oldest, c.copyDisk(1), c.copyDisk(2), c.copyDisk(3)}
		c.start(c.all()...)
		c.advance(1, 5)
		checkpoint := c.members[1].ledger.Load().Checkpoint()
		c.stop(c.all()...)
		c.saved.Clear()
		for i, disk := range disks {
			c.setDisk(i, disk)
		}
		c.outside.Store(new(errors.New("no portal is heard")))
		c.start(c.all()...)
		c.await("another says that the council went back", func() (said bool) {
			for _, m := range c.members[:4] {
				m.ledger.Load().Show(checkpoint)
				said = said || m != c.members[0] && m.ledger.Load().Status().Phase == WentBack
			}
			return said
		})
		time.Sleep(patience + 2*time.Second)
		if s := c.members[0].ledger.Load().Status(); s.Phase != WentBack {
			t.Errorf("it holds the proof, but says only: %v", s.Why)
		}
	})
}
