package portal

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
)

const saveCheckpointsEvery = 2 * time.Second

// checkpoints keeps the last checkpoint that each council member gave, to show it
// in the next Watch. If the whole council goes back to old disks, that is the proof.
// The portal need not verify them, since a member that lies spoils only its
// own. It is safe for concurrent use.
type checkpoints struct {
	path string
	log  *slog.Logger

	mu    sync.Mutex
	notes map[uint16][]byte // by member
}

func loadCheckpoints(path string, log *slog.Logger) *checkpoints {
	c := &checkpoints{path: path, log: log}
	file, _ := os.ReadFile(path)
	if json.Unmarshal(file, &c.notes) != nil || c.notes == nil {
		c.notes = map[uint16][]byte{}
	}
	return c
}

func (c *checkpoints) get(member uint16) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.notes[member]
}

func (c *checkpoints) put(member uint16, note []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.notes[member] = note
}

func (c *checkpoints) encode() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	file, _ := json.Marshal(c.notes) // which cannot fail for this type
	return file
}

// keep saves the notes as they change, until ctx ends.
func (c *checkpoints) keep(ctx context.Context) {
	saved := c.encode()
	for host.Sleep(ctx, saveCheckpointsEvery) {
		file := c.encode()
		if bytes.Equal(file, saved) {
			continue
		}
		err := host.MakeDir(filepath.Dir(c.path))
		if err == nil {
			err = host.WriteFile(c.path, file, 0o600)
		}
		if err != nil {
			c.log.Warn("cannot save the council's checkpoints; check the disk", "err", err)
		}
		saved = file
	}
}
