package ledger

import (
	"errors"
	"io/fs"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// queued is what unstick last gave CometBFT. That syncs each message to its log before it looks at it,
// so on a slow disk repeats would come faster than they are taken, and hold up all else.
type queued struct {
	votes    [precommitting + 1]step // this member's, by kind
	reminded [2]step                 // the lock whose prevotes it was given, and when
	parts    *types.PartSet          // that a lock's block was to fill
}

// unstick gets CometBFT past the places where it could wait for ever. It fails only if the disk does.
func (e *engine) unstick() error {
	now, own := e.consensus.GetRoundState(), e.signer.record()
	last := e.round.Swap(now)
	// CometBFT starts no block until it has an entry, but another member's entry may never have reached it.
	// A member that has forgotten wants blocks too, once they would help it.
	eager := e.lacking() != nil || own.Height == now.Height && own.Kind > 0 || own.Forgot && e.recovery.horizon > 0
	for _, s := range e.heardInEra() {
		eager = eager || s.Eager && s.Height == now.Height-1
	}
	if eager && now.Step <= cstypes.RoundStepNewRound {
		e.pool.wake()
	}
	if own.Lock != nil && own.Lock.Height == now.Height {
		e.remind(own.Lock, now)
	}
	if last.Height != now.Height || last.Round != now.Round || last.Step != now.Step {
		e.stepSince, e.prevotesWereIn = time.Now(), false
		return nil
	}

	// CometBFT asks for each vote once. The signer may have refused then, or be bound to another.
	switch now.Step {
	case cstypes.RoundStepPrevote:
		// It leaves this step only when a prevote arrives. If it had lost its own, another member has sent that
		// back too early. Or members that have forgotten are passing this round. A nil precommit is always safe.
		passing := countVotes(now.Votes.Precommits(now.Round)) >= e.enoughToPass(now.Validators.Size()) && time.Since(e.stepSince) > statusLife+e.lag()
		if e.prevotesWereIn || passing {
			return errors.Join(e.supply(now, cmtproto.PrevoteType, e.signer.vote), e.supply(now, cmtproto.PrecommitType, e.signer.vote))
		}
		e.prevotesWereIn = now.Votes.Prevotes(now.Round).HasTwoThirdsAny()
		fallthrough
	case cstypes.RoundStepPrevoteWait:
		return e.supply(now, cmtproto.PrevoteType, e.signer.vote)
	case cstypes.RoundStepPrecommit:
		return e.supply(now, cmtproto.PrecommitType, e.signer.vote)
	}
	return nil
}

// enoughToPass returns how many precommits show that a round is being passed. One will do if it hears a quorum, and too few of those can prevote.
func (e *engine) enoughToPass(members int) int {
	heard, forgotten := e.heardInEra(), 0
	for _, s := range heard {
		if s.Signed.Forgot {
			forgotten++
		}
	}
	if up := len(heard) + 1; up > 2*members/3 && up-forgotten <= 2*members/3 {
		return 1
	}
	return witnesses(members)
}

func countVotes(set *types.VoteSet) (n int) {
	for i := range set.Size() {
		if set.GetByIndex(int32(i)) != nil {
			n++
		}
	}
	return n
}

// supply adds this member's vote in the present round, if it is missing: the one to which it is bound, or else one for nothing.
func (e *engine) supply(now *cstypes.RoundState, kind cmtproto.SignedMsgType, sign func(*types.Vote, *cstypes.RoundState) error) error {
	address, set := e.self.comet().Address(), now.Votes.Precommits(now.Round)
	if kind == cmtproto.PrevoteType {
		set = now.Votes.Prevotes(now.Round)
	}
	index, _ := now.Validators.GetByAddress(address)
	if index < 0 || set.GetByIndex(index) != nil {
		return nil
	}
	vote := &types.Vote{Type: kind, Height: now.Height, Round: now.Round, ValidatorAddress: address, ValidatorIndex: index}
	at := stepOf(vote)
	if e.queued.votes[at.Kind] == at {
		return nil
	}
	err := sign(vote, now)
	if err == nil {
		e.queued.votes[at.Kind] = at
		_, _ = e.consensus.AddVote(vote, "") // which only queues it
	} else if _, disk := errors.AsType[*fs.PathError](err); disk {
		return err
	}
	return nil
}

// remind gives CometBFT what it lacks of a lock, having lost its log.
func (e *engine) remind(l *lock, now *cstypes.RoundState) {
	at := [2]step{l.step, {Height: now.Height, Round: now.Round}}
	if now.Round >= l.Round && !now.Votes.Prevotes(l.Round).HasTwoThirdsMajority() && len(l.Prevotes) > 0 && e.queued.reminded != at {
		e.queued.reminded = at
		for _, data := range l.Prevotes {
			if vote := decodeVote(data); vote != nil && now.Votes.Prevotes(l.Round).GetByIndex(vote.ValidatorIndex) == nil {
				_, _ = e.consensus.AddVote(vote, "")
			}
		}
	}
	if now.ProposalBlock == nil && now.ProposalBlockParts.HasHeader(l.Block.PartSetHeader) && len(l.Data) > 0 && e.queued.parts != now.ProposalBlockParts {
		e.queued.parts = now.ProposalBlockParts
		for _, part := range partsOf(types.NewPartSetFromData(l.Data, types.BlockPartSizeBytes)) {
			_ = e.consensus.AddProposalBlockPart(now.Height, now.Round, part, "")
		}
	}
}
