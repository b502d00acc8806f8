package ledger

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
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

// run runs an engine on what the disk holds. It returns when the engine fails, when the
// era ends, or when there is a new snapshot to start from.
func (c *chain) run(ctx context.Context) (err error) {
	defer recoverError(&err)
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if err := errors.Join(c.makeDir(), c.readWanted()); err != nil {
		return err
	}
	removeAll(filepath.Join(c.dir, partialName))
	removeAll(filepath.Join(c.dir, "."+signedFile+".*")) // left by a crash
	for quiet := time.Now(); len(snapshots(c.dir)) == 0; {
		if began, err := c.begin(); began || err != nil {
			return err
		}
		if !host.Copied(c.stamp()) {
			if err := host.SpoilStamp(c.stamp()); err != nil {
				return err
			}
		}
		if c.fetchSnapshot(ctx, -1) || !host.Sleep(ctx, stepInterval) || c.Era != c.cfg.Era() {
			return nil
		}
		if !slices.ContainsFunc(c.cfg.Peers(), c.self.is) {
			quiet = time.Now() // it is waiting to be seated, which calls for no restore
		}
		if time.Since(quiet) > patience {
			quiet = time.Now()
			c.bare.Store(true)
			c.cfg.Log.Warn("this member has no data, and too few others offer theirs; if all are up, the operators must restore the council", "silent", c.silent())
		}
	}

	c.bare.Store(false)
	e := &engine{chain: c}
	e.progress.Store(new(time.Now()))
	defer func() {
		e.snapshotting.Wait()
		if e.db.DB != nil {
			e.db.DB.Close()
		}
	}()
	if err := e.open(ctx, fail); err != nil {
		return err
	}
	e.opened, e.seals = e.height.Load(), readSeals(c.dir)
	e.enter(Unsure)
	c.engine.Store(e)
	defer c.engine.Store(nil)
	return e.run(ctx, fail)
}

// run starts CometBFT once enough members have said what has happened, and watches over it.
func (e *engine) run(ctx context.Context, end func(error)) error {
	defer func() { _ = errors.Join(e.comet.ProxyApp().Stop(), e.comet.EventBus().Stop()) }()
	for !e.hearsEnough() || !e.isSure() {
		if err := e.step(ctx); err != nil {
			return err
		}
	}
	if e.findDispute(ctx) {
		return context.Canceled
	}
	if err := errors.Join(e.signer.learnOwnVotes(e.heardInEra()), e.recall()); err != nil {
		return err
	}
	if err := e.startConsensus(); err != nil {
		return err
	}
	e.enter(CatchingUp)
	var wg sync.WaitGroup
	defer func() {
		e.enter(Opening)
		end(nil)
		wg.Wait()
		e.comet.OnStop()
	}()
	go func() {
		e.consensus.Wait()
		_ = e.consensus.Stop() // or catchUp would wait for ever on a consensus that has failed
	}()
	wg.Go(func() { e.linkAll(ctx) })
	// The loop below waits for the disk. If that hangs, this member must still learn that it is behind, or cut off.
	wg.Go(func() {
		for host.Sleep(ctx, pollInterval) {
			if !e.hearsEnough() {
				e.entered.CompareAndSwap(int32(Serving), int32(CatchingUp))
			}
		}
	})
	wg.Go(func() {
		e.catchUp(ctx)
		end(nil)
	})
	for stamped := (time.Time{}); ; {
		awaitsSeals := e.keepSeals() && e.phase() != Serving
		if e.hearsEnough() && !awaitsSeals && !e.signer.record().Forgot && e.height.Load() >= e.signedUpTo {
			e.enter(Serving)
		} else {
			e.enter(CatchingUp)
		}
		if time.Since(stamped) > host.StampEvery && e.Ready() {
			stamped = time.Now()
			_ = host.Stamp(e.stamp()) // or else the last one stands
		}
		e.proposeSwitch()
		if err := errors.Join(e.recall(), e.unstick()); err != nil {
			return err
		}
		if err := e.step(ctx); err != nil {
			return err
		}
	}
}

