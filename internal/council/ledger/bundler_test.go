package ledger

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/testbed/fakeclock"
)

// A tray is a Bundler that holds entries until its member's list has them.
type tray struct {
	member  *member
	mu      sync.Mutex
	entries []string
	turns   atomic.Int64 // in which it has proposed
}

func (t *tray) Waiting() int { return len(slices.Concat(t.fitting(maxBlock)...)) }

func (t *tray) Await([][]byte, time.Duration) {}

func (t *tray) Propose(room int) [][]byte {
	t.turns.Add(1)
	return t.fitting(room)
}

func (t *tray) fitting(room int) (entries [][]byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.entries = slices.DeleteFunc(t.entries, func(entry string) bool { return t.member.machine.Load().holds(entry) })
	for _, entry := range t.entries {
		if room -= len(entry) + 8; room >= 0 {
			entries = append(entries, []byte(entry))
		}
	}
	return entries
}

// hand gives some members an entry, as a gateway would.
func (c *council) hand(entry string, to ...int) {
	for _, i := range to {
		t := &c.members[i].tray
		t.mu.Lock()
		t.entries = append(t.entries, entry)
		t.mu.Unlock()
	}
}

// timeToBundle hands an entry to some members, who wake the others as a member does, and returns when they have all applied it.
func (c *council) timeToBundle(to ...int) time.Duration {
	entry, began := fmt.Sprint("bundle ", c.count.Add(1)), time.Now()
	c.hand(entry, to...)
	var woken time.Time
	c.await("the bundle is decided", func() bool {
		waiting := slices.DeleteFunc(slices.Clone(to), func(i int) bool { return c.members[i].machine.Load().holds(entry) })
		if time.Since(woken) >= 100*time.Millisecond {
			woken = time.Now()
			for _, i := range waiting {
				c.members[i].ledger.Load().Wake()
			}
		}
		return len(waiting) == 0
	})
	return time.Since(began)
}

// To the others, a proposer that leaves an entry out is like one that was never sent it.
func TestProposersThatLeaveOutABundleOnlyDelayIt(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := newCouncil(t, 7)
		c.delay = 20 * time.Millisecond
		c.start(c.all()...)
		c.agree(c.all()...)
		height := c.members[0].node().height.Load
		for _, holders := range [][]int{c.all(), {0, 1, 2, 3, 4}, {0}} {
			for range 4 {
				time.Sleep(time.Second)
				before, turns := height(), 8-len(holders)
				took := c.timeToBundle(holders...)
				if blocks := height() - before; blocks > int64(turns) || took > time.Duration(turns)*proposeTimeout {
					t.Errorf("with %d holders it took %d blocks, and %v", len(holders), blocks, took)
				}
			}
		}
		time.Sleep(2 * time.Second)
		before := height()
		time.Sleep(5 * time.Second)
		if height() != before {
			t.Error("blocks go on with nothing to decide")
		}
	})
}

func TestAnInvalidBundleIsNeverDecided(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := newCouncil(t, 4)
		c.members[3].lax = true
		c.start(c.all()...)
		c.agree(c.all()...)
		c.hand("bad bundle", 3)
		for range 8 {
			c.timeToBundle(0, 1, 2)
		}
		if c.members[0].machine.Load().holds("bad bundle") {
			t.Error("it was")
		}
	})
}

func TestBundlesAndThePoolCannotStarveEachOther(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		c := newCouncil(t, 1)
		c.start(0)
		c.agree(0)
		e, large := c.members[0].node(), func(kind string, i int) string { return fmt.Sprintf("%s %0200000d", kind, i) }
		var pooled [][]byte
		for i := range 20 {
			c.hand(large("bundled", i), 0)
			pooled = append(pooled, []byte(large("pooled", i)))
			version, _ := e.pool.machine.Members()
			e.pool.charge(types.Tx(pooled[i]).Key(), 0, waiting{"another", 0, version, time.Now()})
		}
		proposal, _ := e.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Txs: pooled, MaxTxBytes: maxBlock})
		sizes := map[byte]int{}
		for _, entry := range proposal.Txs {
			sizes[entry[0]] += len(entry)
		}
		if sizes['b'] < maxBlock*2/5 || sizes['p'] < maxBlock*2/5 || sizes['b']+sizes['p'] > maxBlock {
			t.Errorf("the block has %d bytes of bundles, and %d from the pool", sizes['b'], sizes['p'])
		}
	})
}
