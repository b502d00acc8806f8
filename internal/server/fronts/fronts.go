// Package fronts spreads the fronts that gateways sign: from a gateway's directory to its process, from there to the
// council, and so to other gateways and to portals. While the council is down they go to those directly. It trusts only signatures.
// A [Reserve] replaces the fronts that are blocked.
package fronts

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// With the 45 s for which a client may not ask its portal, these stay under a minute.
const loadEvery, askEvery = time.Second, 10 * time.Second

func file(dir string) string { return filepath.Join(dir, "fronts") }

// Save makes a gateway's fronts durable in its directory.
func Save(dir string, f record.Fronts) error {
	return host.WriteFile(file(dir), wire.Marshal(&f), 0o644)
}

func read(dir string) (f record.Fronts, err error) {
	saved, err := os.ReadFile(file(dir))
	if err == nil {
		err = wire.Unmarshal(saved, &f)
	}
	return f, err
}

// Load adds to n any fronts in a gateway's directory. It fails if there are some that do not count.
func Load(dir string, n *record.Network) error {
	f, err := read(dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err == nil {
		n.AddFronts(f)
		if slices.ContainsFunc(n.Fronts(), func(used record.Fronts) bool { return used.Signature == f.Signature }) {
			return nil
		}
	}
	return errors.Join(errors.New(`the fronts in its directory are damaged or outdated: fetch the network file, and run "hopscotchd fronts" again`), err)
}
