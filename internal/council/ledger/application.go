package ledger

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

// This file adapts the engine to the interfaces that CometBFT's block executor
// wants. An embedded nil interface stands for methods that it never calls.

type application struct {
	proxy.AppConnConsensus
	*engine
}

func (application) PrepareProposal(_ context.Context, r *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	return &abci.ResponsePrepareProposal{Txs: r.Txs}, nil
}

// ProcessProposal is where a lying proposer is stopped. Since an honest member
// checked every decided block here, replaying one needs no checks.
func (a application) ProcessProposal(_ context.Context, r *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	if err := a.pool.verifyAll(r.Txs); err != nil {
		a.cfg.Log.Warn("a member proposed an invalid entry", "height", r.Height, "err", err)
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

// FinalizeBlock puts the Machine's digest among the results, which the next
// block confirms whenever it comes. A changing app hash would force an empty
// block at once, and the next entry would wait behind that.
func (a application) FinalizeBlock(_ context.Context, r *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	digest := a.cfg.Machine.Apply([32]byte(r.Hash), r.Txs)
	a.pool.applied(r.Height, r.Txs)
	a.blocksSince++
	results := make([]*abci.ExecTxResult, len(r.Txs))
	for i, entry := range r.Txs {
		a.bytesSince += int64(len(entry))
		results[i], digest = &abci.ExecTxResult{Data: digest}, nil
	}
	return &abci.ResponseFinalizeBlock{TxResults: results, ValidatorUpdates: a.memberChanges()}, nil
}

func (a application) memberChanges() (changes []abci.ValidatorUpdate) {
	_, keys := a.cfg.Machine.Members()
	current := a.state().NextValidators
	for _, key := range keys {
		if !current.HasAddress(key.address()) {
			changes = append(changes, abci.Ed25519ValidatorUpdate(key[:], 1))
		}
	}
	for _, v := range current.Validators {
		if key := v.PubKey.Bytes(); !slices.Contains(keys, Key(key)) {
			changes = append(changes, abci.Ed25519ValidatorUpdate(key, 0))
		}
	}
	return changes
}

func (application) Commit(context.Context) (*abci.ResponseCommit, error) {
	return &abci.ResponseCommit{}, nil
}

type stateStore struct {
	sm.Store
	*engine
}

func (s stateStore) Save(state sm.State) error {
	s.applied(state)
	return nil
}

func (s stateStore) LoadValidators(height int64) (*types.ValidatorSet, error) {
	if state := s.state(); height == state.LastBlockHeight {
		return state.LastValidators.Copy(), nil
	}
	return nil, fmt.Errorf("the members at height %d are not kept", height)
}

func (stateStore) SaveFinalizeBlockResponse(int64, *abci.ResponseFinalizeBlock) error { return nil }

type noEvidence struct {
	sm.EmptyEvidencePool
	log *slog.Logger
}

func (noEvidence) CheckEvidence(list types.EvidenceList) error {
	if len(list) > 0 {
		return errors.New("blocks carry no evidence")
	}
	return nil
}

func (n noEvidence) ReportConflictingVotes(a, b *types.Vote) {
	n.log.Warn("a member signed two conflicting votes; the council should replace it",
		"voter", a.ValidatorAddress.String(), "first", fmt.Sprintf("%x", encode(a.ToProto())), "second", fmt.Sprintf("%x", encode(b.ToProto())))
}

// cometLog passes on CometBFT's errors. Most are routine, such as a vote that
// was refused while joining. But it also only logs a failure to write its log,
// after which it can never vote again, so that ends the session.
type cometLog struct {
	log  *slog.Logger
	fail func(error)
}

func (cometLog) Debug(string, ...any)        {}
func (cometLog) Info(string, ...any)         {}
func (cometLog) Warn(string, ...any)         {}
func (l cometLog) With(...any) cmtlog.Logger { return l }

func (l cometLog) Error(msg string, args ...any) {
	var cause any
	if i := slices.Index(args, "err"); i >= 0 && i+1 < len(args) {
		cause = args[i+1]
	}
	err, _ := cause.(error)
	if _, disk := errors.AsType[*fs.PathError](err); disk || strings.Contains(msg, "FAILURE") {
		l.fail(fmt.Errorf("%s: %v", msg, cause))
	}
	l.log.Debug("consensus: "+msg, "err", cause)
}
