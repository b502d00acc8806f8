package ledger

import (
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// Members propose in turn. The turn of one that is down, or short of processors, would cost a whole timeout, so the others
// vote for no block at once. Each judges that by the votes that it is sent. A wrong guess costs a round, and nothing else.

// A member is slow for slowFor, once its vote has come slowAfter and a round trip later than the first few.
const slowAfter, slowFor = 150 * time.Millisecond, 2 * time.Second

// A turnout has the votes that members have sent of their own. Their links vouch for those, and their signatures are not checked.
type turnout struct {
	mu     sync.Mutex
	voters map[p2p.ID]voter // bounded by the rosters
}

type voter struct {
	last   *cmtproto.Vote
	height int64     // the highest at which it has voted
	owes   time.Time // since when enough others have voted at a later one, if they have
	late   time.Duration
	lateAt time.Time // when it was last over slowAfter late, and by how much
}

// note takes a member's vote. Once so many have voted at a height, the rest are due to.
func (t *turnout) note(from p2p.ID, vote *cmtproto.Vote, enough int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.voters == nil {
		t.voters = map[p2p.ID]voter{}
	}
	v, now := t.voters[from], time.Now()
	if v.last = vote; vote.Height > v.height {
		if !v.owes.IsZero() && now.Sub(v.owes) > slowAfter {
			v.late, v.lateAt = now.Sub(v.owes), now
		}
		v.height, v.owes = vote.Height, time.Time{}
	}
	t.voters[from] = v
	if t.countLocked(func(v voter) bool { return v.height >= vote.Height }) < enough {
		return
	}
	for id, v := range t.voters {
		if v.height < vote.Height && v.owes.IsZero() {
			v.owes = now
			t.voters[id] = v
		}
	}
}

func (t *turnout) countLocked(is func(voter) bool) (n int) {
	for _, v := range t.voters {
		if is(v) {
			n++
		}
	}
	return n
}

func (t *turnout) of(member Key) voter {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.voters[p2p.PubKeyToID(member.comet())]
}

func (v voter) isSlow(trip time.Duration) bool {
	isLate := !v.owes.IsZero() && time.Since(v.owes) > slowAfter+trip
	return isLate || time.Since(v.lateAt) < slowFor && v.late > slowAfter+trip
}

// expectTurn sets the timeouts for the next round, which follows one at some height. It and the rest of this file may be called only while CometBFT calls.
func (e *engine) expectTurn(next *types.ValidatorSet, after int64, round int32) {
	proposer := Key(next.GetProposer().PubKey.Bytes())
	s, v := e.heardInEra()[proposer], e.turnout.of(proposer)
	// Under load a member is often a moment behind, and then says that it is not ready.
	down := v.height < after && (s == nil || !s.Ready)
	switch {
	case proposer == e.self, int(round) >= witnesses(next.Size()): // so that wrong guesses cannot go on for ever
		e.skipsTurn = false
	case e.cfg.Bundler.Waiting():
		e.skipsTurn = down || v.isSlow(e.lag()/lagTrips)
	default: // Nobody waits, and it may have entries that only it can propose.
		e.skipsTurn = down && round == 0
	}
	e.pace()
}

func (e *engine) expectNextRound() {
	now := e.signer.state
	e.expectTurn(now.Validators.CopyIncrementProposerPriority(1), now.Height, now.Round+1)
}

// turnIsLost reports whether so many have voted for no block that this round can decide none. No work is then spent on one.
func (e *engine) turnIsLost() bool {
	now, against := e.signer.state, 0
	for _, member := range now.Validators.Validators {
		last := e.turnout.of(Key(member.PubKey.Bytes())).last
		if last != nil && last.Height == now.Height && last.Round == now.Round && len(last.BlockID.Hash) == 0 {
			against++
		}
	}
	return against >= witnesses(now.Validators.Size())
}
