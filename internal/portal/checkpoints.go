package portal

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.com/hopscotch/internal/host"
)

// The portal keeps the last checkpoint that each council member gave it, and shows it
// in the next Watch. If the whole council goes back to old disks, that is the proof.
// It need not verify them, since a member that lies spoils only its own.

const saveCheckpointEvery = 2 * time.Second

func (p *portal) checkpointFile(m *member) string {
	return filepath.Join(p.Dir, "data", fmt.Sprint("checkpoint-", m.ID))
}

func (p *portal) loadCheckpoint(m *member) {
	saved, _ := os.ReadFile(p.checkpointFile(m)) // the portal works as well without
	m.checkpoint.Store(&saved)
}

// keepCheckpoint is apart from watch, so that no notice waits for the disk.
func (p *portal) keepCheckpoint(ctx context.Context, m *member) {
	var saved []byte
	for host.Sleep(ctx, saveCheckpointEvery) {
		if latest := *m.checkpoint.Load(); !bytes.Equal(latest, saved) {
			saved = latest
			if err := host.WriteFile(p.checkpointFile(m), latest, 0o600); err != nil {
				p.Log.Warn("cannot save the council's checkpoint; check the disk", "err", err)
			}
		}
	}
}
