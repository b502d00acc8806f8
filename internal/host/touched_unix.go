//go:build unix

package host

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Touched returns what changes whenever a file is written, moved or replaced, and what no copy can keep. It is empty if that is unknown.
func Touched(path string) string {
	var s unix.Stat_t
	if unix.Stat(path, &s) != nil {
		return ""
	}
	return fmt.Sprintf("%s, changed %d.%09d", birth(path), s.Ctim.Sec, s.Ctim.Nsec)
}
