//go:build unix

package cli

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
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

func ownerOf(path string) (*syscall.Stat_t, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	return info.Sys().(*syscall.Stat_t), nil
}

// checkOwner refuses root a directory of another user's, who could not read what root saved there.
func checkOwner(dir string) error {
	if maker, err := ownerOf(filepath.Join(dir, lockFile)); err == nil && maker.Uid == 0 {
		return nil // Root was the first to use it, so the state is root's.
	}
	if owner, err := ownerOf(dir); err == nil && os.Geteuid() == 0 && owner.Uid != 0 {
		return fmt.Errorf("%s belongs to user %d, who could not read what root saved there: run this as that user, or choose another directory with --dir", dir, owner.Uid)
	}
	return nil
}

// RunAsOwner is BecomeOwner for a child that has yet to start.
func RunAsOwner(cmd *exec.Cmd, dir string) error {
	owner, err := ownerOf(dir)
	if err != nil || int(owner.Uid) == os.Geteuid() {
		return err
	}
	if os.Geteuid() != 0 {
		return fmt.Errorf("%s belongs to user %d: run this as root", dir, owner.Uid)
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: owner.Uid, Gid: owner.Gid}}
	return nil
}

// ShareWithOwner gives a file the group of dir.
func ShareWithOwner(file, dir string) error {
	owner, err := ownerOf(dir)
	if err != nil {
		return err
	}
	return os.Lchown(file, -1, int(owner.Gid))
}

// Adopt gives a secret file to the owner of its directory alone. It refuses a link, which that owner may have made.
func Adopt(file string) error {
	owner, err := ownerOf(filepath.Dir(file))
	if err != nil {
		return err
	}
	f, err := os.OpenFile(file, os.O_RDONLY|noFollow|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	if info, err := f.Stat(); err != nil || !info.Mode().IsRegular() || info.Sys().(*syscall.Stat_t).Nlink != 1 {
		return fmt.Errorf("%s must be an ordinary file, with no other name", file)
	}
	return errors.Join(f.Chmod(0o600), f.Chown(int(owner.Uid), int(owner.Gid)))
}
