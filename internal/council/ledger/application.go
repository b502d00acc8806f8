package ledger

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

// This file implements ABCI, the interface through which CometBFT calls its application.

// appHash changes only when the members do, because CometBFT follows each change of it with an
// empty block. New members need that block before they count. At other times it is only a delay.
func (c *chain) appHash() []byte {
	version, _ := c.cfg.Machine.Members()
	return binary.BigEndian.AppendUint64(nil, version)
}

func (e *engine) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	return &abci.ResponseInfo{LastBlockHeight: e.height.Load(), LastBlockAppHash: e.appHash()}, nil
}

func (e *engine) InitChain(context.Context, *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
	return &abci.ResponseInitChain{AppHash: e.appHash()}, nil
}

// CheckTx accepts what the pool has verified, and the empty entry of pool.wake. That stays for as long as the Bundler has entries.
func (e *engine) CheckTx(_ context.Context, r *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	wake := len(r.Tx) == 0 && (r.Type == abci.CheckTxType_New || e.cfg.Bundler.Waiting() > 0)
	if wake || e.pool.holds(r.Tx) {
		return &abci.ResponseCheckTx{}, nil
	}
	return &abci.ResponseCheckTx{Code: 1}, nil
}

// PrepareProposal gives the Bundler half of the block and whatever the pool leaves, so that neither can starve the other.
func (e *engine) PrepareProposal(_ context.Context, r *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	var bundles [][]byte
	if !e.skipsTurn && !e.isSpared(e.self) {
		bundles = e.cfg.Bundler.Propose(int(r.MaxTxBytes - min(r.MaxTxBytes/2, types.ComputeProtoSizeForTxs(types.ToTxs(r.Txs)))))
	}
	room := r.MaxTxBytes - types.ComputeProtoSizeForTxs(types.ToTxs(bundles))
	entries := slices.DeleteFunc(r.Txs, func(entry []byte) bool {
		if !e.pool.holds(entry) {
			return true
		}
		room -= types.ComputeProtoSizeForTxs([]types.Tx{entry})
		return room < 0
	})
	return &abci.ResponsePrepareProposal{Txs: append(entries, bundles...)}, nil
}

