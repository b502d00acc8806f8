package host

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birth returns when a file was made or, where the file system does not keep that, its inode's number.
func birth(path string) string {
	var s unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_INO, &s); err != nil {
		return ""
	}
	if s.Mask&unix.STATX_BTIME != 0 {
		return fmt.Sprintf("born %d.%09d", s.Btime.Sec, s.Btime.Nsec)
	}
	return fmt.Sprint("inode ", s.Ino)
}
