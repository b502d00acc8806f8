//go:build !unix

package host

import (
	"errors"
	"os"
	"path/filepath"
)

// supersede is as on Unix. But an open file cannot be replaced here, so the old one is held by a second name.
func supersede(path string, replace func() error) error {
	held := filepath.Join(filepath.Dir(path), tempPrefix(path)+"0")
	os.Remove(held) // left by a crash
	if os.Link(path, held) != nil {
		return replace()
	}
	defer os.Remove(held)
	if err := replace(); err != nil {
		return err
	}
	old, err := os.OpenFile(held, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return nil // The new stamp stands.
	}
	_, err = old.WriteString(spoilt)
	return errors.Join(err, old.Close())
}
