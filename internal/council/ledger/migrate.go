package ledger

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
)

// A chain may have begun under an earlier program, whose blocks mean something else. They are applied by that
// program's Machine, up to the first block that holds switchEntry. So consensus itself picks the height of the
// change, and it does not matter where each member stopped, or what it had voted for.

// switchEntry ends the earlier rules. The other entries of its block are ignored.
var switchEntry = []byte("\xffhopscotch: switch the rules")

// presentRules is added to the Machine's version after the switch, so that no waiting entry counts as verified.
const presentRules = 1 << 63

// An EarlierMachine applies blocks as an earlier program did. The present Machine must be able to load what it saves.
type EarlierMachine interface {
	Machine
	io.Closer
}

// Earlier is shown the first bytes of a saved state. It returns a Machine for it, or nil if the present one wrote it.
type Earlier func(head []byte) (EarlierMachine, error)

// Migrating is a Machine that follows a chain across the switch.
type Migrating struct {
	present Machine
	open    Earlier

	mu      sync.RWMutex
	earlier EarlierMachine // nil after the switch
}

// Migrate wraps present. Open may be nil. The caller must call Close.
func Migrate(present Machine, open Earlier) *Migrating {
	return &Migrating{present: present, open: open}
}

func (m *Migrating) before() EarlierMachine {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.earlier
}

func (m *Migrating) switched() bool { return m.before() == nil }

func (m *Migrating) use(earlier EarlierMachine) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.earlier != nil {
		m.earlier.Close()
	}
	m.earlier = earlier
}

// Close frees the earlier Machine. Only Load may be called afterwards.
func (m *Migrating) Close() {
	if earlier := m.before(); earlier != nil {
		earlier.Close()
	}
}

// Sync gives the present Machine the state as it stands. Before the switch, that is otherwise out of date.
func (m *Migrating) Sync() error {
	earlier := m.before()
	if earlier == nil {
		return nil
	}
	var saved bytes.Buffer
	if err := earlier.Save(&saved); err != nil {
		return err
	}
	return m.present.Load(&saved)
}

func (m *Migrating) Load(r io.Reader) (err error) {
	saved := bufio.NewReader(r)
	head, err := saved.Peek(16)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	var earlier EarlierMachine
	if m.open != nil {
		if earlier, err = m.open(head); err != nil {
			return err
		}
	}
	if m.use(earlier); earlier == nil {
		return m.present.Load(saved)
	}
	return earlier.Load(saved)
}

func (m *Migrating) Save(w io.Writer) error {
	if earlier := m.before(); earlier != nil {
		return earlier.Save(w)
	}
	return m.present.Save(w)
}

func (m *Migrating) VerifyAll(entries [][]byte) bool {
	large, ok := m.present.(Large)
	return ok && m.switched() && large.VerifyAll(entries)
}

// Freeze, Size and VerifyAll make a Large of any Machine.
func (m *Migrating) Freeze() func(io.Writer) error {
	if large, ok := m.present.(Large); ok && m.switched() {
		return large.Freeze()
	}
	var saved bytes.Buffer
	failed := m.Save(&saved)
	return func(w io.Writer) error {
		_, err := saved.WriteTo(w)
		return errors.Join(failed, err)
	}
}

func (m *Migrating) Size() int {
	if large, ok := m.present.(Large); ok && m.switched() {
		return large.Size()
	}
	return 0
}

func (m *Migrating) Members() (version uint64, keys []Key) {
	if earlier := m.before(); earlier != nil {
		return earlier.Members()
	}
	version, keys = m.present.Members()
	return version | presentRules, keys
}

func (m *Migrating) Verify(entry []byte) error {
	switch earlier := m.before(); {
	case earlier == nil:
		return m.present.Verify(entry)
	case isSwitch(entry):
		return nil
	default:
		return earlier.Verify(entry)
	}
}

// Apply panics if it cannot go on, as CometBFT does for a bad disk. The ledger is then reopened.
func (m *Migrating) Apply(block [32]byte, entries [][]byte) (digest []byte) {
	earlier := m.before()
	if earlier == nil {
		return m.present.Apply(block, entries)
	}
	if slices.ContainsFunc(entries, isSwitch) {
		m.mustSync()
		m.use(nil)
		return nil
	}
	was, _ := earlier.Members()
	digest = earlier.Apply(block, entries)
	if version, _ := earlier.Members(); version != was {
		m.mustSync() // The member reads the roster from the present Machine.
	}
	return digest
}

func (m *Migrating) mustSync() {
	if err := m.Sync(); err != nil {
		panic(err)
	}
}

func isSwitch(entry []byte) bool { return bytes.Equal(entry, switchEntry) }

// proposeSwitch offers switchEntry until it is decided.
func (e *engine) proposeSwitch() {
	if !e.migrating.switched() {
		_ = e.pool.submit("", e.height.Load(), switchEntry) // or else at the next step
	}
}
