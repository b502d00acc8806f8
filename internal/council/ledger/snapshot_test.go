package ledger

import (
	"slices"
	"sync"
	"testing"

	"example.com/hopscotch/internal/testbed/fakeclock"
)

func TestBlocksGoOnWhileEveryMemberWritesASnapshot(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		c := newCouncil(t, 4)
		c.disk = make(chan struct{})
		finish := sync.OnceFunc(func() { close(c.disk) })
		defer finish()
		c.start(c.all()...)
		for c.members[0].ledger.Load().Status().Height < int64(c.every*3/2) {
			c.advance(0, 1)
		}
		of := func(i int) []snapshot { return snapshots(c.members[i].node().dir) }
		if len(of(0)) != 1 {
			t.Fatal("the snapshot was not held up")
		}
		finish()
		c.await("all have one snapshot more, and the same", func() bool {
			return len(of(0)) == 2 && slices.Equal(of(0), of(1)) && slices.Equal(of(0), of(2)) && slices.Equal(of(0), of(3))
		})
		if got := of(0)[1].Height; got != int64(c.every) {
			t.Errorf("it is of height %d", got)
		}
	})
}
