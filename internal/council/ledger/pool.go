package ledger

import (
	"encoding/binary"
	"errors"
	"iter"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	cmtmempool "github.com/cometbft/cometbft/proto/tendermint/mempool"
	"github.com/cometbft/cometbft/types"
	"golang.org/x/sync/errgroup"
)

const (
	quotaBytes    = 2 * maxBlock // of the pool, for each member: one block being decided, and the next
	sourceBytes   = 2 * MaxEntry // for each source: see Ledger.SubmitFor
	sourceMark    = "for "       // begins a source's name, as no member's ID can
	entryOverhead = 256          // so that a quota also bounds the number of entries
	// entryLife is how long an entry waits for a block. Whoever still wants it
	// submits it again, so a council that was stalled does not act on old news.
	entryLife = 10 * time.Second
	// busyBytes is how much of its quota a member uses before it stops sending its entries to the others.
	// Clients ask every member, so in a crowd the others have most of those already. Blocks
	// then follow one another without a pause, and each member soon has its turn to propose.
	busyBytes = 32 << 10

	verifiedTogether = 16 << 10 // bytes of a proposed block
)

// A pool decides what enters CometBFT's mempool, and replaces its gossip. CometBFT passes on
// everyone's entries, so one hostile member could fill every mempool, and nobody could tell
// which. Here each member sends only its own entries, and has a quota in every pool.
type pool struct {
	p2p.BaseReactor
	machine Large
	mempool mempool.Mempool
	lag     atomic.Int64 // added to entryLife, when blocks are slow

	height atomic.Int64 // of the last block applied

	offering sync.Mutex // see offer

	mu      sync.Mutex
	waiting map[types.TxKey]waiting
	used    map[p2p.ID]int
	// The heights of entries lately decided, whose copies may still be on the way.
	decided, decidedBefore map[types.TxKey]int64
}

type waiting struct {
	from    p2p.ID // another member, a source, or empty for this member
	size    int
	version uint64 // of the rules that it passed
	since   time.Time
}

func newPool(m Large) *pool {
	p := &pool{machine: m, waiting: map[types.TxKey]waiting{}, used: map[p2p.ID]int{}, decided: map[types.TxKey]int64{}}
	p.BaseReactor = *p2p.NewBaseReactor("pool", p)
	return p
}

func (p *pool) GetChannels() []*p2p.ChannelDescriptor {
	return []*p2p.ChannelDescriptor{{ID: mempool.MempoolChannel, Priority: 5, SendQueueCapacity: 1024, RecvMessageCapacity: MaxEntry + 64, MessageType: &cmtmempool.Message{}}}
}

// submit adds an entry of this member's, and sends it to the others with the height of its last block.
func (p *pool) submit(from p2p.ID, height int64, entry []byte) error {
	return p.submitWith(from, height, entry, p.machine.Verify)
}

func (p *pool) submitWith(from p2p.ID, height int64, entry []byte, verify func([]byte) error) error {
	busy := max(p.usedBy(from), p.usedBy("")) > busyBytes
	added, err := p.addWith(from, height, entry, verify)
	if added && !busy {
		p.Switch.TryBroadcast(envelope(binary.BigEndian.AppendUint64(nil, uint64(height)), entry))
	}
	return err
}

func (p *pool) usedBy(from p2p.ID) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.used[from]
}

// envelope makes a message between pools: a height and an entry, or a height alone for wakeAll. An empty one only keeps a link alive.
func envelope(parts ...[]byte) p2p.Envelope {
	return p2p.Envelope{ChannelID: mempool.MempoolChannel, Message: &cmtmempool.Txs{Txs: parts}}
}

func (p *pool) Receive(e p2p.Envelope) {
	m, ok := e.Message.(*cmtmempool.Txs)
	if !ok || len(m.Txs) == 0 || len(m.Txs[0]) != 8 {
		return
	}
	switch height := int64(binary.BigEndian.Uint64(m.Txs[0])); {
	case len(m.Txs) == 2:
		_, _ = p.add(e.Src.ID(), height, m.Txs[1]) // its sender will try again
	case height >= p.height.Load():
		p.wake()
	}
}

// add verifies and keeps an entry, and reports whether it was new.
func (p *pool) add(from p2p.ID, height int64, entry types.Tx) (bool, error) {
	return p.addWith(from, height, entry, p.machine.Verify)
}

