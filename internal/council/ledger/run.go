package ledger

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path/filepath"
	"strings"
	"sync"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/metrics"
)

const (
	stepInterval = 100 * time.Millisecond
	// maxLag is how many blocks a member that has caught up may trail another by, and still answer.
	maxLag = 8
	// patience is how long a member makes no progress before it tells its operator why.
	patience = 5 * time.Second
)

// run runs a node on what the disk holds. It returns when the node fails, when the
// era ends, or when there is a new snapshot to start from.
func (c *chain) run(ctx context.Context) (err error) {
	defer catch(&err)
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if err := host.MakeDir(c.dir); err != nil {
		return err
	}
	removeAll(filepath.Join(c.dir, partialName))
	for quiet := time.Now(); len(snapshots(c.dir)) == 0; {
		if began, err := c.begin(); began || err != nil {
			return err
		}
		if c.fetchSnapshot(ctx, -1) || !host.Sleep(ctx, stepInterval) || c.Era != c.cfg.Era() {
			return nil
		}
		if time.Since(quiet) > patience {
			quiet = time.Now()
			c.cfg.Log.Warn("this member has no data, and too few others offer theirs; if all are up, the operators must restore the council", "silent", c.silent())
		}
	}

	n := &node{chain: c, progress: time.Now()}
	defer func() {
		if n.db.DB != nil {
			n.db.DB.Close()
		}
	}()
	if err := n.open(ctx, fail); err != nil {
		return err
	}
	c.node.Store(n)
	defer c.node.Store(nil)
	return n.run(ctx, fail)
}

// run starts CometBFT once enough members have said what has happened, and watches over it.
func (n *node) run(ctx context.Context, end func(error)) error {
	defer func() { _ = errors.Join(n.comet.ProxyApp().Stop(), n.comet.EventBus().Stop()) }()
	for !n.listen() {
		if err := n.step(ctx); err != nil {
			return err
		}
	}
	n.signer.remind(n.holders())
	// Starting the node itself would only add its listeners.
	if err := n.comet.Switch().Start(); err != nil {
		return err
	}
	n.started.Store(true)
	var wg sync.WaitGroup
	defer func() {
		n.informed.Store(false)
		n.started.Store(false)
		end(nil)
		wg.Wait()
		n.comet.OnStop()
	}()
	go func() {
		n.consensus.Wait()
		_ = n.consensus.Stop() // or catchUp would wait for ever on a consensus that has failed
	}()
	wg.Go(func() { n.linkAll(ctx) })
	wg.Go(func() {
		n.catchUp(ctx)
		end(nil)
	})
	for {
		n.informed.Store(n.listen())
		n.prod()
		if err := n.step(ctx); err != nil {
			return err
		}
	}
}

// step waits a moment, saves the checkpoint that the chain lacks, and tells the
// operator of a long wait. It fails with context.Canceled if the node should just end.
func (n *node) step(ctx context.Context) error {
	before := n.height.Load()
	if !host.Sleep(ctx, stepInterval) || n.Era != n.cfg.Era() {
		return cmp.Or(context.Cause(ctx), context.Canceled)
	}
	own, lacking := n.height.Load(), n.lacking()
	if own > before || n.Ready() {
		n.progress = time.Now()
		n.wentBack.Store(false)
	} else if time.Since(n.progress) > patience {
		n.progress = time.Now()
		n.complain(own, lacking)
	}
	if lacking == nil || lacking == n.saved {
		return nil
	}
	n.saved = lacking
	return host.WriteFile(filepath.Join(n.dir, checkpointFile), encodeCommit(lacking), 0o600)
}

// holders returns the statuses of the members heard lately that have a state of this era.
func (c *chain) holders() map[Key]*status {
	heard := c.heard()
	maps.DeleteFunc(heard, func(_ Key, s *status) bool { return s.Chain != c.Chain })
	return heard
}

