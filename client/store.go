package client

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/hopscotch/internal/host"
)

// A Store keeps a Client's state, which is secret, between runs.
type Store interface {
	// Load returns what was last saved, or nothing if nothing was.
	Load() ([]byte, error)
	// Save replaces it. Once Save has returned nil the bytes survive a power
	// cut; otherwise Load returns the old bytes or the new, never a mixture.
	Save([]byte) error
}

// Dir is a Store in the named directory, which is made if need be.
type Dir string

func (d Dir) file() string { return filepath.Join(string(d), "wallet") }

// Load implements Store.
func (d Dir) Load() ([]byte, error) {
	b, err := os.ReadFile(d.file())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return b, err
}

// Save implements Store. It also removes the old wallets that crashes have left in temporary files.
func (d Dir) Save(b []byte) error {
	host.RemoveLeftovers(d.file())
	return host.WriteFile(d.file(), b, 0o600)
}

// ReadOnly returns a Store that loads from s and saves nothing, so that one
// Client can make a Lookup while another is connected.
func ReadOnly(s Store) Store { return readOnly{s} }

type readOnly struct{ Store }

func (readOnly) Save([]byte) error { return nil }