// step waits for stepInterval, saves any checkpoint that the chain lacks, and tells the
// operator of a long wait. It fails with context.Canceled if the engine should just end.
func (e *engine) step(ctx context.Context) error {
	before := e.height.Load()
	if !host.Sleep(ctx, stepInterval) || e.Era != e.cfg.Era() {
		return cmp.Or(context.Cause(ctx), context.Canceled)
	}
	own, lacking := e.height.Load(), e.lacking()
	if own > before || e.Ready() {
		e.progress.Store(new(time.Now()))
	} else if e.stalled() && time.Since(e.warned) > patience {
		e.warned = time.Now()
		e.warnNotReady()
	}
	if lacking == nil || lacking == e.saved {
		return nil
	}
	e.saved = lacking
	return host.WriteFile(filepath.Join(e.dir, checkpointFile), lacking.bytes(), 0o600)
}

// heardInEra returns the statuses of the members heard lately that have a state of this era.
func (c *chain) heardInEra() map[Key]*status {
	heard := c.heard()
	maps.DeleteFunc(heard, func(_ Key, s *status) bool { return s.Chain != c.Chain })
	return heard
}

// hearsEnough takes in the others' checkpoints. It reports whether enough members of this era
// have answered that, for every decided block, one of them voted on it.
func (e *engine) hearsEnough() bool {
	holders := e.heardInEra()
	for _, s := range holders {
		e.noteCheckpoint(decodeCheckpoint(s.Lacking))
		tip, own := decodeCheckpoint(s.Tip), e.height.Load()
		// Under load, some other member is always a moment ahead.
		if closeBehind := tip != nil && own < tip.Height && tip.Height <= own+maxLag; !closeBehind || !e.Ready() {
			e.noteCheckpoint(tip)
		}
	}
	members := len(e.cfg.Peers())
	return len(holders) >= min(witnesses(members), members-1)
}

// warnNotReady tells the operator why this member is not ready.
func (e *engine) warnNotReady() {
	if lost := e.lostBlock(); lost > 0 {
		e.cfg.Log.Error("the council once decided a block that no member heard has; if all are up, it has gone back, and its operators must restore it",
			"block", lost, "height", e.height.Load(), "silent", e.silent())
		return
	}
	if why := e.unsure(); why != nil {
		e.cfg.Log.Warn("this member cannot tell yet whether its disk is old", "why", metrics.Public(why.Error()), "silent", e.silent())
		return
	}
	if e.signer.record().Forgot {
		e.cfg.Log.Warn("this member has lost the record of its votes, and signs nothing until more members are up", "silent", e.silent())
		return
	}
	e.cfg.Log.Warn("not caught up; see that the silent members are up, and that the network file is the newest", "silent", e.silent())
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

// describe fills in this member's status for another, with the asker's own latest votes.
func (e *engine) describe(s *status, asker Key) {
	if e.outgrown() {
		s.Chain, s.Unsure, s.Lacking = e.Chain, true, e.lacking().bytes()
		return
	}
	s.Unsure = !e.sure.Load() // first, so that the checkpoints below include those that made it sure
	s.Chain, s.Ready, s.Base, s.Height = e.Chain, e.Ready(), e.blocks.Base(), e.height.Load()
	s.Starved = e.isStarved()
	s.Tip, s.Lacking, s.Snapshots = e.tip(), e.lacking().bytes(), e.snapshots()
	for _, snap := range s.Snapshots {
		s.Seals = append(s.Seals, e.seal(snap))
	}
	s.Signed = e.signer.record().standing(s.Height)
	rs := e.round.Load()
	s.Eager = rs.Height == s.Height+1 && (rs.Round > 0 || rs.Step >= cstypes.RoundStepPropose)
	if vote := e.lastVote(asker); vote.Height > 0 { // The asker checks it.
		s.YourVotes[0], _ = vote.Marshal()
	}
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
