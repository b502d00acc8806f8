package host

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birth returns a file's number, if it is on APFS, which uses none twice. Copies keep the date of birth here.
func birth(path string) string {
	var disk unix.Statfs_t
	var s unix.Stat_t
	if unix.Statfs(path, &disk) != nil || unix.ByteSliceToString(disk.Fstypename[:]) != "apfs" || unix.Stat(path, &s) != nil {
		return ""
	}
	return fmt.Sprint("inode ", s.Ino)
}
