package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/tier"
)

// The guide's only advice for one server is to "back up the whole directory while it is stopped". The portal's
// checkpoint is in that directory too, so when the backup is put back nothing notices, and spent vouchers are good again.
func TestAOneServerBackupSpendsNoVoucherTwice(t *testing.T) {
	tier.Slow(t)
	for name, putBack := range map[string]bool{"control, only restarted": false, "backup put back": true} {
		t.Run(name, func(t *testing.T) {
			s := startOneServer(t)
			s.end(syscall.SIGTERM, s.client)
			invitation := strings.TrimSpace(string(read(t, save(t, "invite", "--dir", s.client.Dir))))
			roles, backup := s.all("council", "gateway", "node", "portal", "relay"), t.TempDir()
			s.stop()
			for _, m := range roles {
				check(t, exec.Command("cp", "-a", m.Dir, backup).Run())
			}
			s.start()
			first := s.unableToSolve(invitation)
			s.browse(first)

			s.stop()
			for _, m := range roles {
				if putBack {
					check(t, os.RemoveAll(m.Dir))
					check(t, exec.Command("cp", "-a", filepath.Join(backup, m.Role), m.Dir).Run())
				}
			}
			s.start()
			if second := s.unableToSolve(invitation); onlineWithin(10*time.Second, second) {
				t.Errorf("one voucher has bought two identities, in homes %x and %x, and the council's health is %q",
					s.walletOf(first).Identity.Home.ID, s.walletOf(second).Identity.Home.ID, healthOf(roles[0]))
			}
		})
	}
}

func TestOneServerGoesOnFromACopyAsItsOperatorSays(t *testing.T) {
	for _, way := range []string{"go-ahead", "restore"} {
		t.Run(way, func(t *testing.T) {
			s := startOneServer(t)
			council, backup := s.all("council")[0], filepath.Join(t.TempDir(), "data")
			s.stop()
			for _, m := range s.all("council", "portal") {
				check(t, exec.Command("sh", "-c", `mv "$0" "$0.old" && cp -a "$0.old" "$0"`, m.Dir).Run())
			}
			s.start()
			check(t, contains(read(t, s.dir, "standalone", "standalone.log"), "STOPPED"))
			if way == "restore" {
				check(t, exec.Command("cp", "-a", filepath.Join(council.Dir, "data"), backup).Run())
				eventually(t, "the restore is declared", func() error {
					_, err := hopscotch(t, "restore", "--lossy", "--dir", council.Dir, "--network", filepath.Join(s.dir, "network.json"), backup)
					return err
				})
			} else {
				check(t, os.WriteFile(filepath.Join(council.Dir, way), nil, 0o600))
			}
			eventually(t, "it is ready", func() error { return contains(read(t, s.dir, "standalone", "standalone.log"), "\nready.") })
			s.browse(s.client)
			s.stop()
			s.start()
			check(t, contains(read(t, s.dir, "standalone", "standalone.log"), "\nready."))
		})
	}
}

// A snapshot of a disk keeps its files' dates of birth, as these folders do by being only renamed.
func TestASnapshotOfMembersAndPortalsSpendsNoVoucherTwice(t *testing.T) {
	tier.Slow(t)
	s := startOneServer(t)
	s.end(syscall.SIGTERM, s.client)
	invitation := strings.TrimSpace(string(read(t, save(t, "invite", "--dir", s.client.Dir))))
	restartAfter := func(script string) {
		s.stop()
		for _, m := range s.all("council", "portal") {
			check(t, exec.Command("sh", "-c", script, m.Dir).Run())
		}
		s.start()
	}
	restartAfter(`mv "$0" "$0.snapshot" && cp -a "$0.snapshot" "$0" && touch "$0/go-ahead"`)
	s.browse(s.unableToSolve(invitation))
	restartAfter(`rm -r "$0" && mv "$0.snapshot" "$0"`)
	if onlineWithin(time.Minute, s.unableToSolve(invitation)) {
		t.Error("one voucher has bought two identities")
	}
}

// The operator runs the same command again, after the restore has passed.
func TestASecondRestoreOfOneCopyAsks(t *testing.T) {
	s := startOneServer(t)
	council, backup := s.all("council")[0], filepath.Join(t.TempDir(), "data")
	s.stop()
	check(t, exec.Command("cp", "-a", filepath.Join(council.Dir, "data"), backup).Run())
	s.start()
	restore := func(flags ...string) error {
		_, err := hopscotch(t, slices.Concat([]string{"restore", "--lossy", "--dir", council.Dir, "--network", filepath.Join(s.dir, "network.json")}, flags, []string{backup})...)
		return err
	}
	saved := func() []byte {
		file, _ := os.ReadFile(filepath.Join(council.Dir, "data", "network.json"))
		return file
	}
	eventually(t, "the restore is declared", func() error { return restore() })
	eventually(t, "its era begins", func() error { return contains(saved(), `"era": 1`) })
	if restore() == nil {
		t.Fatal("it gave up the new era unasked")
	}
	eventually(t, "it does so when asked", func() error { return restore("--again") })
}
