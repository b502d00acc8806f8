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
	"time"

	"example.com/hopscotch/internal/council/recovery"
)

// firstWithLogs is the release whose witnesses first kept blocks. It stamped no checkpoint, and kept no recipe.
var firstWithLogs = buildRelease("259a0610")

// That release writes the backup and the logs, and is lost. This tree's programs have only read its files.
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
	later, spare := n.redeem(n.errands(), n.buyVoucher(), nil), n.buyVoucher()

	n.kill(slices.Concat(council, witnesses)...)
	for _, m := range slices.Concat(council, witnesses) {
		m.program = ""
	}
	n.run(witnesses...)
	n.restoreWhole(backup, council...)
	n.remembers(later)
	n.redeem(n.errands(), spare, nil)
}

// Only the folder is left of a server of that release. It is believed, unless it has been copied.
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
	restore := func() ([]byte, error) {
		return hopscotch(t, "restore", "--dir", council.Dir, "--network", filepath.Join(s.dir, "network.json"), backup)
	}
	time.Sleep(3 * time.Second) // Without a stamp, a copy is known by being made later than it was written.
	check(t, exec.Command("sh", "-c", `mv "$0" "$0.original" && cp -a "$0.original" "$0"`, folder).Run())
	eventually(t, "a copy of the folder is refused", func() error {
		said, err := restore()
		if err == nil {
			t.Fatalf("it was believed:\n%s", said)
		}
		return contains([]byte(err.Error()), "log-copy has a new disk")
	})
	check(t, exec.Command("sh", "-c", `rm -r "$0" && mv "$0.original" "$0"`, folder).Run())
	if said, err := restore(); err != nil || !strings.Contains(string(said), "Nothing is lost") {
		t.Fatalf("%s%v", said, err)
	}
	s.remembers(later)
}
