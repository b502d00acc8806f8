package ledger

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/tier"
)

// forgottenBlock has members 0 to 2 decide a block that member 3 misses. It returns that block's votes, and
// the disks that those three had before, and leaves 0 and 1 stopped, 2 and 3 cut off, and nobody outside heard.
func forgottenBlock(t *testing.T) (c *council, lost *types.Commit, disks []string) {
	c = started(t, 4)
	c.rest()
	c.members[3].cut.Store(true)
	c.stop(0, 1, 2)
	disks = []string{c.copyDisk(0), c.copyDisk(1), c.copyDisk(2)}
	c.start(0, 1, 2)
	c.decide(2, "forgotten")
	c.await("it has the checkpoint", func() bool {
		lost = c.members[2].node().blocks.LoadSeenCommit(c.members[3].node().height.Load() + 1)
		return lost != nil
	})
	c.stop(0, 1)
	c.members[2].cut.Store(true)
	c.outside.Store(new(errors.New("not heard")))
	return c, lost, disks
}

// setSnapshot is setDisk for a snapshot, which leaves no trace.
func (c *council) setSnapshot(i int, from string) {
	c.setDisk(i, from)
	if err := host.Stamp(filepath.Join(c.members[i].dir, "test", "stamp")); err != nil {
		c.t.Fatal(err)
	}
}

// noRival lets member 3 back in, and requires that for a while it gets no other block decided in the lost one's place.
func (c *council) noRival(lost *types.Commit, wait time.Duration) {
	c.t.Helper()
	laggard := c.members[3]
	laggard.cut.Store(false)
	for end := time.Now().Add(wait); time.Now().Before(end); time.Sleep(stepInterval) {
		laggard.node().pool.add("", lost.Height-1, []byte("rival"))
		if own := laggard.node().blocks.LoadSeenCommit(lost.Height); own != nil && !own.BlockID.Equals(lost.BlockID) {
			c.t.Fatal("another block was decided in its place")
		}
	}
}

// bringBack lets member 2 back in, and requires that all get its history, unless the others have already gone on.
// So it is only for members that were shown no more than the first lost block, which may be an empty one.
func (c *council) bringBack(lost *types.Commit) {
	for _, m := range c.members[:2] {
		m.ledger.Load().Show(c.members[2].ledger.Load().Checkpoint())
	}
	if c.members[3].node().blocks.Height() >= lost.Height {
		return // The same block was made again, as an empty one can be. Nobody had been shown a later one.
	}
	c.members[2].cut.Store(false)
	c.agree(c.all()...)
}

// Two members forget a block that a third missed, while the fourth, which has it, is down.
func TestRestartedMembersAreNoWitnesses(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, shown := range []bool{false, true} {
		t.Run(map[bool]string{false: "nobody outside is heard", true: "they are shown the block's checkpoint"}[shown], func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				c, lost, disks := forgottenBlock(t)
				c.setSnapshot(0, disks[0])
				c.setSnapshot(1, disks[1])
				c.start(0, 1)
				if shown {
					checkpoint := c.members[2].ledger.Load().Checkpoint()
					c.members[0].ledger.Load().Show(checkpoint)
					c.members[1].ledger.Load().Show(checkpoint)
					c.outside.Store(nil)
				}
				if c.noRival(lost, 3*statusLife); c.members[3].machine.Load().holds("rival") {
					t.Fatal("the council went on without the forgotten block")
				}
				for _, m := range c.members[:2] {
					m.ledger.Load().Show(c.members[2].ledger.Load().Checkpoint())
				}
				c.members[2].cut.Store(false)
				c.agree(c.all()...)
			})
		})
	}
}

// The same, but a hostile portal is first. It shows the checkpoint with a vote left out, or with its votes out of order.
func TestAPartOfACheckpointDoesNotHideTheWhole(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c, lost, disks := forgottenBlock(t)
		part, shuffled := decodeCommit(encodeCommit(lost)), decodeCommit(encodeCommit(lost))
		part.Signatures[slices.IndexFunc(part.Signatures, func(s types.CommitSig) bool { return len(s.Signature) > 0 })] = types.NewCommitSigAbsent()
		slices.Reverse(shuffled.Signatures)
		for i, first := range []*types.Commit{part, shuffled} {
			c.setSnapshot(i, disks[i])
			c.start(i)
			l := c.members[i].ledger.Load()
			l.Show(encodeCommit(first))
			l.Show(encodeCommit(lost))
			c.await("it has read its disk", func() bool { return l.Status().Loaded })
			if l.Status().Height < lost.Height && l.chain.Load().mayVote(lost.Height, 0, []byte("another block")) {
				t.Errorf("member %d would sign another block", i)
			}
		}
		c.outside.Store(nil)
		c.noRival(lost, 3*statusLife)
		c.bringBack(lost)
	})
}

// Two members are put back from backups. The third that has the block is hostile, and denies it.
func TestAHostileMemberAndALaggardCannotVouchForOldDisks(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c, lost, disks := forgottenBlock(t)
		c.stop(2)
		c.setDisk(0, disks[0])
		c.setDisk(1, disks[1])
		c.setSnapshot(2, disks[2])
		c.members[2].cut.Store(false)
		c.start(0, 1, 2)
		c.members[2].ledger.Load().chain.Load().sure.Store(true)
		if c.noRival(lost, 4*statusLife); c.members[3].machine.Load().holds("rival") {
			t.Error("the council went on without the forgotten block")
		}
	})
}
