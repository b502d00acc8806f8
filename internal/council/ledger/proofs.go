package ledger

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"math/big"
)

// In a wave the members' links are full, mostly of blocks for the witnesses. Half of a block would be signatures, which few members
// need and nobody does once it is decided. So the Bundler may keep those aside as proofs, and whoever needs one asks the proposer.

// proofsPath has a query, whose bits stand for a block's entries. They count from its end, where the Bundler's are.
const proofsPath = "/proofs"

// mayBeBare is false in later rounds, so that no fetch is needed for progress.
func (e *engine) mayBeBare() bool { return int(e.signer.state.Round) < witnesses(len(e.cfg.Peers())) }

// fetchProofs asks the round's proposer. The places ascend, among so many entries. Nothing that it returns is trusted.
func (e *engine) fetchProofs(places []int, entries int) (proofs [][]byte) {
	proposer, set := proposerOf(e.signer.state.Validators), new(big.Int)
	for _, place := range places {
		set.SetBit(set, entries-1-place, 1)
	}
	if proposer == e.self {
		return e.proofsAt(set)
	}
	timeout := proposeTimeout + e.lagOf(proposer) + timeFor(int(e.signer.state.ProposalBlockParts.ByteSize()))
	_ = e.get(context.Background(), proposer, proofsPath+"?"+set.Text(big.MaxBase), maxBlock, timeout, func(r io.Reader) error {
		data, err := io.ReadAll(r) // to the end, so that the connection is kept
		if err != nil {
			return err
		}
		return json.Unmarshal(data, &proofs)
	})
	return proofs[:min(len(proofs), len(places))]
}

func placesIn(query string) *big.Int {
	if set, ok := new(big.Int).SetString(query, big.MaxBase); ok { // The server bounds its length.
		return set
	}
	return new(big.Int)
}

func (e *engine) proofsAt(places *big.Int) (proofs [][]byte) {
	all := *cmp.Or(e.proofs.Load(), new([][]byte))
	for i, proof := range all {
		if places.Bit(len(all)-1-i) == 1 {
			proofs = append(proofs, proof)
		}
	}
	return proofs
}
