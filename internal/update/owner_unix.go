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
