package blocklog

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"example.com/hopscotch/internal/host"
)

// No home is given while too few witnesses can save, and their disks may fill together. So each keeps
// some room aside, and gives it up piece by piece. Its other files then fail, and its health says so.

const (
	reserveFile = "reserve"
	// It is an eighth of the log, within these bounds, so that it lasts about as long in any network.
	leastReserve, mostReserve = 1 << 20, 256 << 20
	// reserveStep is given up beyond what is to be written, for the disk's own needs.
	reserveStep = 16 << 10
)

type reserve struct {
	mu   sync.Mutex
	path string
}

// fill sets room aside for a log of so many bytes, if the disk has plenty.
func (r *reserve) fill(logged int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	size := min(max(logged/8, leastReserve), mostReserve)
	if free, known := host.FreeBytes(filepath.Dir(r.path)); known && free > 4*size {
		_ = host.Allocate(r.path, size) // or else with the next review
	}
}

// write makes a write of so many bytes. If the disk is full, it gives up that much room, and makes it again.
func (r *reserve) write(bytes int, write func() error) error {
	err := write()
	if !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	info, statErr := os.Stat(r.path)
	if statErr != nil || info.Size() < int64(bytes) || os.Truncate(r.path, max(0, info.Size()-int64(bytes)-reserveStep)) != nil {
		return err
	}
	return write()
}
