package council

import (
	"context"
	"crypto/sha256"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// resubmitAfter is how long an entry is awaited before it is taken to be lost.
const resubmitAfter = 1500 * time.Millisecond

// A machine implements ledger.Large. It shares the state between the ledger,
// which changes it, and the handlers, which read it and wait for their entries.
type machine struct {
	known   *record.Network // has the roster that began the ledger's era
	applied func(*state.Effects)
	unsaved func(*state.Effects)           // if set, is told of a block's effects before anyone can see them
	network atomic.Pointer[record.Network] // the state's
	blocks  host.Notifier
	blockAt atomic.Pointer[time.Time]

	mu    sync.RWMutex
	state *state.State

	waitingMu sync.Mutex
	waiting   map[[sha256.Size]byte]*waiter // by the entry's hash; bounded by maxWaiting
}

var _ ledger.Large = (*machine)(nil)

// A waiter is shared by all the handlers that wait for one entry.
type waiter struct {
	handlers int // guarded by machine.waitingMu
	done     chan struct{}
	outcome  state.Outcome // set before done is closed
}

// expect starts a handler's wait for an entry. The handler must call leave.
func (m *machine) expect(id [sha256.Size]byte) *waiter {
	m.waitingMu.Lock()
	defer m.waitingMu.Unlock()
	if m.waiting[id] == nil {
		m.waiting[id] = &waiter{done: make(chan struct{})}
	}
	m.waiting[id].handlers++
	return m.waiting[id]
}

func (m *machine) leave(id [sha256.Size]byte, w *waiter) {
	m.waitingMu.Lock()
	defer m.waitingMu.Unlock()
	if w.handlers--; w.handlers == 0 && m.waiting[id] == w {
		delete(m.waiting, id)
	}
}

// wake gives an entry's outcome to those who wait for it.
func (m *machine) wake(id [sha256.Size]byte, outcome state.Outcome) {
	m.waitingMu.Lock()
	defer m.waitingMu.Unlock()
	if w := m.waiting[id]; w != nil {
		delete(m.waiting, id)
		w.outcome = outcome
		close(w.done)
	}
}

func newMachine(known *record.Network, s *state.State, applied func(*state.Effects)) *machine {
	m := &machine{known: known, applied: applied, state: s, waiting: map[[sha256.Size]byte]*waiter{}}
	m.network.Store(s.Network())
	m.blockAt.Store(new(time.Now()))
	return m
}

// view calls f, which must not block, with the committed state.
func (m *machine) view(f func(*state.State)) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	f(m.state)
}

func (m *machine) Verify(entry []byte) error { return state.Verify(m.network.Load(), entry) }

func (m *machine) VerifyAll(entries [][]byte) bool { return state.VerifyAll(m.network.Load(), entries) }

func (m *machine) Members() (version uint64, keys []ledger.Key) {
	roster := m.network.Load().Roster()
	return uint64(roster.Version), recovery.ConsensusKeys(roster)
}

func (m *machine) Apply(block [32]byte, entries [][]byte) []byte {
	effects, digest := m.apply(block, entries)
	if len(entries) > 0 { // An empty block decides nothing.
		m.blockAt.Store(new(time.Now()))
	}
	m.applied(effects)
	m.blocks.Notify()
	for i, entry := range entries {
		m.wake(sha256.Sum256(entry), effects.Outcomes[i])
	}
	return digest
}

func (m *machine) apply(block record.Hash, entries [][]byte) (*state.Effects, []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	effects, digest := m.state.Apply(block, entries)
	if m.unsaved != nil {
		m.unsaved(effects)
	}
	return effects, digest
}

func (m *machine) Save(w io.Writer) (err error) {
	m.view(func(s *state.State) { err = s.Save(w) })
	return err
}

func (m *machine) Freeze() (save func(io.Writer) error) {
	m.view(func(s *state.State) { save = s.Freeze() }) // Readers use nothing that this changes.
	return save
}

func (m *machine) Size() (size int) {
	m.view(func(s *state.State) { size = s.Size() })
	return size
}

// Load loads a snapshot, or the origin of an era, or the first state if r is empty.
func (m *machine) Load(r io.Reader) error {
	s, err := recovery.LoadState(m.known, r)
	if err != nil {
		return err
	}
	m.mu.Lock()
	m.state = s
	m.network.Store(s.Network())
	m.mu.Unlock()
	m.applied(nil)
	return nil
}

// verifyEntry is machine.Verify, but may wait a moment to do so in a batch.
func (m *member) verifyEntry(entry []byte) error {
	var e state.Entry
	if wire.Unmarshal(entry, &e) != nil || e.HomeRequest == nil {
		return m.machine.Verify(entry)
	}
	return m.signatures.Verify(m.roster(), state.CheckOf(m.machine.network.Load(), e.HomeRequest))
}

// A signedRequest is a client's.
type signedRequest interface {
	VerifyWith(record.Verifier, record.Hash) error
}

// verify checks a request's own signatures.
func (m *member) verify(q signedRequest) error {
	return m.signatures.Verify(m.roster(), func(v record.Verifier) error { return q.VerifyWith(v, m.Network.ID()) })
}

// decide submits an entry to the ledger until it is applied, and returns its outcome.
func (m *member) decide(ctx context.Context, e *state.Entry) (state.Outcome, error) {
	entry := wire.Marshal(e)
	id := sha256.Sum256(entry)
	w := m.machine.expect(id)
	defer m.machine.leave(id, w)
	for {
		m.ledger.AwaitReady(ctx)
		select {
		case <-w.done:
			return w.outcome, nil
		default:
		}
		block := m.machine.blocks.Next()
		// When the pool is nearly full, clients' requests wait, to leave room for members and portals.
		if e.HomeRequest == nil || !m.ledger.Crowded() {
			if err := m.ledger.SubmitWith(entry, m.verifyEntry); err != nil {
				return state.Outcome{}, err
			}
			block = nil
		}
		select {
		case <-w.done:
			return w.outcome, nil
		case <-block:
		case <-time.After(resubmitAfter):
		case <-ctx.Done():
			if block != nil {
				return state.Outcome{}, ledger.ErrFull
			}
			return state.Outcome{}, ctx.Err()
		}
	}
}
