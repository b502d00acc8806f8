package ledger

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/testbed/fakeclock"
)

// An overlapCounter counts the calls of CheckTx that begin during another.
type overlapCounter struct {
	mempool.Mempool
	inside, calls, overlaps atomic.Int32
}

func (o *overlapCounter) CheckTx(types.Tx, func(*abci.ResponseCheckTx), mempool.TxInfo) error {
	defer o.inside.Add(-1)
	if o.calls.Add(1); o.inside.Add(1) > 1 {
		o.overlaps.Add(1)
	}
	for range 10 {
		runtime.Gosched()
	}
	return nil
}

// addCopies has copies of an entry all pass the check for a duplicate before any is kept.
func addCopies(p *pool, copies int, entry []byte) {
	var verifying, adding sync.WaitGroup
	verifying.Add(copies)
	for range copies {
		adding.Go(func() {
			p.addWith("another", 0, entry, func([]byte) error { verifying.Done(); verifying.Wait(); return nil })
			p.wake()
		})
	}
	adding.Wait()
}

func TestTheMempoolIsGivenOneEntryAtATime(t *testing.T) {
	p, counter := newPool(new(list)), new(overlapCounter)
	p.mempool = counter
	addCopies(p, 8, []byte("entry"))
	if calls, overlaps := counter.calls.Load(), counter.overlaps.Load(); calls <= 8 || overlaps > 0 {
		t.Errorf("%d of %d calls began during another", overlaps, calls)
	}
}

func TestCopiesOfAnEntryLeaveWithItsBlock(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := started(t, 1)
		e := c.members[0].node()
		for i := range 1000 {
			addCopies(e.pool, 6, fmt.Appendf(nil, "%02000d", i))
		}
		time.Sleep(2 * entryLife)
		height := e.height.Load()
		time.Sleep(entryLife)
		if left, blocks := e.pool.mempool.Size(), e.height.Load()-height; left > 0 || blocks > 0 {
			t.Errorf("%d entries never left the mempool, and the idle ledger made %d blocks", left, blocks)
		}
	})
}