// ProcessProposal is where a lying proposer is stopped. Since an honest member
// checked every decided block here, applying one needs no checks.
func (e *engine) ProcessProposal(_ context.Context, r *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	if e.isFutile() {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	if err := e.verifyBlock(r); err != nil {
		e.cfg.Log.Warn("a member proposed an invalid entry", "height", r.Height, "err", err)
	} else if e.mayVote(r.Height, 0, r.Hash) {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
}

// verifyBlock passes a block that a quorum has prevoted. Members may differ on a hostile proposer's, since each knows other
// entries at first hand: see Large. If some have locked on it, the rest must not refuse it for ever.
func (e *engine) verifyBlock(r *abci.RequestProcessProposal) error {
	now := e.signer.state
	for round := int32(0); now.Height == r.Height && round <= now.Round; round++ {
		if block, ok := now.Votes.Prevotes(round).TwoThirdsMajority(); ok && bytes.Equal(block.Hash, r.Hash) {
			return nil
		}
	}
	return e.pool.verifyAll(r.Txs)
}

// FinalizeBlock puts the Machine's digest among the results, which the next block confirms.
func (e *engine) FinalizeBlock(_ context.Context, r *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	if err := e.tooOld(); err != nil {
		return nil, err
	}
	before, err := e.states.Load() // or a later state, during a replay
	if err != nil {
		return nil, err
	}
	if e.weight >= e.snapshotGap() {
		e.weight = 0
		e.snapshotBefore(before)
	}
	results, err := e.apply(r, before)
	if err != nil {
		return nil, err
	}
	e.height.Store(r.Height)
	defer e.applied.Notify()
	e.pool.applied(r.Height, r.Txs)
	e.weight += snapshotBytes / e.cfg.snapshotBlocks
	response := &abci.ResponseFinalizeBlock{TxResults: results, AppHash: e.appHash(), ValidatorUpdates: e.memberChanges(before)}
	e.lastSize = 0
	for _, entry := range r.Txs {
		e.lastSize += len(entry)
	}
	e.weight += e.lastSize

	e.expectTurn(before.NextValidators, r.Height+1, 0)
	e.config.Consensus.TimeoutCommit = e.rest()
	return response, nil
}

// rest counts a block, and returns how long to wait before the next.
func (e *engine) rest() time.Duration {
	ahead := min(max(time.Until(e.blocksDue), 0)+blockEvery, (blockBurst+1)*blockEvery)
	e.blocksDue = time.Now().Add(ahead)
	return max(0, ahead-blockBurst*blockEvery)
}

// pace fits CometBFT's timeouts to the distance between members, and to the disk, since each message is synced
// before it leaves. They are guarded by its lock, so it may be called only while CometBFT calls, or before it starts.
func (e *engine) pace() {
	timing, trip := e.config.Consensus, e.lag()/lagTrips+time.Duration(e.signer.disk.Load())
	// The proposer may still be applying the last block, and the next is likely to be as large, or to have all that waits.
	busy := timeFor(min(max(e.lastSize, e.cfg.Bundler.Waiting()), maxBlock))
	if e.isSpared(e.self) { // It has yet to read what waits, and will be slow to read the block.
		busy = timeFor(maxBlock)
	}
	timing.TimeoutPropose, timing.TimeoutProposeDelta = proposeTimeout+lagTrips*trip+busy, proposeGrowth+trip
	if e.skipsTurn {
		timing.TimeoutPropose, timing.TimeoutProposeDelta = 0, 0
	}
	timing.TimeoutPrevote, timing.TimeoutPrevoteDelta = voteGrowth+2*trip, voteGrowth+trip/2
	timing.TimeoutPrecommit, timing.TimeoutPrecommitDelta = voteGrowth/10+trip/2, voteGrowth+trip/2
	if now := e.signer.state; now.Votes != nil {
		if block, ok := now.Votes.Prevotes(now.Round).TwoThirdsMajority(); ok && block.IsZero() { // No later vote can decide anything.
			timing.TimeoutPrecommit, timing.TimeoutPrecommitDelta = 0, 0
		}
	}
	e.pool.lag.Store(int64(2 * lagTrips * trip))
}

// snapshotGap grows with the state, so that snapshots take a bounded share of the disk's work.
func (e *engine) snapshotGap() int { return max(snapshotBytes, e.migrating.Size()/2) }

// snapshotBefore begins a snapshot just before a block is applied. That block has fixed
// which votes stand for the one before, so the snapshot is the same at every member.
func (e *engine) snapshotBefore(state sm.State) {
	if state.LastBlockHeight != e.height.Load() {
		return
	}
	removeAll(e.config.Consensus.WalFile() + ".*") // old logs, of which CometBFT would keep a gigabyte
	e.snapshotting.Wait()
	commit, save := e.blocks.LoadBlockCommit(state.LastBlockHeight), e.migrating.Freeze()
	state = state.Copy()
	var census []byte
	if e.migrating.switched() {
		census = e.audited.Census()
	}
	e.snapshotting.Go(func() { // No block is pruned on its account until it is durable.
		defer e.listed.Store(nil)
		e.noteSoundness(e.takeSnapshot(state, commit, save, census))
	})
}

// memberChanges lists the differences between CometBFT's validators and the Machine's members.
func (e *engine) memberChanges(state sm.State) (changes []abci.ValidatorUpdate) {
	_, keys := e.cfg.Machine.Members()
	for _, key := range keys {
		if !state.NextValidators.HasAddress(key.comet().Address()) {
			changes = append(changes, abci.Ed25519ValidatorUpdate(key[:], votingPower))
		}
	}
	for _, v := range state.NextValidators.Validators {
		if key := v.PubKey.Bytes(); !slices.Contains(keys, Key(key)) {
			changes = append(changes, abci.Ed25519ValidatorUpdate(key, 0))
		}
	}
	return changes
}

// Commit lets CometBFT prune the blocks before the oldest snapshot, once they are kept elsewhere.
func (e *engine) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	var retain int64
	if kept := e.snapshots(); len(kept) > 0 {
		retain = kept[0].Height
	}
	if e.cfg.Logged != nil {
		retain = min(retain, e.cfg.Logged())
	}
	return &abci.ResponseCommit{RetainHeight: retain}, nil
}
