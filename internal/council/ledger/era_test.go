package ledger

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/tier"
)

// wentBack returns a council that is stopped, with every disk set back, and a
// checkpoint from the history that it lost.
func wentBack(t *testing.T, lost int) (*council, []byte) {
	c := started(t, 4)
	c.stop(c.all()...)
	var disks []string
	for i := range 4 {
		disks = append(disks, c.copyDisk(i))
	}
	c.start(c.all()...)
	c.advance(0, lost)
	checkpoint := c.members[0].ledger.Load().Checkpoint()
	c.stop(c.all()...)
	c.saved.Clear()
	for i, disk := range disks {
		c.setDisk(i, disk)
	}
	return c, checkpoint
}

func TestProofStopsEveryMemberForGood(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, since := range map[string]int{"nobody has the block": 0, "another is in its place": 8} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				c, checkpoint := wentBack(t, 5)
				c.start(c.all()...)
				c.agree(c.all()...)
				c.advance(0, since)
				c.agree(c.all()...)
				l := c.members[1].ledger.Load()
				if l.Show(checkpoint); l.Ready() {
					t.Fatal("it still answers")
				}
				for range 2 {
					for _, m := range c.members[:4] {
						c.await("it says that the council went back", func() bool { return m.ledger.Load().Status().Phase == WentBack })
						if err := m.ledger.Load().Submit([]byte("too late")); err != ErrNotReady {
							t.Fatal(err)
						}
					}
					c.stop(c.all()...)
					c.start(c.all()...)
				}
			})
		})
	}
}

// One member holds no origin, and one comes late with a disk from the old era.
func TestNewEraFromACopy(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		c.advance(0, 27)
		c.agree(c.all()...)
		backup, want := c.copyDisk(0), c.members[0].machine.Load().entries() // while it runs
		c.advance(0, 5)
		lost := c.members[0].ledger.Load().Checkpoint()
		c.stop(3)

		restored := &list{size: 4}
		if _, err := Export(backup, "test", restored); err != nil || !slices.Equal(restored.entries(), want) {
			t.Fatalf("the copy gave %d entries of %d: %v", len(restored.entries()), len(want), err)
		}
		var origin bytes.Buffer
		restored.Save(&origin)
		era := Era{Chain: "next"}
		for _, m := range c.members[:2] {
			var err error
			if era.Origin, err = AddOrigin(m.dir, origin.Bytes()); err != nil {
				t.Fatal(err)
			}
		}
		c.saved.Clear()
		c.era.Store(&era)
		if c.members[0].ledger.Load().Ready() {
			t.Fatal("it answers from the old era")
		}
		c.start(3)
		c.agree(c.all()...)
		c.members[0].ledger.Load().Show(lost)
		c.agree(c.all()...)
		if got := c.members[3].machine.Load().entries(); len(got) != len(want)+2 {
			t.Errorf("the new era has %d entries, from a copy with %d", len(got), len(want))
		}
	})
}

// It hears all the others, but none of them can tell it what its chain has missed.
func TestAMemberThatMissedARestoreDoesNotAnswer(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 4)
		c.agree(c.all()...)
		c.stop(c.all()...)
		var origin bytes.Buffer
		c.members[0].machine.Load().Save(&origin)
		era := Era{Chain: "next"}
		for _, m := range c.members[:3] {
			var err error
			if era.Origin, err = AddOrigin(m.dir, origin.Bytes()); err != nil {
				t.Fatal(err)
			}
		}
		late := c.members[3]
		late.knownEra.Store(c.era.Swap(&era))
		c.start(c.all()...)
		c.agree(0, 1, 2)
		for end := time.Now().Add(2 * statusLife); time.Now().Before(end); time.Sleep(stepInterval) {
			if late.ledger.Load().Ready() {
				t.Fatal("it answers from the lost history")
			}
		}
		late.knownEra.Store(nil)
		c.agree(c.all()...)
	})
}

// The member has just learnt of the era. Whoever shows the checkpoint then counts as heard, and need not show it again.
func TestACheckpointIsKeptAsItsEraBegins(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c, checkpoint := wentBack(t, 5)
		m := c.members[1]
		m.knownEra.Store(&Era{Chain: "earlier", Origin: [32]byte{1}})
		c.start(1)
		m.knownEra.Store(nil)
		l := m.ledger.Load()
		l.Show(checkpoint)
		c.await("it enters the era", func() bool { return l.Status().Loaded })
		if l.chain.Load().lacking() == nil {
			t.Error("it has no sign that its disk is old")
		}
	})
}
