package ledger

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"math/big"
	"time"
)

// In a wave the members' links are full, mostly of blocks for the witnesses. Half of a block would be signatures, which few members
// need and nobody does once it is decided. So the Bundler may keep those aside as proofs, and whoever needs one asks the proposer.

// proofsPath has a query, whose bits stand for a block's entries. They count from its end, where the Bundler's are.
const proofsPath = "/proofs"

// entriesWait is how much of the time for a proposal a member may spend waiting to be sent its entries.
const entriesWait = 200 * time.Millisecond

// mayBeBare is false in later rounds, so that no fetch is needed for progress.
func (e *engine) mayBeBare() bool { return int(e.signer.state.Round) < witnesses(len(e.cfg.Peers())) }

// A completion is what the Bundler has left to verify of a block.
type completion struct {
	block []byte // its hash
	left  [][]byte
}

// leftToVerify does not wait, since CometBFT is calling. The gate has done that, unless the block is this member's own, or from its log.
func (e *engine) leftToVerify(block []byte, entries [][]byte) [][]byte {
	for _, value := range e.completed.Range {
		if c := value.(*completion); bytes.Equal(c.block, block) {
			return c.left
		}
	}
	return e.cfg.Bundler.Complete(entries, 0, func(places []int) [][]byte { return e.proofsAt(bitsOf(places, len(entries))) })
}

// bitsOf takes places that ascend, among so many entries.
func bitsOf(places []int, entries int) *big.Int {
	set := new(big.Int)
	for _, place := range places {
		set.SetBit(set, entries-1-place, 1)
	}
	return set
}

// fetchProofs asks a block's proposer. Nothing that it returns is trusted.
func (e *engine) fetchProofs(proposer Key, places []int, entries int) (proofs [][]byte) {
	set, timeout := bitsOf(places, entries), proposeTimeout+e.lag()+timeFor(maxBlock/2) // It could lengthen its own lag.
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
