package host

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// birth returns when a file was made or, where the system does not tell that, what else sets it apart from earlier ones.
func birth(path string) string {
	if born, known := Born(path); known {
		return fmt.Sprintf("born %d.%09d", born.Unix(), born.Nanosecond())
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

// Born returns when a file was made, if its disk tells that.
func Born(path string) (_ time.Time, known bool) {
	var s unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &s)
	return time.Unix(s.Btime.Sec, int64(s.Btime.Nsec)), err == nil && s.Mask&unix.STATX_BTIME != 0
}
