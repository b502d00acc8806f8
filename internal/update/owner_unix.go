//go:build unix

package update

import (
	"os"
	"syscall"
)

// ownedLike reports whether a file belongs to this user, or to the owner of another.
func ownedLike(file, other os.FileInfo) bool {
	owner := file.Sys().(*syscall.Stat_t).Uid
	return int(owner) == os.Geteuid() || owner == other.Sys().(*syscall.Stat_t).Uid
}

// copyOwner gives a file that root has made the owner of another.
func copyOwner(from, to string) error {
	var old syscall.Stat_t
	err := syscall.Stat(from, &old)
	if err == nil && os.Geteuid() == 0 && old.Uid+old.Gid != 0 {
		err = os.Lchown(to, int(old.Uid), int(old.Gid))
	}
	return err
}