func (p *pool) addWith(from p2p.ID, height int64, entry types.Tx, verify func([]byte) error) (bool, error) {
	if p.holds(entry) || p.isLate(entry.Key(), height) {
		return false, nil
	}
	version, _ := p.machine.Members()
	if err := admissible(entry, verify); err != nil {
		return false, err
	}
	if added, err := p.charge(entry.Key(), height, waiting{from, len(entry) + entryOverhead, version, time.Now()}); !added {
		return false, err
	}
	if p.offer(entry) != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.forget(entry.Key())
		return false, ErrFull
	}
	return true, nil
}

// isLate reports whether an entry was decided after its sender's height, and so is only a copy.
func (p *pool) isLate(id types.TxKey, height int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.decidedAt(id) > height
}

func (p *pool) decidedAt(id types.TxKey) int64 { return max(p.decided[id], p.decidedBefore[id]) }

// charge counts an entry against its sender's quota, unless it has become late meanwhile.
func (p *pool) charge(id types.TxKey, height int64, w waiting) (bool, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.decidedAt(id) > height {
		return false, nil
	}
	limit := quotaBytes
	if strings.HasPrefix(string(w.from), sourceMark) {
		limit = sourceBytes
	}
	if p.used[w.from]+w.size > limit {
		return false, ErrFull
	}
	p.forget(id)
	p.waiting[id] = w
	p.used[w.from] += w.size
	return true, nil
}

func (p *pool) forget(id types.TxKey) {
	p.used[p.waiting[id].from] -= p.waiting[id].size
	delete(p.waiting, id)
}

// holds reports whether an entry is waiting, and passed the present rules.
func (p *pool) holds(entry types.Tx) bool {
	version, _ := p.machine.Members()
	id := entry.Key()
	p.mu.Lock()
	defer p.mu.Unlock()
	w, ok := p.waiting[id]
	return ok && w.version == version && !p.expired(w)
}

func (p *pool) expired(w waiting) bool {
	return time.Since(w.since) >= entryLife+time.Duration(p.lag.Load())
}

func admissible(entry []byte, verify func([]byte) error) error {
	if len(entry) == 0 || len(entry) > MaxEntry {
		return errors.New("the entry is empty or too large")
	}
	return verify(entry)
}

// verifyAll checks the entries of a proposed block, except those already checked.
func (p *pool) verifyAll(entries [][]byte) error {
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	unchecked := slices.DeleteFunc(slices.Clone(entries), func(entry []byte) bool { return p.holds(entry) })
	for some := range groups(unchecked, verifiedTogether) {
		g.Go(func() (err error) {
			verify := p.machine.Verify
			if p.machine.VerifyAll(some) {
				verify = func([]byte) error { return nil }
			}
			for i := 0; i < len(some) && err == nil; i++ {
				err = admissible(some[i], verify)
			}
			return err
		})
	}
	return g.Wait()
}

// groups cuts entries into runs that each just reach some size, or end the list.
func groups(entries [][]byte, size int) iter.Seq[[][]byte] {
	return func(yield func([][]byte) bool) {
		first, bytes := 0, 0
		for i, entry := range entries {
			bytes += len(entry)
			if bytes < size && i < len(entries)-1 {
				continue
			}
			if !yield(entries[first : i+1]) {
				return
			}
			first, bytes = i+1, 0
		}
	}
}

// applied forgets the entries of a block, and those that have waited too long.
func (p *pool) applied(height int64, entries [][]byte) {
	p.height.Store(height)
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.decided) > 1<<15 {
		p.decidedBefore, p.decided = p.decided, map[types.TxKey]int64{}
	}
	for _, entry := range entries {
		id := types.Tx(entry).Key()
		p.decided[id] = height
		p.forget(id)
	}
	for id, w := range p.waiting {
		if p.expired(w) {
			p.forget(id)
		}
	}
}

// wake makes CometBFT start on a block, with an empty entry that is never proposed.
func (p *pool) wake() { _ = p.offer(nil) }

// wakeAll is wake for every member that has no block after some height, since the next proposer may have nothing of its own.
func (p *pool) wakeAll(height int64) {
	p.wake()
	p.Switch.TryBroadcast(envelope(binary.BigEndian.AppendUint64(nil, uint64(height))))
}

// offer is the only way into the mempool. That looks for a copy of an entry and then adds it, with no lock
// over both. Two calls at once could list one entry twice, and it can only ever remove the second.
func (p *pool) offer(entry types.Tx) error {
	p.offering.Lock()
	defer p.offering.Unlock()
	return p.mempool.CheckTx(entry, nil, mempool.TxInfo{})
}
