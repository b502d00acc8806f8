package council

import (
	"context"
	"crypto/sha256"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// resubmitAfter is how long an entry is awaited before it is taken to be lost.
const resubmitAfter = 1500 * time.Millisecond

// A machine shares the state between the ledger, which changes it, and the
// handlers, which read it and wait for their entries.
type machine struct {
	known   *record.Network // has the roster that began the ledger's era
	applied func(*state.Effects)
	network atomic.Pointer[record.Network] // the state's
	blocks  host.Notifier
	blockAt atomic.Pointer[time.Time]

	mu    sync.RWMutex
	state *state.State

	waitMu  sync.Mutex
	waiting map[[sha256.Size]byte][]chan state.Outcome // bounded by maxWaiting
}

func newMachine(known *record.Network, s *state.State, applied func(*state.Effects)) *machine {
	m := &machine{known: known, applied: applied, state: s, waiting: map[[sha256.Size]byte][]chan state.Outcome{}}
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

func (m *machine) Members() (version uint64, keys []ledger.Key) {
	roster := m.network.Load().Roster()
	for _, member := range roster.Members {
		keys = append(keys, ledger.Key(member.ConsensusKey))
	}
	return uint64(roster.Version), keys
}

func (m *machine) Apply(block [32]byte, entries [][]byte) []byte {
	effects, digest := m.apply(block, entries)
	m.blockAt.Store(new(time.Now()))
	m.applied(effects)
	m.blocks.Notify()

	// Nobody is woken under the lock, or a block's thousands would all queue for it.
	waiters := make([][]chan state.Outcome, len(entries))
	m.waitMu.Lock()
	for i, entry := range entries {
		id := sha256.Sum256(entry)
		waiters[i] = m.waiting[id]
		delete(m.waiting, id)
	}
	m.waitMu.Unlock()
	for i := range entries {
		for _, c := range waiters[i] {
			c <- effects.Outcomes[i]
		}
	}
	return digest
}

func (m *machine) apply(block record.Hash, entries [][]byte) (*state.Effects, []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.state.Apply(block, entries)
}

func (m *machine) Save(w io.Writer) (err error) {
	m.view(func(s *state.State) { err = s.Save(w) })
	return err
}

func (m *machine) Load(r io.Reader) error {
	data, err := io.ReadAll(r) // from a file that the council has agreed on
	if err != nil {
		return err
	}
	s, err := state.New(m.known.Rosters(0)[0])
	if len(data) > 0 {
		s, err = state.Load(m.known, data)
	}
	if err != nil {
		return err
	}
	if first := m.known.AtEraStart().Roster(); first.Origin == sha256.Sum256(data) {
		if err := s.BeginEra(first); err != nil {
			return err
		}
	}
	m.mu.Lock()
	m.state = s
	m.network.Store(s.Network())
	m.mu.Unlock()
	m.applied(nil)
	return nil
}

// expect returns where an entry's outcome will come, and a function to call
// if it is no longer wanted before it has come.
func (m *machine) expect(entry []byte) (<-chan state.Outcome, func()) {
	id, c := sha256.Sum256(entry), make(chan state.Outcome, 1)
	m.waitMu.Lock()
	defer m.waitMu.Unlock()
	m.waiting[id] = append(m.waiting[id], c)
	return c, func() {
		m.waitMu.Lock()
		defer m.waitMu.Unlock()
		if m.waiting[id] = slices.DeleteFunc(m.waiting[id], func(o chan state.Outcome) bool { return o == c }); len(m.waiting[id]) == 0 {
			delete(m.waiting, id)
		}
	}
}

// decide has the council apply an entry, and returns how that went.
func (m *member) decide(ctx context.Context, e *state.Entry) (_ state.Outcome, err error) {
	entry := wire.Marshal(e)
	outcome, forget := m.machine.expect(entry)
	defer func() {
		if err != nil {
			forget()
		}
	}()
	for {
		// In a crowd home requests wait for room, and leave some for what the members and portals say.
		block := m.machine.blocks.Next()
		if e.HomeRequest == nil || !m.ledger.Crowded() {
			if err := m.ledger.Submit(entry); err != nil {
				return state.Outcome{}, err
			}
			block = nil
		}
		select {
		case o := <-outcome:
			return o, nil
		case <-block:
		case <-time.After(resubmitAfter):
		case <-ctx.Done():
			return state.Outcome{}, ctx.Err()
		}
	}
}
