package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
)

// maxFile is far above any network file, and stops a wrong path from filling memory.
const maxFile = 64 << 20

// ParseFile reads a file of text, and names it in any error. If there is no such file, it gives the advice.
func ParseFile[T any](path string, parse func([]byte) (T, error), advice string) (v T, err error) {
	b, err := host.ReadText(path, maxFile)
	if errors.Is(err, fs.ErrNotExist) {
		return v, fmt.Errorf("%s: %w: check the path, or %s", path, fs.ErrNotExist, advice)
	} else if err != nil {
		return v, err
	}
	if v, err = parse(b); err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return v, err
}

// KeyFile is where a role keeps its secret key.
func KeyFile(dir string) string { return filepath.Join(dir, "key") }

// ReadKey reads a secret key that must already exist, because the roster lists it.
func ReadKey(path string) (record.Seed, error) {
	return ParseFile(path, func(text []byte) (seed record.Seed, err error) {
		if err := seed.UnmarshalText(bytes.TrimSpace(text)); err != nil {
			return seed, fmt.Errorf("the key is damaged (%w): restore it from a backup, or move it away to begin again with a new one", err)
		}
		return seed, nil
	}, `restore the key from a backup, or make one with "hopscotchd keygen"`)
}

// EnsureKey reads a secret key, or makes one if there is none. It never
// replaces one, however damaged.
func EnsureKey(path string) (record.Seed, error) {
	seed, err := ReadKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		seed = record.NewSeed()
		err = host.CreateFile(path, fmt.Appendf(nil, "%x\n", seed[:]), 0o600)
	}
	if errors.Is(err, fs.ErrExist) { // Another process has just made one, and may not have synced its name yet.
		seed, err = ReadKey(path)
		err = errors.Join(err, host.SyncDir(filepath.Dir(path)))
	}
	return seed, err
}
