//go:build unix

package host

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// supersede calls replace, which must durably take the name path from a stamp. A backup made of hard
// links has that very file and no copy, so if the file still has a name it is then spoilt, by adding to its end.
// It has a second name here meanwhile, so that the next call can finish what a crash has cut short.
func supersede(path string, replace func() error) error {
	held := heldName(path)
	if err := spoilHeld(held, path); err != nil {
		return err
	}
	old, err := openStamp(path)
	if err != nil {
		return replace()
	}
	defer old.Close()
	if hasName(old, 2) && os.Link(path, held) == nil {
		defer os.Remove(held)
	}
	if err := replace(); err != nil || !hasName(old, 1) {
		return err
	}
	return spoil(old)
}

func heldName(path string) string { return filepath.Join(filepath.Dir(path), tempPrefix(path)+"held") }

func openStamp(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_APPEND|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
}

// hasName reports whether a file has at least so many.
func hasName(f *os.File, names uint64) bool {
	info, err := f.Stat()
	return err == nil && uint64(info.Sys().(*syscall.Stat_t).Nlink) >= names
}

func spoil(f *os.File) error {
	_, err := f.WriteString(spoilt)
	return errors.Join(err, f.Sync())
}

// spoilHeld removes any second name that a crash has left. It first spoils that file, unless it is still the one at path.
func spoilHeld(held, path string) error {
	old, err := openStamp(held)
	if err != nil {
		return nil // Nearly always there is none.
	}
	defer old.Close()
	was, _ := old.Stat()
	present, _ := os.Stat(path)
	if !os.SameFile(was, present) {
		if err := spoil(old); err != nil {
			return err
		}
	}
	return os.Remove(held)
}
