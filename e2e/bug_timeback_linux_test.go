package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// The time jumps by two epochs, so the node takes the present one for past. A restore then sets the time back into it.
func TestBugLookupsAreRefusedAfterTheTimeWasSetBack(t *testing.T) {
	s := startOneServer(t, "HOPSCOTCH_EPOCH=6h")
	council, backup := s.all("council")[0], filepath.Join(t.TempDir(), "data")
	answered := func() bool { _, err := s.lookup(); return err == nil }
	if !holdsWithin(30*time.Second, answered) {
		t.Fatal("lookups are refused before the jump")
	}
	time.Sleep(10 * time.Second) // for the council to see the seat in use, or the restore would take it away
	s.stop()
	check(t, exec.Command("cp", "-a", filepath.Join(council.Dir, "data"), backup).Run())
	s.jump(13 * time.Hour)
	time.Sleep(10 * time.Second) // for the node to follow
	eventually(t, "the restore is declared", func() error {
		_, err := hopscotch(t, "restore", "--set-time-back", "--dir", council.Dir, "--network", filepath.Join(s.dir, "network.json"), backup)
		return err
	})
	s.stop()
	// s.start would wait until the node is well.
	s.demo = spawn(t, filepath.Join(s.dir, "standalone", "standalone.log"), nil, binary(t, "standalone"), "standalone", "--dir", s.dir,
		"--ip", s.ip.String(), "--gateway-port", "8443", "--metrics", s.ip.String()+":9700")
	s.browse(s.client)
	if !holdsWithin(30*time.Second, answered) {
		t.Errorf("lookups are refused, and the node says %q", healthOf(s.all("node")[0]))
	}
}
