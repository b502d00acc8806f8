package ledger

import (
	"crypto/sha256"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/types"
	"golang.org/x/sync/errgroup"
)

const (
	// A member's share of the pool. One that floods crowds out only itself.
	shareEntries = 8192
	shareBytes   = 4 << 20
	// entryOverhead is at least what CometBFT adds to each entry in a block.
	entryOverhead = 8
	// decidedMemory is how many decided entries are remembered, at the least.
	decidedMemory = 1 << 15
	// entryLife is how long an entry waits for a block. Whoever still wants it
	// submits it again, so a council that was stalled does not act on old news.
	entryLife = 10 * time.Second
)

var errSize = errors.New("the entry is empty or too large")

type entryID [sha256.Size]byte

type waiting struct {
	id    entryID
	entry []byte
	since time.Time
}

type share struct {
	queue []waiting
	bytes int
}

// A pool holds the verified entries that wait for a block. It stands in for
// CometBFT's mempool, which floods every entry over every link: here each member
// is linked to all, and sends only its own.
type pool struct {
	mempool.NopMempool
	machine   Machine
	available chan struct{}

	mu      sync.Mutex
	version uint64 // of the rules that the entries passed
	shares  map[Key]*share
	ids     map[entryID]bool
	// The heights of entries lately decided, whose copies may still be on the way.
	decided, decidedBefore map[entryID]int64
}

func newPool(m Machine) *pool {
	version, _ := m.Members()
	return &pool{
		machine: m, version: version, available: make(chan struct{}, 1),
		shares: map[Key]*share{}, ids: map[entryID]bool{}, decided: map[entryID]int64{},
	}
}

// add verifies and keeps an entry that a member submitted at some height, and
// reports whether it was new.
func (p *pool) add(from Key, height int64, entry []byte) (bool, error) {
	if len(entry) == 0 || len(entry) > MaxEntry {
		return false, errSize
	}
	id := entryID(sha256.Sum256(entry))
	p.mu.Lock()
	version := p.version
	wanted, err := p.wants(from, height, id, len(entry))
	p.mu.Unlock()
	if !wanted {
		return false, err
	}
	if err := p.machine.Verify(entry); err != nil {
		return false, err
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	if wanted, err := p.wants(from, height, id, len(entry)); !wanted || version != p.version {
		return false, err
	}
	s := p.shares[from]
	if s == nil {
		s = &share{}
		p.shares[from] = s
	}
	s.queue, s.bytes = append(s.queue, waiting{id, entry, time.Now()}), s.bytes+len(entry)
	p.ids[id] = true
	p.wake()
	return true, nil
}

func (p *pool) wants(from Key, height int64, id entryID, size int) (bool, error) {
	if p.ids[id] || max(p.decided[id], p.decidedBefore[id]) > height {
		return false, nil
	}
	if s := p.shares[from]; s != nil && (len(s.queue) >= shareEntries || s.bytes+size > shareBytes) {
		return false, ErrFull
	}
	return true, nil
}

// verifyAll checks the entries of a proposed block, bar those already checked.
func (p *pool) verifyAll(entries [][]byte) error {
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for _, entry := range entries {
		if len(entry) == 0 || len(entry) > MaxEntry {
			return errors.Join(errSize, g.Wait())
		}
		id := sha256.Sum256(entry)
		p.mu.Lock()
		known := p.ids[id]
		p.mu.Unlock()
		if !known {
			g.Go(func() error { return p.machine.Verify(entry) })
		}
	}
	return g.Wait()
}

// applied forgets the entries of a block, and all others if the rules changed.
func (p *pool) applied(height int64, entries [][]byte) {
	version, _ := p.machine.Members()
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.decided) > decidedMemory {
		p.decidedBefore, p.decided = p.decided, map[entryID]int64{}
	}
	for _, entry := range entries {
		id := sha256.Sum256(entry)
		p.decided[id] = height
		delete(p.ids, id)
	}
	if version != p.version {
		p.version = version
		clear(p.ids)
		clear(p.shares)
		p.wake() // new members count from the block after next
	}
	p.prune()
	if len(p.ids) > 0 {
		p.wake()
	}
}

// prune drops the entries that are decided, or have waited too long.
func (p *pool) prune() {
	oldest := time.Now().Add(-entryLife)
	for _, s := range p.shares {
		s.queue = slices.DeleteFunc(s.queue, func(w waiting) bool {
			if p.ids[w.id] && w.since.After(oldest) {
				return false
			}
			delete(p.ids, w.id)
			s.bytes -= len(w.entry)
			return true
		})
	}
}

// wake makes the engine start on a block, if it is waiting for a reason to.
func (p *pool) wake() {
	select {
	case p.available <- struct{}{}:
	default:
	}
}

// ReapMaxBytesMaxGas fills a block, taking from each member in turn.
func (p *pool) ReapMaxBytesMaxGas(room, _ int64) (block types.Txs) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.prune()
	for i, more := 0, true; more; i++ {
		more = false
		for _, s := range p.shares {
			if i >= len(s.queue) {
				continue
			}
			entry := s.queue[i].entry
			if room -= int64(len(entry) + entryOverhead); room < 0 {
				return block
			}
			block, more = append(block, entry), true
		}
	}
	return block
}

// TxsAvailable implements mempool.Mempool.
func (p *pool) TxsAvailable() <-chan struct{} { return p.available }

// Size implements mempool.Mempool.
func (p *pool) Size() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.ids)
}
