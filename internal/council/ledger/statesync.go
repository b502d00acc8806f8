package ledger

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/statesync"
	"github.com/cometbft/cometbft/types"
)

const chunkSize = 4 << 20

// stateSync fetches an agreed snapshot by CometBFT's state sync.
func (n *node) stateSync(want snapshot) bool {
	n.syncing, n.chunks = want, nil
	reactor, _ := n.comet.Switch().Reactor("STATESYNC")
	_, _, _ = reactor.(*statesync.Reactor).Sync(noState{}, 5*time.Second)
	return slices.Contains(snapshots(n.dir), want)
}

// noState provides nothing, because the node is reopened from the snapshot's file.
type noState struct{}

func (noState) AppHash(context.Context, uint64) ([]byte, error)       { return nil, nil }
func (noState) Commit(context.Context, uint64) (*types.Commit, error) { return nil, nil }
func (noState) State(context.Context, uint64) (sm.State, error)       { return sm.State{}, nil }

// offer names the height after the snapshot's, since CometBFT refuses height 0.
func (s snapshot) offer() *abci.Snapshot {
	return &abci.Snapshot{Height: uint64(s.Height + 1), Chunks: uint32((s.Size-1)/chunkSize + 1), Hash: []byte(s.Hash)}
}

func (n *node) ListSnapshots(context.Context, *abci.RequestListSnapshots) (*abci.ResponseListSnapshots, error) {
	response := new(abci.ResponseListSnapshots)
	for _, s := range snapshots(n.dir) {
		response.Snapshots = append(response.Snapshots, s.offer())
	}
	return response, nil
}

func (n *node) LoadSnapshotChunk(_ context.Context, r *abci.RequestLoadSnapshotChunk) (*abci.ResponseLoadSnapshotChunk, error) {
	for _, s := range snapshots(n.dir) {
		if s.offer().Height != r.Height {
			continue
		}
		f, err := os.Open(filepath.Join(n.dir, s.name()))
		if err != nil {
			return nil, err
		}
		defer f.Close()
		chunk, err := io.ReadAll(io.NewSectionReader(f, int64(r.Chunk)*chunkSize, chunkSize))
		return &abci.ResponseLoadSnapshotChunk{Chunk: chunk}, err
	}
	return &abci.ResponseLoadSnapshotChunk{}, nil
}

func (n *node) OfferSnapshot(_ context.Context, r *abci.RequestOfferSnapshot) (*abci.ResponseOfferSnapshot, error) {
	if r.Snapshot.String() != n.syncing.offer().String() {
		return &abci.ResponseOfferSnapshot{Result: abci.ResponseOfferSnapshot_REJECT}, nil
	}
	return &abci.ResponseOfferSnapshot{Result: abci.ResponseOfferSnapshot_ACCEPT}, nil
}

func (n *node) ApplySnapshotChunk(_ context.Context, r *abci.RequestApplySnapshotChunk) (*abci.ResponseApplySnapshotChunk, error) {
	n.chunks = append(n.chunks, r.Chunk...)
	if r.Index+1 < n.syncing.offer().Chunks {
		return &abci.ResponseApplySnapshotChunk{Result: abci.ResponseApplySnapshotChunk_ACCEPT}, nil
	}
	err := saveSnapshot(n.dir, n.syncing, func(w io.Writer) error {
		_, err := w.Write(n.chunks)
		return err
	})
	if err != nil {
		n.cfg.Log.Warn("could not fetch a snapshot; trying again", "err", err)
	}
	return &abci.ResponseApplySnapshotChunk{Result: abci.ResponseApplySnapshotChunk_ABORT}, nil
}
