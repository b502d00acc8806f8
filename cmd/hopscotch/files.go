package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/record"
)

// maxFile is far above any network file, and stops a wrong path from filling memory.
const maxFile = 64 << 20

// parseFile reads a file, and names it in any error.
func parseFile[T any](path string, parse func([]byte) (T, error)) (v T, err error) {
	f, err := os.Open(path)
	if err != nil {
		return v, err
	}
	defer f.Close()
	b, err := io.ReadAll(io.LimitReader(f, maxFile))
	if err != nil {
		return v, err
	}
	if v, err = parse(b); err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return v, err
}

func keyFile(dir string) string { return filepath.Join(dir, "key") }

// readSeed reads a secret key.
func readSeed(path string) (record.Seed, error) {
	return parseFile(path, func(text []byte) (seed record.Seed, err error) {
		if err := seed.UnmarshalText(bytes.TrimSpace(text)); err != nil {
			return seed, fmt.Errorf("the key is damaged (%w): restore it from a backup, or move it away to begin again with a new one", err)
		}
		return seed, nil
	})
}

// ensureSeed reads a secret key, or makes one if there is none. It never
// replaces one, however damaged.
func ensureSeed(path string) (record.Seed, error) {
	seed, err := readSeed(path)
	if errors.Is(err, fs.ErrNotExist) {
		seed = record.NewSeed()
		err = host.WriteFile(path, fmt.Appendf(nil, "%x\n", seed[:]), 0o600)
	}
	return seed, err
}

// listedSeed reads a key that the roster names, for which a new one will not do.
func listedSeed(path string) (record.Seed, error) {
	seed, err := readSeed(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("there is no key at %s: check the path, restore it from a backup, or make one with \"hopscotch keygen\"", path)
	}
	return seed, err
}

func readNetwork(path string) (*record.Network, error) {
	network, err := parseFile(path, record.ParseNetwork)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("there is no network file at %s: check the path, or get one with \"hopscotch fetch LINK\"", path)
	}
	return network, err
}

func printJSON(v any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(v)
}
