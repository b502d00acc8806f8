//go:build unix

package cli

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// BecomeOwner makes the rest of a command run as the owner of a role's directory, so that
// the role can read what the command writes there. Only root can become another user.
func BecomeOwner(dir string) error {
	info, err := os.Stat(dir)
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	if int(owner.Uid) == os.Geteuid() {
		return nil
	}
	if err := errors.Join(syscall.Setgroups(nil), syscall.Setgid(int(owner.Gid)), syscall.Setuid(int(owner.Uid))); err != nil {
		return fmt.Errorf("%s belongs to user %d: run this as that user, or as root", dir, owner.Uid)
	}
	return nil
}
