package ledger

import (
	"testing"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/testbed/fakeclock"
)

func TestAVoteThatWaitsForASlowDiskIsNotQueuedAgain(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		c := newCouncil(t, 1)
		c.start(0)
		c.advance(0, 1)
		running := c.members[0].node()
		e, now := &engine{chain: running.chain, consensus: running.consensus}, running.consensus.GetRoundState()
		now.Height += 100 // so CometBFT never shows the vote as taken
		now.Votes = cstypes.NewHeightVoteSet(e.Chain, now.Height, now.Validators)
		now.Votes.SetRound(1)
		asked := 0
		sign := func(*types.Vote, *cstypes.RoundState) error {
			if asked++; asked == 1 {
				return errBehind
			}
			return nil
		}
		for now.Round = range int32(2) {
			for range 10 {
				e.supply(now, cmtproto.PrevoteType, sign)
				e.supply(now, cmtproto.PrecommitType, sign)
			}
		}
		if queued := asked - 1; queued != 4 {
			t.Errorf("%d votes were queued for two rounds", queued)
		}
	})
}