// listen takes in the others' checkpoints, and reports whether it hears enough members
// of its era that one of them took part in every decided block.
func (n *node) listen() bool {
	holders := n.holders()
	for _, s := range holders {
		n.show(decodeCommit(s.Lacking))
		tip, own := decodeCommit(s.Tip), n.height.Load()
		// Under load, some other member is always a moment ahead.
		if closeBehind := tip != nil && own < tip.Height && tip.Height <= own+maxLag; !closeBehind || !n.Ready() {
			n.show(tip)
		}
	}
	members := len(n.cfg.Peers())
	return len(holders) >= min(witnesses(members), members-1)
}

// prod gets CometBFT past the two places where it could wait for ever.
func (n *node) prod() {
	now := n.consensus.GetRoundState()
	last := n.round.Swap(now)
	// It waits for an entry of its own, but another member's may never have reached it.
	eager := n.lacking() != nil
	for _, s := range n.holders() {
		eager = eager || s.Eager && s.Height == now.Height-1
	}
	if eager && now.Step <= cstypes.RoundStepNewRound {
		n.pool.wake()
	}

	// It leaves the prevote step only when a vote arrives, and counts on its own to do
	// so. One that it had forgotten came too early. A precommit for nothing is always safe.
	stuck := func(rs *cstypes.RoundState) bool {
		return rs.Height == now.Height && rs.Round == now.Round && rs.Step == cstypes.RoundStepPrevote && rs.Votes.Prevotes(rs.Round).HasTwoThirdsAny()
	}
	address := n.signer.GetAddress()
	if index, _ := now.Validators.GetByAddress(address); index >= 0 && stuck(last) && stuck(now) {
		vote := &types.Vote{Type: cmtproto.PrecommitType, Height: now.Height, Round: now.Round, ValidatorAddress: address, ValidatorIndex: index}
		if _, err := types.SignAndCheckVote(vote, n.signer, n.Chain, false); err == nil {
			_, _ = n.consensus.AddVote(vote, "") // which only queues it
		}
	}
}

func (n *node) complain(own int64, lacking *types.Commit) {
	gone := lacking != nil
	for _, s := range n.holders() {
		gone = gone && (lacking.Height <= own || s.Height <= own)
	}
	if n.wentBack.Store(gone); gone {
		n.cfg.Log.Error("the council once decided a block that no member heard has; if all are up, it has gone back, and its operators must restore it",
			"block", lacking.Height, "height", own, "silent", n.silent())
		return
	}
	n.cfg.Log.Warn("not caught up; see that the silent members are up, and that the network file is the newest", "silent", n.silent())
}

// silent returns the addresses of the other members that have not answered lately.
func (l *Ledger) silent() metrics.Public {
	var silent []string
	heard := l.heard()
	for _, p := range l.cfg.Peers() {
		if p.Key != l.self && heard[p.Key] == nil {
			silent = append(silent, p.Addr)
		}
	}
	return metrics.Public(strings.Join(silent, " "))
}

func (n *node) tip() []byte {
	return encodeCommit(n.blocks.LoadSeenCommit(max(n.blocks.Height(), n.height.Load())))
}

// describe fills in a status for another member.
func (n *node) describe(s *status, asker Key) {
	s.Chain, s.Ready, s.Base, s.Height = n.Chain, n.Ready(), n.blocks.Base(), n.height.Load()
	s.Tip, s.Lacking, s.Snapshots = n.tip(), encodeCommit(n.lacking()), snapshots(n.dir)
	rs := n.round.Load()
	s.Eager = rs.Height == s.Height+1 && (rs.Round > 0 || rs.Step >= cstypes.RoundStepPropose)
	index, _ := rs.Validators.GetByAddress(asker.comet().Address())
	for round := int32(0); index >= 0 && round <= rs.Votes.Round(); round++ {
		for _, vote := range []*types.Vote{rs.Votes.Prevotes(round).GetByIndex(index), rs.Votes.Precommits(round).GetByIndex(index)} {
			if vote == nil {
				continue
			}
			s.YourVotes[0], _ = vote.ToProto().Marshal()
			if vote.Type == cmtproto.PrecommitType && !vote.BlockID.IsZero() {
				s.YourVotes[1] = s.YourVotes[0]
			}
		}
	}
}
