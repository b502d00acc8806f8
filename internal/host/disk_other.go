//go:build !linux

package host

import (
	"errors"
	"time"
)

// FreeBytes returns the room that is left on the disk that has path, if that is known.
func FreeBytes(string) (free int64, known bool) { return 0, false }

// SameDisk reports whether two paths are known to be in one file system.
func SameDisk(_, _ string) bool { return false }

// Born returns when a file was made, if its disk tells that. Here a copy may keep that date.
func Born(string) (_ time.Time, known bool) { return time.Time{}, false }

// Allocate makes a file at least so long, and has its disk set that room aside.
func Allocate(string, int64) error { return errors.ErrUnsupported }
