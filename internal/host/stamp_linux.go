package host

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birth returns when a file was made or, where the system does not tell that, what else sets it apart from earlier ones.
func birth(path string) string {
	var s unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &s) == nil && s.Mask&unix.STATX_BTIME != 0 {
		return fmt.Sprintf("born %d.%09d", s.Btime.Sec, s.Btime.Nsec)
	}
	return incarnation(path)
}

// incarnation prefers a file's handle to its inode's number, which the next file is likely to be given.
func incarnation(path string) string {
	if handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW); err == nil {
		return fmt.Sprintf("handle %x", handle.Bytes())
	}
	var s unix.Stat_t
	if unix.Stat(path, &s) != nil {
		return ""
	}
	return fmt.Sprint("inode ", s.Ino)
}
