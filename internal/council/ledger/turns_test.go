package ledger

import (
	"slices"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/tier"
)

// longestGap keeps some members' bundlers from ever emptying, and returns the longest that one of so many blocks then takes.
func (c *council) longestGap(blocks int64, up ...int) (longest time.Duration) {
	height := c.members[up[0]].node().height.Load
	at, since, last := height(), time.Now(), height()+blocks
	c.await("the blocks are decided", func() bool {
		c.hand("junk", slices.DeleteFunc(slices.Clone(up), func(i int) bool { return c.members[i].tray.Waiting() > 0 })...)
		for _, i := range up {
			c.members[i].node().pool.wake()
		}
		if height() > at {
			at, since, longest = height(), time.Now(), max(longest, time.Since(since))
		}
		return at >= last
	})
	return longest
}

// inTurn returns the members in the order in which they propose, from the next block on.
func (c *council) inTurn() (order []int) {
	members := c.members[0].node().consensus.GetState().Validators.Copy()
	for range c.size {
		order = append(order, slices.Index(publicKeys(), proposerOf(members)))
		members.IncrementProposerPriority(1)
	}
	return order
}

func distantSeven(t *testing.T) *council {
	c := newCouncil(t, 7)
	c.delay = 20 * time.Millisecond
	c.start(c.all()...)
	c.agree(c.all()...)
	time.Sleep(time.Second)
	return c
}

// The second has its turn in a later round.
func TestTwoProposersThatAreDownCostNoTimeoutWhileMovesWait(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := distantSeven(t)
		order := c.inTurn()
		c.members[order[4]].cut.Store(true)
		c.members[order[5]].cut.Store(true)
		time.Sleep(2 * statusLife)
		if gap := c.longestGap(14, slices.Delete(order, 4, 6)...); gap >= proposeTimeout {
			t.Errorf("a block took %v", gap)
		}
	})
}

func TestStarvedMembersProposeNoMovesUnlessTheyAreTooMany(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, starved := range []int{0, 2, 3, 7} {
		fakeclock.Run(t, func(t *testing.T) {
			c := distantSeven(t)
			for _, m := range c.members[:starved] {
				m.meter.NoteStall(host.Steady().Add(-time.Second), host.Steady())
			}
			time.Sleep(3 * pollInterval)
			for _, m := range c.members {
				m.tray.turns.Store(0)
			}
			if gap := c.longestGap(14, c.all()...); gap >= proposeTimeout {
				t.Errorf("with %d starved, a block took %v", starved, gap)
			}
			for i, m := range c.members[:c.size] {
				if turns, spared := m.tray.turns.Load(), starved == 2 && i < starved; spared != (turns == 0) {
					t.Errorf("with %d starved, member %d had %d turns", starved, i, turns)
				}
			}
		})
	}
}

// Nobody takes the word of others that an entry is valid, unless they could decide it by themselves.
func TestHostileVotersCannotPassOffAForgedBundle(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, hostile := range []int{2, 4} {
		fakeclock.Run(t, func(t *testing.T) {
			c := newCouncil(t, 7)
			c.delay = 20 * time.Millisecond
			for _, m := range c.members[:hostile] {
				m.lax = true
			}
			c.start(c.all()...)
			c.agree(c.all()...)
			c.hand("bad bundle", c.all()[:hostile]...)
			c.longestGap(14, c.all()[hostile:]...)
			if c.members[6].machine.Load().holds("bad bundle") || c.members[0].tray.turns.Load() == 0 {
				t.Errorf("with %d hostile members it was decided, or never proposed", hostile)
			}
		})
	}
}

// A hostile proposer's block may pass only at the members that know its entries at first hand. With two hostile votes those
// can lock on it. If the others went on refusing it, the two could stop the council for good by falling silent.
func TestABlockThatAQuorumHasPrevotedIsNotRefusedInALaterRound(t *testing.T) {
	var keys []*types.Validator
	for i := range 7 {
		keys = append(keys, types.NewValidator(publicKey(i).comet(), votingPower))
	}
	members, hash := types.NewValidatorSet(keys), slices.Repeat([]byte{1}, 32)
	now := &cstypes.RoundState{Height: 1, Round: 1, Validators: members, Votes: cstypes.NewHeightVoteSet("test", 1, members)}
	now.Votes.SetRound(2)
	e := &engine{chain: &chain{Ledger: &Ledger{cfg: Config{Bundler: noBundler{}}}}, signer: &signer{state: now}, pool: newPool(new(list))}
	passes := func(hash []byte) bool {
		return e.verifyBlock(&abci.RequestProcessProposal{Height: 1, Hash: hash, Txs: [][]byte{[]byte("bad")}}) == nil
	}
	for i := range 5 {
		if passes(hash) {
			t.Fatalf("it passes with %d prevotes", i)
		}
		vote := &types.Vote{Type: cmtproto.PrevoteType, Height: 1, ValidatorAddress: publicKey(i).comet().Address()}
		vote.BlockID = types.BlockID{Hash: hash, PartSetHeader: types.PartSetHeader{Total: 1, Hash: hash}}
		vote.ValidatorIndex, _ = members.GetByAddress(vote.ValidatorAddress)
		vote.Signature, _ = ed25519.PrivKey(testKey(i)).Sign(types.VoteSignBytes("test", vote.ToProto()))
		if _, err := now.Votes.AddVote(vote, "", false); err != nil {
			t.Fatal(err)
		}
	}
	if !passes(hash) || passes(slices.Repeat([]byte{2}, 32)) {
		t.Error("it is refused, or another passes in its place")
	}
}
