//go:build !linux

package host

import "errors"

// FreeBytes returns the room that is left on the disk that has path, if that is known.
func FreeBytes(string) (free int64, known bool) { return 0, false }

// SameDisk reports whether two paths are known to be in one file system.
func SameDisk(_, _ string) bool { return false }

// Allocate makes a file at least so long, and has its disk set that room aside.
func Allocate(string, int64) error { return errors.ErrUnsupported }
