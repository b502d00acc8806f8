package recovery

import (
	"crypto/sha256"
	"io"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/revision2"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/record"
)

// Chain names the ledger of a network's newest era, within CometBFT's limit of 50 bytes.
func Chain(n *record.Network) string {
	era := n.EraID()
	return record.Sum("chain", era[:], n.Roster().Origin[:]).String()[:48]
}

// LoadState reads a snapshot, or the origin of known's newest era, or the first state if r is empty.
func LoadState(known *record.Network, r io.Reader) (*state.State, error) {
	data, err := io.ReadAll(r) // from a file that the council has agreed on
	if err != nil {
		return nil, err
	}
	if len(data) == 0 {
		return state.New(known.Rosters(0)[0])
	}
	s, err := state.Load(known, data)
	if first := known.AtEraStart().Roster(); err == nil && first.Origin == sha256.Sum256(data) {
		err = s.BeginEra(first)
	}
	return s, err
}

// replayed returns the state to which play brings a Machine.
func replayed(known *record.Network, play func(ledger.Machine) error) (*state.State, error) {
	present := &replay{known: known}
	m := ledger.Migrate(present, revision2.Open(known))
	defer m.Close()
	if err := play(m); err != nil {
		return nil, err
	}
	err := m.Sync()
	return present.state, err
}

// A replay is the ledger.Machine to which a backup's blocks are applied.
type replay struct {
	known *record.Network
	state *state.State
}

func (m *replay) Verify(entry []byte) error { return state.Verify(m.state.Network(), entry) }
func (m *replay) Upgraded() bool            { return m.state.Upgraded() }
func (m *replay) Save(w io.Writer) error    { return m.state.Save(w) }

func (m *replay) Load(r io.Reader) (err error) {
	m.state, err = LoadState(m.known, r)
	return err
}

func (m *replay) Members() (version uint64, keys []ledger.Key) {
	roster := m.state.Network().Roster()
	return uint64(roster.Version), ConsensusKeys(roster)
}

func (m *replay) Apply(block [32]byte, entries [][]byte) []byte {
	_, digest := m.state.Apply(block, entries)
	return digest
}
