package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

// The client runs as a user of its own, as under systemd or Tor, and is stopped.
func TestInviteAsRootLeavesTheWalletReadable(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("needs root")
	}
	n := startDemo(t)
	n.browse(n.client)
	n.end(syscall.SIGTERM, n.client)
	dir, err := os.MkdirTemp("", "hopscotch-client-")
	check(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	check(t, exec.Command("cp", "-a", n.client.Dir+"/.", dir).Run())
	check(t, exec.Command("chown", "-R", "65534:65534", dir).Run())
	_, err = hopscotch(t, "invite", "--dir", dir)
	check(t, err)
	if roots, err := exec.Command("find", dir, "-user", "0").Output(); err != nil || len(roots) > 0 {
		t.Errorf("these belong to root: %s (%v)", roots, err)
	}

	// The directory may also be root's, and open to the client's group.
	check(t, errors.Join(os.Chown(dir, 0, 65534), os.Chmod(dir, 0o770)))
	_, err = hopscotch(t, "invite", "--dir", dir)
	check(t, err)
	if roots, err := exec.Command("find", dir, "-mindepth", "1", "-user", "0").Output(); err != nil || len(roots) > 0 {
		t.Errorf("in a directory of root's, these belong to root: %s (%v)", roots, err)
	}

	// That user can put links in place of the wallet's folder and the lock.
	for _, owner := range []int{65534, 0} {
		trap, roots := filepath.Join(dir, fmt.Sprint("trap", owner)), t.TempDir()
		check(t, errors.Join(os.Mkdir(trap, 0o770), os.Chown(trap, owner, 65534), os.Chmod(trap, 0o770)))
		for name, target := range map[string]string{"data": roots, "lock": filepath.Join(roots, "made")} {
			check(t, errors.Join(os.Symlink(target, filepath.Join(trap, name)), os.Lchown(filepath.Join(trap, name), 65534, 65534)))
		}
		_, err = hopscotch(t, "invite", "--dir", trap)
		if made, _ := os.ReadDir(roots); err == nil || len(made) > 0 {
			t.Errorf("in a directory of user %d's, it followed a link as root, and made %v (%v)", owner, made, err)
		}
	}

	// Or it can give a folder of root's, such as lost+found, the name of the wallet's.
	trap, made := filepath.Join(dir, "trap"), filepath.Join(t.TempDir(), "made")
	check(t, errors.Join(os.MkdirAll(filepath.Join(trap, "data"), 0o700), os.Chown(trap, 65534, 65534), os.Symlink(made, filepath.Join(trap, "lock"))))
	_, err = hopscotch(t, "invite", "--dir", trap)
	if _, missing := os.Stat(made); err == nil || missing == nil {
		t.Errorf("beside a folder of root's, it followed a link as root (%v)", err)
	}

	picture := filepath.Join(t.TempDir(), "link.png")
	check(t, os.WriteFile(picture, nil, 0o644))
	_, err = hopscotch(t, "invite", "--dir", dir, "--again", "--png", picture)
	check(t, err)
	if info, err := os.Stat(picture); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("others can read the picture, or: %v", err)
	}

	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	check(t, err)
	defer full.Close()
	for _, args := range [][]string{{"invite", "--again"}, {"lookup"}, {"lookup", "--json"}} {
		cmd := exec.CommandContext(t.Context(), binary(t, args[0]), append(args, "--dir", dir)...)
		if cmd.Stdout = full; cmd.Run() == nil {
			t.Errorf("%v printed nothing, and succeeded", args)
		}
	}
}

// "invite" runs a client while it solves the friend's puzzle. One that cannot dial its relay pays to leave it.
func TestInviteSendsUDPThroughItsProxy(t *testing.T) {
	s := startWithRealPuzzles(t, "HOPSCOTCH_CARRIER=udp")
	user, proxy := s.newcomerWithCap("4h"), newWiretap(t)
	s.browse(user)
	s.end(syscall.SIGTERM, user)
	// The puzzle outlasts the test.
	spawn(t, filepath.Join(user.Dir, "invite.log"), nil, binary(t, "invite"), "invite", "--dir", user.Dir, "--effort", "256", "--proxy", proxy.url)
	eventually(t, "it dials its relay", func() error {
		proxy.mu.Lock()
		defer proxy.mu.Unlock()
		if !slices.ContainsFunc(proxy.flows, func(f *flow) bool { return f.udp && f.down.Len() > 0 }) {
			return errors.New("the proxy has carried no datagram to it")
		}
		return nil
	})
	if said, err := hopscotch(t, "status", "--dir", user.Dir); err == nil {
		t.Errorf("no proxy is running, and status says: %s", said)
	}
}
