package e2e

import (
	"encoding/json"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/hopscotch/internal/council/recovery"
)

// firstWithLogs is the release whose witnesses first kept blocks. It stamped no checkpoint, and kept no recipe.
var firstWithLogs = buildRelease("259a0610")

// That release writes the backup and the logs, restores once, and is lost again. This tree's programs have only read its files.
func TestABackupAndLogsOfRevision4AreRestoredWhole(t *testing.T) {
	need(t, "git")
	short, err := os.MkdirTemp("", "old") // The test's own name would make the path of the client's socket too long.
	check(t, err)
	t.Cleanup(func() { os.RemoveAll(short) })
	n := newNetwork(t)
	n.dir = short
	n.program, err = firstWithLogs()
	check(t, err)
	n.start()
	council, witnesses, backup := n.all("council"), n.all("portal", "gateway"), filepath.Join(t.TempDir(), "data")
	n.stopAndCopy(council[0], backup)
	n.run(council[0])
	n.healthy(council[0])
	first, spare := n.redeem(n.errands(), n.buyVoucher(), nil), n.buyVoucher()
	n.kill(council...)
	from := backup
	for _, m := range council {
		check(t, os.RemoveAll(filepath.Join(m.Dir, "data")))
		if said, err := exec.Command(n.program, "restore", "--dir", m.Dir, "--network", n.file(), from).CombinedOutput(); err != nil {
			t.Fatalf("%s%v", said, err)
		}
		from = filepath.Join(council[0].Dir, recovery.OriginFile)
	}
	n.run(council...)
	n.healthy(council...)
	later := n.redeem(n.errands(), n.buyVoucher(), nil)

	n.kill(slices.Concat(council, witnesses)...)
	for _, m := range slices.Concat(council, witnesses) {
		m.program = ""
	}
	n.run(witnesses...)
	n.restoreWholeWith([]string{"--again"}, backup, council...)
	n.remembers(first)
	n.remembers(later)
	n.redeem(n.errands(), spare, nil)
}

// Only the folder is left of a server of that release. Nothing shows whether it is a copy (bug 5060).
func TestALogCopyOfRevision4IsRestoredWhole(t *testing.T) {
	need(t, "git")
	s := &standalone{network: newNetwork(t), ip: netip.AddrFrom4([4]byte{127, byte(1 + rand.N(240)), 99, byte(2 + rand.N(253))})}
	old, err := firstWithLogs()
	check(t, err)
	s.program = old
	s.start("HOPSCOTCH_PUZZLE_KIB=64", "HOPSCOTCH_CLIENT_EFFORT=8")
	check(t, json.Unmarshal(read(t, s.dir, "members.json"), &s.members))
	s.client = s.members[0]
	s.client = s.newcomer(s.users)
	council, folder, backup := s.all("council")[0], filepath.Join(t.TempDir(), "log"), filepath.Join(t.TempDir(), "data")
	check(t, os.Mkdir(folder, 0o700))
	check(t, os.Symlink(folder, filepath.Join(council.Dir, recovery.LogCopyLink)))
	s.stop()
	check(t, exec.Command("cp", "-a", filepath.Join(council.Dir, "data"), backup).Run())
	s.start()
	later := s.redeem(s.errands(), s.buyVoucher(), nil)
	s.stop()
	for _, m := range s.all("council", "portal", "gateway") {
		check(t, os.RemoveAll(filepath.Join(m.Dir, "data")))
	}

	s.program = ""
	s.launch()
	restore := func(flags ...string) ([]byte, error) {
		return hopscotch(t, slices.Concat([]string{"restore", "--dir", council.Dir, "--network", filepath.Join(s.dir, "network.json")}, flags, []string{backup})...)
	}
	eventually(t, "the operator is asked whether it is the original", func() error {
		said, err := restore()
		if err == nil {
			t.Fatalf("it was believed:\n%s", said)
		}
		return contains([]byte(err.Error()), "add --vouch")
	})
	if said, err := restore("--vouch"); err != nil || !strings.Contains(string(said), "Nothing is lost") {
		t.Fatalf("%s%v", said, err)
	}
	s.remembers(later)
}
