package ledger

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"
	"github.com/syndtr/goleveldb/leveldb"

	"example.com/hopscotch/internal/host"
)

const (
	proposeTimeout = 500 * time.Millisecond
	proposeGrowth  = 250 * time.Millisecond // with each round
)

// An engine is CometBFT's consensus, assembled around a Machine. Only blocks
// and votes reach the disk as they come: the Machine and CometBFT's own state are
// rebuilt from the last snapshot and the blocks since.
type engine struct {
	cfg      *Config
	absent   func(Key) bool
	pool     *pool
	signer   *signer
	blocks   *store.BlockStore
	shelf    *shelf
	shelving sync.Mutex // held while a snapshot is published

	timing    *cmtconfig.ConsensusConfig // changed only by the consensus goroutine
	consensus *consensus.State
	reactor   *consensus.Reactor
	events    *types.EventBus
	peers     *p2p.PeerSet
	fail      context.CancelCauseFunc // ends the session
	wg        sync.WaitGroup

	tip atomic.Pointer[tip]
	// Since the last snapshot.
	blocksSince, bytesSince int64
}

// A tip is the state after a block.
type tip struct {
	sm.State
	next   chan struct{} // closed when there is a later tip
	commit func() []byte
}

// openEngine starts an engine on what the disk holds, or returns nil if that is
// nothing of use.
func openEngine(ctx context.Context, fail context.CancelCauseFunc, cfg *Config, absent func(Key) bool) (_ *engine, err error) {
	e := &engine{cfg: cfg, absent: absent, timing: timing(cfg.Dir), fail: fail}
	defer func() {
		// CometBFT's stores report damage by panicking.
		if r := recover(); r != nil {
			err = fmt.Errorf("%v; if this persists, remove %s and the member will catch up from the others", r, cfg.Dir)
		}
		if err != nil {
			e.close()
		}
	}()
	if e.shelf, err = openShelf(cfg.Dir); err != nil {
		return nil, err
	}
	state, err := e.shelf.load(cfg)
	if state == nil {
		return nil, err
	}
	db, err := openBlocks(cfg.Dir)
	if err != nil {
		return nil, err
	}
	e.blocks = store.NewBlockStore(closableDB{db})
	if e.signer, err = openSigner(filepath.Join(cfg.Dir, "signed"), cfg.Key, cfg.Chain); err != nil {
		return nil, err
	}
	e.signer.fail = fail
	e.pool = newPool(cfg.Machine)
	e.setTip(*state)
	// A vote signed twice does no harm that a record of it would undo, so no
	// evidence goes into blocks.
	executor := sm.NewBlockExecutor(stateStore{engine: e}, cometLog{cfg.Log, fail}, application{engine: e}, e.pool, noEvidence{}, e.blocks)
	if err := e.replay(ctx, executor); err != nil {
		return nil, err
	}
	return e, e.start(executor)
}

func openBlocks(dir string) (dbm.DB, error) { return dbm.NewGoLevelDB("blocks", dir) }

// A closableDB is empty once it is closed. The reactor does not wait for its
// gossip to end, and the block store would panic at an error.
type closableDB struct{ dbm.DB }

func (db closableDB) Get(key []byte) ([]byte, error) {
	value, err := db.DB.Get(key)
	if errors.Is(err, leveldb.ErrClosed) {
		return nil, nil
	}
	return value, err
}

func timing(dir string) *cmtconfig.ConsensusConfig {
	c := cmtconfig.DefaultConsensusConfig()
	c.SetWalFile(filepath.Join(dir, walDir, "wal"))
	c.TimeoutPropose, c.TimeoutProposeDelta = proposeTimeout, proposeGrowth
	c.TimeoutPrevote, c.TimeoutPrevoteDelta = 100*time.Millisecond, 100*time.Millisecond
	c.TimeoutPrecommit, c.TimeoutPrecommitDelta = 10*time.Millisecond, 100*time.Millisecond
	c.TimeoutCommit = 0
	c.CreateEmptyBlocks = false
	c.PeerGossipSleepDuration = 5 * time.Millisecond
	c.PeerQueryMaj23SleepDuration = 250 * time.Millisecond
	c.BlockTimeTolerance = 0 // the time in blocks is not used
	return c
}

