// Package revision2 opens a ledger or a backup that protocol revision 2 wrote.
//
// Such a ledger is a snapshot and the blocks after it, and only that revision's rules give those blocks their
// meaning. The rules are not kept here: deploy/build-replay compiles them from the repository's history, with
// _replay/main.go, into a program that ships beside hopscotchd. This package runs that program, and trusts it.
package revision2

import (
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

const program = "hopscotch-replay"

// A saved state begins with a u64, and then its format.
const formatAt, format = 8, 1

// Open returns the ledger.Earlier for a network's states.
func Open(known *record.Network) ledger.Earlier {
	return func(head []byte) (ledger.EarlierMachine, error) {
		if len(head) <= formatAt || head[formatAt] != format {
			return nil, nil
		}
		m, err := start(known)
		if err != nil {
			return nil, metrics.Public(fmt.Sprintf("the ledger is from an earlier version: put the release's %s beside hopscotchd, or build it with deploy/build-replay (%v)", program, err))
		}
		return m, nil
	}
}

// These are as in _replay/main.go.
type (
	block struct {
		Hash    [32]byte
		Entries [][]byte
	}
	saved struct {
		Rosters [][]byte
		State   []byte
	}
	result struct {
		Digest  []byte
		Version uint64
		Members []ledger.Key
	}
)

type machine struct {
	known *record.Network
	calls *rpc.Client
	close func() error
	last  atomic.Pointer[result]
}

// start runs the program, which ends when its input does.
func start(known *record.Network) (*machine, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(filepath.Join(filepath.Dir(self), program))
	cmd.Stderr = os.Stderr
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	m := &machine{known: known, calls: rpc.NewClient(struct {
		io.Reader
		io.WriteCloser
	}{out, in})}
	m.close = sync.OnceValue(func() error { return errors.Join(m.calls.Close(), cmd.Wait()) })
	m.last.Store(new(result))
	return m, nil
}

func (m *machine) Close() error { return m.close() }

func (m *machine) change(method string, arg any) ([]byte, error) {
	r := new(result)
	if err := m.calls.Call("Machine."+method, arg, r); err != nil {
		return nil, fmt.Errorf("%s: %w", program, err)
	}
	m.last.Store(r)
	return r.Digest, nil
}

func (m *machine) Load(r io.Reader) (err error) {
	var s saved
	if s.State, err = io.ReadAll(r); err != nil {
		return err
	}
	for _, roster := range m.known.Rosters(0) {
		s.Rosters = append(s.Rosters, wire.Marshal(&roster))
	}
	_, err = m.change("Load", s)
	return err
}

func (m *machine) Apply(hash [32]byte, entries [][]byte) []byte {
	digest, err := m.change("Apply", block{hash, entries})
	if err != nil {
		panic(err) // see ledger.Migrating.Apply
	}
	return digest
}

func (m *machine) Members() (uint64, []ledger.Key) {
	r := m.last.Load()
	return r.Version, r.Members
}

func (m *machine) Verify(entry []byte) error { return m.calls.Call("Machine.Verify", entry, new(bool)) }

func (m *machine) Save(w io.Writer) error {
	var state []byte
	if err := m.calls.Call("Machine.Save", true, &state); err != nil {
		return fmt.Errorf("%s: %w", program, err)
	}
	_, err := w.Write(state)
	return err
}
