package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	cmtnode "github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/host"
)

const (
	proposeTimeout = 500 * time.Millisecond
	proposeGrowth  = 250 * time.Millisecond // with each round
	voteGrowth     = 100 * time.Millisecond
	maxWrite       = 5 * time.Second // the slowest disk for which those are lengthened
	// A block costs every member the same few milliseconds however little it holds. So members
	// that are close together make a burst of them at full speed, and then one in each blockEvery.
	blockEvery, blockBurst = 100 * time.Millisecond, 5
	// votingPower is the same for every member. If it were 1, the median by which CometBFT times a block
	// rounds down to a hostile member's vote, and no later block would be valid.
	votingPower = 2
)

// timeFor returns what a busy member may need to make, send or verify a block of some size: a second for the largest.
func timeFor(size int) time.Duration {
	return time.Duration(size/int(types.BlockPartSizeBytes)) * time.Second / time.Duration(maxBlock/types.BlockPartSizeBytes)
}

// An engine is a running CometBFT node and its application. A new one is made whenever the disk is opened again.
type engine struct {
	*chain
	abci.BaseApplication
	config    *config.Config
	db        database
	blocks    *store.BlockStore
	states    sm.Store
	comet     *cmtnode.Node
	consensus *consensus.State
	pool      *pool
	signer    *signer
	linking   sync.Mutex // is held to add a peer
	lastVotes sync.Map   // of each p2p.ID, the last vote of its own that it sent

	height   atomic.Int64                       // of the last block applied
	round    atomic.Pointer[cstypes.RoundState] // as at the last step
	received atomic.Pointer[step]               // where it last had a whole block from others
	applied  host.Notifier                      // of each block
	entered  atomic.Int32                       // see phase
	progress atomic.Pointer[time.Time]          // when it last gained a block, became sure, or was serving

	seals  map[string][]seal // as on the disk
	opened int64             // the height at which it was opened

	encoded      encodedBlocks
	listed       atomic.Pointer[listing]
	unsound      atomic.Bool    // see unsoundFile
	snapshotting sync.WaitGroup // while one is being written

	skipsTurn bool        // the next proposer's
	lastSize  int         // of the last block
	blocksDue time.Time   // see rest
	weight    int         // bytes of blocks since the last snapshot, with a minimum for each
	warned    time.Time   // when step last told the operator why there is no progress
	saved     *checkpoint // the checkpoint that step last wrote

	signedUpTo     int64 // a height that its votes show to be decided, from when it was opened
	recovery       recovery
	stepSince      time.Time // when unstick last saw CometBFT take a step
	prevotesWereIn bool      // it has since seen a quorum's prevotes
	queued         queued
}

func settings(dir string) *config.Config {
	c := config.DefaultConfig().SetRoot(dir)
	c.Moniker, c.TxIndex.Indexer, c.Storage.DiscardABCIResponses = "member", "null", true
	c.P2P.PexReactor, c.P2P.AllowDuplicateIP = false, true
	c.P2P.SendRate, c.P2P.RecvRate, c.P2P.MaxPacketMsgPayloadSize = 64<<20, 64<<20, 16<<10
	c.P2P.FlushThrottleTimeout = time.Millisecond                                // At zero, its timer spins for as long as a link cannot send.
	c.Mempool.CacheSize, c.Mempool.Size = 0, MaxMembers*quotaBytes/entryOverhead // the pool has its own bounds
	c.BlockSync.AdaptiveSync = true                                              // so consensus does not wait for block sync
	k := c.Consensus
	k.WalPath, k.TimeoutCommit, k.CreateEmptyBlocks, k.BlockTimeTolerance = logFile, 0, false, 0
	k.PeerGossipSleepDuration, k.PeerQueryMaj23SleepDuration = gossipEvery, 250*time.Millisecond
	return c
}

// genesis describes a chain that begins with the Machine's present state. Its blocks carry
// no evidence of double signing, since nothing would act on it. That is only logged.
func (c *chain) genesis() *types.GenesisDoc {
	doc := &types.GenesisDoc{ChainID: c.Chain, GenesisTime: time.Unix(0, 0).UTC(), AppHash: c.appHash(), ConsensusParams: types.DefaultConsensusParams()}
	doc.ConsensusParams.Block.MaxBytes = maxBlock
	doc.ConsensusParams.Evidence = types.EvidenceParams{MaxAgeNumBlocks: 1, MaxAgeDuration: 1}
	_, keys := c.cfg.Machine.Members()
	for _, key := range keys {
		doc.Validators = append(doc.Validators, types.GenesisValidator{PubKey: key.comet(), Power: votingPower})
	}
	return doc
}

