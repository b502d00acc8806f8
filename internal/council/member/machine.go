package member

import (
	"crypto/sha256"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/council/bundler"
	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
)

// A Machine implements ledger.Large. It shares the state between the ledger,
// which changes it, and the handlers, which read it and wait for their entries.
type Machine struct {
	known     *record.Network // has the roster that began the ledger's era
	moves     *bundler.Queue
	applied   func(*state.Effects)
	unsaved   func() func(*state.Effects)
	rules     atomic.Int32 // the state's, which the ledger asks while that is locked
	finishing sync.WaitGroup
	network   atomic.Pointer[record.Network] // the state's
	blocks    host.Notifier
	blockAt   atomic.Pointer[time.Time]

	mu    sync.RWMutex
	state *state.State

	waitingMu sync.Mutex
	waiting   map[[sha256.Size]byte]*waiter // by the entry's hash; bounded by the requests in progress
}

var (
	_ ledger.Large   = (*Machine)(nil)
	_ ledger.Audited = (*Machine)(nil)
)

// A waiter is shared by all the handlers that wait for one entry.
type waiter struct {
	handlers int // guarded by Machine.waitingMu
	done     chan struct{}
	outcome  state.Outcome // set before done is closed
}

// expect starts a handler's wait for an entry. The handler must call leave.
func (m *Machine) expect(id [sha256.Size]byte) *waiter {
	m.waitingMu.Lock()
	defer m.waitingMu.Unlock()
	if m.waiting[id] == nil {
		m.waiting[id] = &waiter{done: make(chan struct{})}
	}
	m.waiting[id].handlers++
	return m.waiting[id]
}

func (m *Machine) leave(id [sha256.Size]byte, w *waiter) {
	m.waitingMu.Lock()
	defer m.waitingMu.Unlock()
	if w.handlers--; w.handlers == 0 && m.waiting[id] == w {
		delete(m.waiting, id)
	}
}

// wake gives an entry's outcome to those who wait for it.
func (m *Machine) wake(id [sha256.Size]byte, outcome state.Outcome) {
	m.waitingMu.Lock()
	defer m.waitingMu.Unlock()
	if w := m.waiting[id]; w != nil {
		delete(m.waiting, id)
		w.outcome = outcome
		close(w.done)
	}
}

// NewMachine returns one that begins from s. It calls applied after each block, and with nil after a whole state has been loaded.
// It calls unsaved as a block begins, and tells what that returns of the effects with the state locked, before anyone can see them.
func NewMachine(known *record.Network, s *state.State, moves *bundler.Queue, unsaved func() func(*state.Effects), applied func(*state.Effects)) *Machine {
	m := &Machine{known: known, moves: moves, unsaved: unsaved, applied: applied, state: s, waiting: map[[sha256.Size]byte]*waiter{}}
	m.network.Store(s.Network())
	m.rules.Store(int32(s.Seating().Rules()))
	m.blockAt.Store(new(time.Now()))
	return m
}

// view calls f, which must not block, with the committed state.
func (m *Machine) view(f func(*state.State)) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	f(m.state)
}

func (m *Machine) Verify(entry []byte) error { return state.Verify(m.network.Load(), entry) }

func (m *Machine) VerifyAll(entries [][]byte) bool {
	return state.VerifyAll(m.network.Load(), entries, m.moves.Unchecked)
}

func (m *Machine) Members() (version uint64, keys []ledger.Key) {
	roster := m.network.Load().Roster()
	return uint64(roster.Version), recovery.ConsensusKeys(roster)
}

// Apply returns before a block's bundles have been applied, so that the next can be agreed meanwhile. The state stays locked until they have.
func (m *Machine) Apply(block [32]byte, entries [][]byte) []byte {
	m.Wait()
	unsaved := m.unsaved()
	m.mu.Lock()
	unlock := sync.OnceFunc(m.mu.Unlock)
	handedOn := false
	defer func() {
		if !handedOn { // There may have been a panic, after which the ledger loads a snapshot.
			unlock()
		}
	}()
	effects, digest := m.state.Begin(block, entries)
	m.rules.Store(int32(m.state.Seating().Rules()))
	finish := func() {
		m.state.Finish(effects)
		unsaved(effects)
		unlock()
		m.announce(entries, effects)
	}
	if len(effects.Bundles) == 0 || effects.Amended {
		finish()
		return digest
	}
	m.moves.Decided(effects.Bundles)
	handedOn = true
	m.finishing.Go(finish)
	return digest
}

// Wait returns once the last block has been applied whole, and announced.
func (m *Machine) Wait() { m.finishing.Wait() }

func (m *Machine) announce(entries [][]byte, effects *state.Effects) {
	if len(entries) > 0 { // An empty block decides nothing.
		m.blockAt.Store(new(time.Now()))
	}
	m.applied(effects)
	m.moves.Applied(effects.Moves)
	m.blocks.Notify()
	for i, entry := range entries {
		m.wake(sha256.Sum256(entry), effects.Outcomes[i])
	}
}

func (m *Machine) Save(w io.Writer) (err error) {
	m.view(func(s *state.State) { err = s.Save(w) })
	return err
}

func (m *Machine) Freeze() (save func(io.Writer) error) {
	m.view(func(s *state.State) { save = s.Freeze() }) // Readers use nothing that this changes.
	return save
}

func (m *Machine) Size() (size int) {
	m.view(func(s *state.State) { size = s.Size() })
	return size
}

// Load loads a snapshot, or the origin of an era, or the first state if r is empty.
func (m *Machine) Load(r io.Reader) error {
	s, err := recovery.LoadState(m.known, r)
	if err != nil {
		return err
	}
	m.Wait()
	m.mu.Lock()
	m.state = s
	m.rules.Store(int32(s.Seating().Rules()))
	m.network.Store(s.Network())
	m.mu.Unlock()
	m.applied(nil)
	return nil
}

func (m *Machine) Census() (census []byte) {
	m.view(func(s *state.State) { census = s.Census() })
	return census
}

func (m *Machine) Check(saved io.Reader) ([]byte, error) {
	s, err := recovery.LoadState(m.known, saved)
	if err != nil {
		return nil, err
	}
	return s.Census(), nil
}

func (m *Machine) Rules() int { return int(m.rules.Load()) }

func (m *Machine) Upgraded() (is bool) {
	m.view(func(s *state.State) { is = s.Upgraded() })
	return is
}

func (m *Machine) Reconcile(confirmed func([]byte) bool) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.state.Reconcile(confirmed)
}

// Blocks fires after each block has been applied.
func (m *Machine) Blocks() *host.Notifier { return &m.blocks }

// BlockAge returns the time since the last block that had entries.
func (m *Machine) BlockAge() time.Duration { return time.Since(*m.blockAt.Load()) }
