package ledger

import (
	"errors"
	"runtime"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"
	"golang.org/x/sync/errgroup"
)

// A pool is CometBFT's mempool, with its own gossip.
type pool struct {
	machine Machine
	mempool mempool.Mempool
}

func (p *pool) submit(entry []byte) (invalid error) {
	err := p.mempool.CheckTx(entry, func(r *abci.ResponseCheckTx) {
		if r.IsErr() {
			invalid = errors.New(r.Log)
		}
	}, mempool.TxInfo{})
	if err != nil && !errors.Is(err, mempool.ErrTxInCache) {
		return ErrFull
	}
	return invalid
}

func (p *pool) verifyAll(entries [][]byte) error {
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for _, entry := range entries {
		g.Go(func() error { return p.machine.Verify(entry) })
	}
	return g.Wait()
}
