//go:build unix

package cli

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// noFollow keeps root from creating whatever another user has linked a name to.
const noFollow = syscall.O_NOFOLLOW

// BecomeOwner makes the rest of a command run as the owner of a role's directory, so that
// the role can read what the command writes there. Only root can become another user.
func BecomeOwner(dir string) error {
	info, err := os.Stat(dir)
	if err != nil {
		return err
	}
	return become(dir, info)
}

// BecomeMaker is BecomeOwner for a folder that another user may have replaced with a link.
// It becomes the link's owner, unless that is root.
func BecomeMaker(folder string) error {
	info, err := os.Lstat(folder)
	if err == nil && info.Sys().(*syscall.Stat_t).Uid == 0 {
		info, err = os.Stat(folder + "/.") // A file of root's may have been given the name.
	}
	if err != nil {
		return err
	}
	return become(folder, info)
}

func become(dir string, info os.FileInfo) error {
	owner := info.Sys().(*syscall.Stat_t)
	if int(owner.Uid) == os.Geteuid() {
		return nil
	}
	if err := errors.Join(syscall.Setgroups(nil), syscall.Setgid(int(owner.Gid)), syscall.Setuid(int(owner.Uid))); err != nil {
		return fmt.Errorf("%s belongs to user %d: run this as that user, or as root", dir, owner.Uid)
	}
	return nil
}
