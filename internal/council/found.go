package council

import (
	"bytes"
	"path/filepath"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/record"
)

type (
	// A Founding is a population for a test network to begin with.
	Founding = state.Founding
	// A FoundingRelay is what a portal would have reported of a relay.
	FoundingRelay = state.FoundingRelay
	// A Genesis is a Founding that has been seated. It is plain data.
	Genesis struct{ state.Genesis }
)

// Found seats a population offline. The same Founding gives the same Genesis.
func Found(f Founding) (*Genesis, error) {
	g, err := state.Found(f)
	if err != nil {
		return nil, err
	}
	return &Genesis{*g}, nil
}

// Install makes g what the member in dir starts from. It must be done for every
// member, with the same seeds, before any of them runs.
func (g *Genesis) Install(dir string, n *record.Network, seeds []record.Seed) error {
	s, err := g.State(n, seeds)
	if err != nil {
		return err
	}
	var origin bytes.Buffer
	if err := s.Save(&origin); err != nil {
		return err
	}
	return ledger.Found(filepath.Join(dir, ledgerDir), origin.Bytes())
}
