// Command hopscotch-replay applies blocks by the rules of protocol revision 2, for the hopscotchd that started it.
// It is compiled in that revision's tree, by deploy/build-replay. It opens no file or socket.
package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"net/rpc"
	"os"
	"os/signal"
	"sync"
	"syscall"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

type Block struct {
	Hash    [32]byte
	Entries [][]byte
}

type Saved struct {
	Rosters [][]byte
	State   []byte
}

type Result struct {
	Digest  []byte
	Version uint64
	Members []record.Key
}

type Machine struct {
	mu    sync.RWMutex
	state *state.State
}

// Load takes a snapshot, or the origin of an era. It must be called first.
func (m *Machine) Load(s Saved, r *Result) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	known, err := network(s.Rosters)
	if err != nil {
		return err
	}
	if m.state, err = state.Load(known, s.State); err != nil {
		return err
	}
	if first := known.AtEraStart().Roster(); first.Origin == sha256.Sum256(s.State) {
		err = m.state.BeginEra(first)
	}
	m.describe(r)
	return err
}

// network follows the rosters for as long as this revision can read them.
func network(rosters [][]byte) (known *record.Network, err error) {
	for _, data := range rosters {
		var r record.Roster
		if wire.Unmarshal(data, &r) != nil {
			break
		}
		if known == nil {
			if known, err = record.NewNetwork(r); err != nil {
				return nil, err
			}
		} else if known.Extend(r) != nil {
			break
		}
	}
	if known == nil {
		return nil, errors.New("the network was founded by a later revision")
	}
	return known, nil
}

func (m *Machine) Apply(b Block, r *Result) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	_, r.Digest = m.state.Apply(b.Hash, b.Entries)
	m.describe(r)
	return nil
}

func (m *Machine) describe(r *Result) {
	roster := m.state.Network().Roster()
	r.Version = uint64(roster.Version)
	for _, member := range roster.Members {
		r.Members = append(r.Members, member.ConsensusKey)
	}
}

func (m *Machine) Verify(entry []byte, _ *bool) error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return state.Verify(m.state.Network(), entry)
}

func (m *Machine) Save(_ bool, saved *[]byte) error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	var b bytes.Buffer
	err := m.state.Save(&b)
	*saved = b.Bytes()
	return err
}

func main() {
	signal.Ignore(os.Interrupt, syscall.SIGTERM) // It ends with its input, once its parent has no more need of it.
	if err := rpc.Register(new(Machine)); err != nil {
		panic(err)
	}
	rpc.ServeConn(struct {
		io.ReadCloser
		io.Writer
	}{os.Stdin, os.Stdout})
}