// open loads the newest snapshot, and has CometBFT replay the blocks after it. It
// calls fail if the engine can later go no further.
func (e *engine) open(ctx context.Context, fail func(error)) error {
	state, commit, err := loadSnapshot(e.dir, e.cfg.Machine)
	if err != nil {
		return err
	}
	e.height.Store(state.LastBlockHeight)
	_, err = os.Stat(filepath.Join(e.dir, unsoundFile))
	e.unsound.Store(err == nil)
	e.config, e.pool, e.signer = settings(e.dir), newPool(e.migrating), newSigner(e.chain)
	own := e.signer.record()
	if e.signedUpTo = own.Height - 1; own.Lock != nil && len(e.cfg.Peers()) == 1 {
		e.signedUpTo++ // its own precommit was a quorum
	}
	err = e.replay(ctx, *state, commit, fail)
	if err := e.migrating.Sync(); err != nil {
		return err // and the database is not to blame
	}
	if err != nil {
		if ctx.Err() == nil && e.tooOld() == nil {
			err = e.mendDatabase(err)
		}
		return cmp.Or(err, context.Canceled)
	}
	if e.height.Load() < e.signedUpTo {
		e.sure.Store(false) // its database has lost blocks
	}
	e.db.fail = fail
	e.repaired.Store(false)
	return e.readLog(func() error { return markLog(e.config.Consensus.WalFile(), e.height.Load()) })
}

// replay makes the CometBFT node, from a snapshot's state and the database.
func (e *engine) replay(ctx context.Context, state sm.State, commit *types.Commit, fail func(error)) (err error) {
	defer recoverError(&err)
	if err := e.openStores(state, commit); err != nil {
		return err
	}
	databases := func(c *config.DBContext) (dbm.DB, error) {
		if c.ID == "evidence" {
			return evidenceStore{dbm.NewMemDB()}, nil
		}
		return &e.db, nil
	}
	e.comet, err = cmtnode.NewNodeWithContext(ctx, e.config, e.signer, &p2p.NodeKey{PrivKey: e.signer.key},
		proxy.NewConnSyncLocalClientCreator(e), func() (*types.GenesisDoc, error) { return e.genesis(), nil }, databases,
		cmtnode.DefaultMetricsProvider(e.config.Instrumentation), cometLog{cmtlog.NewNopLogger(), e.chain, fail},
		cmtnode.CustomReactors(map[string]p2p.Reactor{"MEMPOOL": e.pool}))
	if err != nil {
		return err
	}
	for _, name := range []string{"BLOCKSYNC", "EVIDENCE", "STATESYNC"} {
		reactor, _ := e.comet.Switch().Reactor(name)
		e.comet.Switch().RemoveReactor(name, reactor)
	}
	parts, err := e.comet.ConfigureRPC() // which serves nothing, but is the only way to reach the consensus state
	if err != nil {
		return err
	}
	e.blocks, e.consensus, e.pool.mempool = e.comet.BlockStore(), parts.ConsensusState.(*consensus.State), e.comet.Mempool()
	e.round.Store(e.consensus.GetRoundState())
	e.signer.state, e.signer.called = &e.consensus.RoundState, e.voting
	e.addGate()
	return nil
}

// recoverError turns a panic, by which CometBFT reports a bad disk, into an error.
func recoverError(err *error) {
	if r := recover(); r != nil {
		*err = fmt.Errorf("%v", r)
	}
}

// cometLog watches CometBFT's log. When its disk or its consensus fails, CometBFT only logs
// that and never votes again, so cometLog calls fail to have the engine restarted.
type cometLog struct {
	cmtlog.Logger
	chain *chain
	fail  func(error)
}

func (l cometLog) With(...any) cmtlog.Logger { return l }

func (l cometLog) Info(msg string, args ...any) {
	if strings.HasPrefix(msg, "verified new evidence") {
		level := slog.LevelDebug // It can sign them without end.
		l.chain.conflicts.Do(func() { level = slog.LevelWarn })
		l.chain.cfg.Log.Log(context.Background(), level, "a member signed two conflicting votes; the council should replace it", args...)
	}
}

func (l cometLog) Error(msg string, args ...any) {
	var cause any
	if i := slices.Index(args, "err"); i >= 0 && i+1 < len(args) {
		cause = args[i+1]
	}
	err, _ := cause.(error)
	if _, disk := errors.AsType[*fs.PathError](err); disk || strings.Contains(msg, "FAILURE") {
		l.fail(fmt.Errorf("%s: %v", msg, cause))
	}
	l.chain.cfg.Log.Debug("consensus: "+msg, "err", cause)
}
