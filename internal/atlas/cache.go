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

// A cache keeps one file for each epoch, so that a restart needs no council.
// What it loads must be verified again.
type cache struct{ dir string }

const cachePrefix = "directory-"

func (c cache) path(epoch uint32) string {
	return filepath.Join(c.dir, fmt.Sprint(cachePrefix, epoch))
}

// save stores v for an epoch.
func (c cache) save(epoch uint32, v wire.Coder) error {
	return host.WriteFile(c.path(epoch), wire.Marshal(v), 0o600)
}

// remove forgets an epoch.
func (c cache) remove(epoch uint32) { os.Remove(c.path(epoch)) }

// load passes each file to take, and removes those that it rejects.
func (c cache) load(take func(epoch uint32, file []byte) error) {
	entries, _ := os.ReadDir(c.dir)
	for _, e := range entries {
		number, ok := strings.CutPrefix(e.Name(), cachePrefix)
		epoch, err := strconv.ParseUint(number, 10, 32)
		if !ok || err != nil {
			continue
		}
		if file, err := os.ReadFile(c.path(uint32(epoch))); err == nil && take(uint32(epoch), file) != nil {
			c.remove(uint32(epoch))
		}
	}
}
