package ledger

import (
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// Members propose in turn. The turn of one that is down or far behind would cost a whole timeout, so the others vote for
// no block at once. One that is slow, but needed for a quorum, makes its turn short. A wrong guess costs time, and nothing else.

// A vote is overdue once enough others to include an honest one voted so long ago, and a round trip more.
const overdueAfter = 100 * time.Millisecond

// A turnout has the votes that members have sent of their own. Their links vouch for those, and their signatures are not checked.
type turnout struct {
	mu     sync.Mutex
	voters map[p2p.ID]voter // bounded by the rosters
}

type voter struct {
	last   *cmtproto.Vote
	height int64         // the highest at which it has voted
	late   time.Duration // how late it was there
	owes   time.Time     // since when enough others have voted at a later one, if they have
}

func (v voter) owing() time.Duration {
	if v.owes.IsZero() {
		return 0
	}
	return time.Since(v.owes)
}

// note takes a member's vote. Once so many have voted at a height, the rest are due to.
func (t *turnout) note(from p2p.ID, vote *cmtproto.Vote, enough int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.voters == nil {
		t.voters = map[p2p.ID]voter{}
	}
	v := t.voters[from]
	if vote.Height > v.height {
		v = voter{height: vote.Height, late: v.owing()}
	}
	v.last = vote
	t.voters[from] = v
	for _, other := range t.voters {
		if other.height >= vote.Height {
			enough--
		}
	}
	for id, other := range t.voters {
		if enough <= 0 && other.height < vote.Height && other.owes.IsZero() {
			other.owes = time.Now()
			t.voters[id] = other
		}
	}
}

func (t *turnout) of(member Key) voter {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.voters[p2p.PubKeyToID(member.comet())]
}

func (e *engine) noteVote(from p2p.ID, vote *cmtproto.Vote) {
	e.turnout.note(from, vote, witnesses(len(e.cfg.Peers())))
}

func (e *engine) isOverdue(late time.Duration) bool { return late > overdueAfter+e.lag()/lagTrips }

// The rest of this file may be called only while CometBFT calls.

// voting is called as this member is asked for a vote.
func (e *engine) voting() {
	now := e.signer.state
	e.noteVote(p2p.PubKeyToID(e.self.comet()), &cmtproto.Vote{Height: now.Height, Round: -1})
	e.expectTurn(now.Validators.CopyIncrementProposerPriority(1), now.Height, now.Round+1)
}

// expectTurn sets the timeouts for the round that comes next.
func (e *engine) expectTurn(members *types.ValidatorSet, height int64, round int32) {
	proposer := Key(members.GetProposer().PubKey.Bytes())
	s := e.heardInEra()[proposer]
	down := s == nil || !s.Ready
	switch {
	case proposer == e.self, int(round) >= witnesses(members.Size()): // so that wrong guesses cannot go on for ever
		e.skipsTurn = false
	case e.turnIsLost(height, round):
		e.skipsTurn = true
	case e.hasVoted(proposer): // Under load it is often a moment behind, and then says that it is not ready.
		e.skipsTurn = false
	case e.cfg.Bundler.Waiting():
		e.skipsTurn = down || e.isOverdue(e.turnout.of(proposer).owing())
	default: // Nobody waits, and it may have entries that only it can propose.
		e.skipsTurn = down && round == 0
	}
	e.pace()
}

// hasVoted reports whether a member has been seen to vote at CometBFT's height.
func (e *engine) hasVoted(member Key) bool {
	now := e.signer.state
	if now.Votes == nil { // Blocks are being replayed.
		return false
	}
	index, _ := now.Validators.GetByAddress(member.comet().Address())
	return e.turnout.of(member).height >= now.Height || index >= 0 && now.Votes.Prevotes(now.Round).GetByIndex(index) != nil
}

// turnIsLost reports whether so many have voted for no block that a round can decide none.
func (e *engine) turnIsLost(height int64, round int32) bool {
	members, against := e.cfg.Peers(), 0
	for _, m := range members {
		if last := e.turnout.of(m.Key).last; last != nil && last.Height == height && last.Round == round && len(last.BlockID.Hash) == 0 {
			against++
		}
	}
	return against >= witnesses(len(members))
}

// trails reports whether this member's last vote was overdue. It then leaves the Bundler's entries, which are dear to propose, to the next.
func (e *engine) trails() bool {
	own := e.turnout.of(e.self)
	return e.isOverdue(max(own.late, own.owing()))
}
