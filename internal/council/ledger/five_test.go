package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"

	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/tier"
)

func fiveAndSix(t *testing.T, test func(c *council, up []int)) {
	for _, size := range []int{5, 6} {
		t.Run(fmt.Sprint(size, " members"), func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				c := started(t, size)
				test(c, c.all()[:size-1])
			})
		})
	}
}

// Bug 464.
func TestFiveOrSixGoOnWithOneDownAndOneDiskLost(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fiveAndSix(t, func(c *council, up []int) {
		stop := c.load()
		c.advance(0, 30)
		c.stop(c.size - 1)
		for _, lost := range []int{1, 2} { // One after the other, so the first is a witness again.
			c.advance(0, 3)
			c.stop(lost)
			c.setDisk(lost, "")
			c.start(lost)
			c.advance(0, 3)
		}
		stop()
		c.agree(up...)
		c.honest()
	})
}

// All have prevoted a block, and one that remembers has precommitted it. So may the one that is down, and the one that has forgotten.
func TestAMemberThatRejoinsWithoutOneKeepsTheOthersLock(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fiveAndSix(t, func(c *council, up []int) {
		b := c.stopBefore("locked")
		votes := cstypes.NewHeightVoteSet("test", b.Height, b.validators)
		for _, i := range slices.Backward(c.all()) {
			s := newSigner(&chain{Ledger: &Ledger{cfg: Config{Key: testKey(i)}}, Era: Era{Chain: "test"}, dir: c.file(i, "")})
			s.state.LockedBlockParts, s.state.Votes = b.parts, votes
			votes.AddVote(b.vote(i, prevote), "", false)
			if expectSigned(c.t.(*testing.T), s, b.vote(i, prevote).ToProto(), true); i == 0 {
				expectSigned(c.t.(*testing.T), s, b.vote(i, precommit).ToProto(), true)
			}
		}
		c.setDisk(1, "")
		c.start(up...)
		c.agree(up...)
		if !c.members[0].machine.Load().holds("locked") {
			c.t.Error("another block was decided")
		}
		c.honest()
	})
}

// It cannot say what it signed before, at that height or the next.
func TestAMemberThatHasJustRejoinedIsNoWitnessForAnother(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 5)
		c.stop(4)
		c.awaitTurn(0, c.all()[:4])
		c.stop(1)
		c.setDisk(1, "")
		c.start(1)
		c.await("the first signs again", func() bool { e := c.members[1].node(); return e != nil && !e.signer.record().Forgot })
		c.stop(1, 2)
		c.setDisk(2, "")
		c.start(1, 2)
		c.abstains(2)
		c.start(4)
		c.agree(0, 1, 2, 4)
		c.honest()
	})
}

// Disks are lost in the middle of blocks, and the member that is away changes, so that it comes back with votes that another has forgotten.
func TestRandomFaultsOfFiveOrSix(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fiveAndSix(t, func(c *council, _ []int) {
		stop := c.load()
		for range 4 {
			order := rand.Perm(c.size)
			away, lost, via := order[0], order[1], order[2]
			time.Sleep(rand.N(200 * time.Millisecond))
			c.stop(away, lost)
			c.setDisk(lost, "")
			c.start(lost)
			c.advance(via, 3)
			c.start(away)
			c.await("it is back", c.members[away].ledger.Load().Ready)
		}
		stop()
		c.agree(c.all()...)
	})
}
