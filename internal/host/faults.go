package host

import (
	"fmt"
	"maps"
	"slices"
	"sync"
)

// Faults remembers which of a role's files are failing, so that success with one does
// not hide the failure of another. Its zero value is ready, and it is safe for concurrent use.
type Faults struct {
	mu      sync.Mutex
	failing map[string]error
}

// Note records the latest result for a name. Nil clears it.
func (f *Faults) Note(name string, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil {
		delete(f.failing, name)
		return
	}
	if f.failing == nil {
		f.failing = map[string]error{}
	}
	f.failing[name] = err
}

// Check is a health check. It names one of the faults, if there are any.
func (f *Faults) Check() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.failing) == 0 {
		return nil
	}
	return fmt.Errorf("the disk is failing or full: %w", f.failing[slices.Min(slices.Collect(maps.Keys(f.failing)))])
}
