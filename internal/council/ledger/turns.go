package ledger

import (
	"slices"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/host"
)

// Members propose in turn. The turn of one that is down or short of processors would cost a whole timeout, so all vote
// for no block at once. They go by its own word or its silence. A late vote is no reason, since a hostile proposer can bring that about.

// A member says that it is starved if it was for one of the last few periods. A wave's moves follow its questions after a lull.
const starvedOver, starvedPeriods = 2 * time.Second, 4

// lastVote returns the last that a member has sent of its own, or an empty one. Its link vouches for that, and the signature is not checked.
func (e *engine) lastVote(member Key) *cmtproto.Vote {
	if vote, ok := e.lastVotes.Load(p2p.PubKeyToID(member.comet())); ok {
		return vote.(*cmtproto.Vote)
	}
	return new(cmtproto.Vote)
}

func (l *Ledger) isStarved() bool {
	for i, end := 0, host.Steady(); i < starvedPeriods; i, end = i+1, end.Add(-starvedOver) {
		if l.meter.Between(end.Add(-starvedOver), end).Starved() {
			return true
		}
	}
	return false
}

// isSpared reports whether a member says that it is short of processors, and no more do than may be faulty. It then leaves the
// Bundler's entries to the others, since they are dear to propose. If more were spared, hostile members would get most turns.
func (e *engine) isSpared(member Key) bool {
	var starved []Key
	if e.isStarved() {
		starved = append(starved, e.self)
	}
	for key, s := range e.heardInEra() {
		if s.Starved {
			starved = append(starved, key)
		}
	}
	return slices.Contains(starved, member) && len(starved) < witnesses(len(e.cfg.Peers()))
}

// The rest of this file may be called only while CometBFT calls.

// voting is called as this member is asked for a vote.
func (e *engine) voting() {
	now := e.signer.state
	e.expectTurn(now.Validators.CopyIncrementProposerPriority(1), now.Height, now.Round+1)
}

// expectTurn sets the timeouts for the round that comes next. Only the first few are ever skipped, so that wrong guesses cannot go on for ever.
func (e *engine) expectTurn(members *types.ValidatorSet, height int64, round int32) {
	e.skipsTurn = int(round) < witnesses(members.Size()) && (e.turnIsLost(height, round) || e.skips(proposerOf(members), round))
	e.pace()
}

func proposerOf(members *types.ValidatorSet) Key { return Key(members.GetProposer().PubKey.Bytes()) }

func (e *engine) skips(proposer Key, round int32) bool {
	s, waiting := e.heardInEra()[proposer], e.cfg.Bundler.Waiting() > 0
	switch {
	case waiting && e.isSpared(proposer):
		return true
	case proposer == e.self, e.hasVoted(proposer): // Under load it is often a moment behind, and then says that it is not ready.
		return false
	case round > 0:
		return waiting && s == nil
	}
	return s == nil || !s.Ready
}

// hasVoted reports whether a member has been seen to vote at CometBFT's height.
func (e *engine) hasVoted(member Key) bool {
	now := e.signer.state
	if now.Votes == nil { // Blocks are being replayed.
		return false
	}
	index, _ := now.Validators.GetByAddress(member.comet().Address())
	return e.lastVote(member).Height >= now.Height || index >= 0 && now.Votes.Prevotes(now.Round).GetByIndex(index) != nil
}

// turnIsLost reports whether so many have voted for no block that a round can decide none.
func (e *engine) turnIsLost(height int64, round int32) bool {
	members, against := e.cfg.Peers(), 0
	for _, m := range members {
		if last := e.lastVote(m.Key); last.Height == height && last.Round == round && len(last.BlockID.Hash) == 0 {
			against++
		}
	}
	return against >= witnesses(len(members))
}

// isFutile reports whether the others will not vote for the block that has been proposed. To join them ends the round sooner.
func (e *engine) isFutile() bool {
	now := e.signer.state
	return e.turnIsLost(now.Height, now.Round) || e.skipsTurn && e.isSpared(proposerOf(now.Validators))
}