func (e *engine) replay(ctx context.Context, executor *sm.BlockExecutor) error {
	for h := e.height() + 1; h <= e.blocks.Height() && ctx.Err() == nil; h++ {
		block, meta := e.blocks.LoadBlock(h), e.blocks.LoadBlockMeta(h)
		if block == nil {
			return fmt.Errorf("block %d is missing; remove %s and the member will catch up from the others", h, e.cfg.Dir)
		}
		if _, err := executor.ApplyVerifiedBlock(e.state().Copy(), meta.BlockID, block); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (e *engine) start(executor *sm.BlockExecutor) error {
	if err := markWAL(e.timing.WalFile(), e.height()); err != nil {
		return err
	}
	if err := errors.Join(host.SyncDir(filepath.Join(e.cfg.Dir, walDir)), host.SyncDir(e.cfg.Dir)); err != nil {
		return err
	}
	log := cometLog{e.cfg.Log, e.fail}
	e.events = types.NewEventBus()
	if err := e.events.Start(); err != nil {
		return err
	}
	e.consensus = consensus.NewState(e.timing, e.state().Copy(), executor, e.blocks, e.pool, noEvidence{log: e.cfg.Log})
	e.consensus.SetLogger(log)
	e.consensus.SetPrivValidator(e.signer)

	reactor := consensus.NewReactor(e.consensus, false)
	reactor.SetLogger(log)
	reactor.SetEventBus(e.events)
	sw := p2p.NewSwitch(cmtconfig.DefaultP2PConfig(), noTransport{})
	sw.SetLogger(log)
	sw.AddReactor("consensus", reactor)
	e.peers = sw.Peers().(*p2p.PeerSet)
	if err := reactor.Start(); err != nil {
		return err
	}
	e.reactor = reactor
	e.wg.Go(func() {
		e.consensus.Wait()
		e.fail(errors.New("consensus stopped"))
	})
	return nil
}

// close releases whatever has been opened. Errors change nothing: all that
// matters was synced when it was written.
func (e *engine) close() {
	if e.reactor != nil {
		_ = e.reactor.Stop()
	}
	e.wg.Wait()
	if e.events != nil {
		_ = e.events.Stop()
	}
	if e.signer != nil {
		e.signer.file.Close()
	}
	if e.blocks != nil {
		e.blocks.Close()
	}
}

func (e *engine) state() *sm.State { return &e.tip.Load().State }
func (e *engine) height() int64    { return e.state().LastBlockHeight }
func (e *engine) voting() bool     { return e.height()+1 >= e.signer.from.Load() }

// counts reports whether key's vote counts in the next block.
func (e *engine) counts(key Key) bool { return e.state().Validators.HasAddress(key.address()) }

func (e *engine) setTip(state sm.State) {
	t := &tip{State: state.Copy(), next: make(chan struct{})}
	t.commit = sync.OnceValue(func() []byte { return e.commit(t.LastBlockHeight) })
	// A set works these out on first use, which must not be left to readers.
	t.Validators.TotalVotingPower()
	t.Validators.GetProposer()
	if old := e.tip.Swap(t); old != nil {
		close(old.next)
	}
}

// commit returns the encoded votes that decided a block, if they are kept.
func (e *engine) commit(height int64) []byte {
	if commit := e.blocks.LoadSeenCommit(height); commit != nil {
		return encode(commit.ToProto())
	}
	return nil
}

// applied is called in the consensus goroutine after each block.
func (e *engine) applied(state sm.State) {
	e.setTip(state)

	// A member that is down would cost a whole timeout at each of its turns.
	e.timing.TimeoutPropose, e.timing.TimeoutProposeDelta = proposeTimeout, proposeGrowth
	proposer := Key(e.state().Validators.GetProposer().PubKey.Bytes())
	if own, _ := e.signer.GetPubKey(); !own.Equals(proposer.comet()) && e.absent(proposer) {
		e.timing.TimeoutPropose, e.timing.TimeoutProposeDelta = 0, proposeTimeout
	}

	if e.blocksSince >= e.cfg.SnapshotBlocks || e.bytesSince >= snapshotBytes {
		e.blocksSince, e.bytesSince = 0, 0
		e.takeSnapshot(state.Copy())
	}
}

// describe fills in a heartbeat for another member.
func (e *engine) describe(b *beat, to Key) {
	t := e.tip.Load()
	b.Voting, b.Height, b.Base, b.Commit = e.voting(), t.LastBlockHeight, e.blocks.Base(), t.commit()
	b.Snapshots = e.shelf.list()

	rs := e.consensus.GetRoundState()
	if rs.Height != t.LastBlockHeight+1 {
		return
	}
	// Empty blocks carry a joining member past the heights that it sits out.
	b.Eager = !b.Voting || e.pool.Size() > 0 || rs.Round > 0 || rs.Step >= cstypes.RoundStepPropose
	index, _ := t.Validators.GetByAddress(to.address())
	if index < 0 {
		return
	}
	for round := range rs.Round + 2 {
		if vote := rs.Votes.Prevotes(round).GetByIndex(index); vote != nil {
			b.YourVote = encode(vote.ToProto())
		}
		if vote := rs.Votes.Precommits(round).GetByIndex(index); vote != nil {
			if b.YourVote = encode(vote.ToProto()); !vote.BlockID.IsZero() {
				b.YourLock = b.YourVote
			}
		}
	}
}
