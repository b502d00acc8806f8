package relay

import (
	"os"
	"path/filepath"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
)

// answered keeps a carrier.Carryover on disk. There is no file until the network's time has been set back.
type answered struct {
	*carrier.Carryover
	path    string // empty for none
	disk    *host.Faults
	unsaved bool
}

func loadAnswered(dir string, disk *host.Faults) *answered {
	a := &answered{disk: disk}
	var saved []byte
	if dir != "" {
		a.path = filepath.Join(dir, "data", "answered")
		saved, _ = os.ReadFile(a.path)
	}
	a.Carryover = carrier.NewCarryover(saved)
	return a
}

// save makes any new IDs durable. If that fails, the relay is unhealthy until a later call succeeds. Calls must not overlap.
func (a *answered) save() {
	if a.unsaved = a.Collect() || a.unsaved; !a.unsaved || a.path == "" {
		return
	}
	err := a.disk.Try(func() error { return host.WriteFile(a.path, a.Bytes(), 0o600) })
	a.disk.Note(a.path, err)
	a.unsaved = err != nil
}
