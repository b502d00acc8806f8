package host

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

// hungAfter is how long a disk may take over one change before it counts as failing.
const hungAfter = 15 * time.Second

var errHung = errors.New("it has not finished a write for a long time")

// Faults remembers which of a role's files are failing, so that success with one does
// not hide the failure of another. Its zero value is ready, and it is safe for concurrent use.
type Faults struct {
	mu      sync.Mutex
	failing map[string]error
	hung    int      // changes that Try has given up on, and that are still under way
	ending  Notifier // see GiveUp
}

// Try makes a change to the disk, and fails if that hangs. The change may then still take effect, as
// after any failed write, but never after a later one: until it ends, Try fails at once, and so does Check.
// Its goroutine cannot be stopped, so change must share nothing that the caller will alter.
func (f *Faults) Try(change func() error) error {
	ending := f.ending.Next()
	if f.Hung() {
		return errHung
	}
	result, abandoned := make(chan error), make(chan struct{})
	go func() {
		err := change()
		select {
		case result <- err:
		case <-abandoned:
			f.countHung(-1)
		}
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(hungAfter):
	case <-ending:
	}
	f.countHung(1)
	close(abandoned)
	return errHung
}

// GiveUp takes the disk to have hung for good, so that every Try fails at once. It is for a role that can wait no longer to stop.
func (f *Faults) GiveUp() {
	f.countHung(1)
	f.ending.Notify()
}

// Hung reports whether a change that Try has given up on is still under way.
func (f *Faults) Hung() bool { return f.countHung(0) > 0 }

func (f *Faults) countHung(more int) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.hung += more
	return f.hung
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
	if f.hung > 0 {
		return fmt.Errorf("the disk is failing: %w", errHung)
	}
	if len(f.failing) == 0 {
		return nil
	}
	return fmt.Errorf("the disk is failing or full: %w", f.failing[slices.Min(slices.Collect(maps.Keys(f.failing)))])
}
