package atlas

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/wire"
)

// A Cache keeps one file for each epoch, so that a restart needs no council.
// What it loads must be verified again.
type Cache struct{ Dir, Prefix string }

func (c Cache) path(epoch uint32) string {
	return filepath.Join(c.Dir, fmt.Sprint(c.Prefix, epoch))
}

// Save stores v for an epoch.
func (c Cache) Save(epoch uint32, v wire.Coder) error {
	return host.WriteFile(c.path(epoch), wire.Marshal(v), 0o600)
}

// Remove forgets an epoch.
func (c Cache) Remove(epoch uint32) { os.Remove(c.path(epoch)) }

// Load passes each file to take, and removes those that it rejects.
func (c Cache) Load(take func(epoch uint32, file []byte) error) {
	entries, _ := os.ReadDir(c.Dir)
	for _, e := range entries {
		number, ok := strings.CutPrefix(e.Name(), c.Prefix)
		epoch, err := strconv.ParseUint(number, 10, 32)
		if !ok || err != nil {
			continue
		}
		if file, err := os.ReadFile(c.path(uint32(epoch))); err == nil && take(uint32(epoch), file) != nil {
			c.Remove(uint32(epoch))
		}
	}
}
