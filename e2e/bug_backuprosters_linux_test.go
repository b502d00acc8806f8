package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"example.com/hopscotch/internal/proto/record"
)

// The operator has the founding network file, and no gateway is asked, as when all that it lists have been replaced.
func TestBugARestoreIgnoresTheRostersInItsBackup(t *testing.T) {
	s := startOneServer(t)
	council, founding := s.all("council")[0], save(t, "fetch", s.users)
	amended, err := record.ParseNetwork(read(t, s.amend(s.users, s.all("council"), "--client-effort", "2")))
	check(t, err)
	data, backup := filepath.Join(council.Dir, "data"), filepath.Join(t.TempDir(), "data")
	eventually(t, "the member has saved the amendment", func() error {
		file, _ := os.ReadFile(filepath.Join(data, "network.json"))
		return contains(file, `"version": 1`)
	})
	s.stop()
	check(t, exec.Command("cp", "-a", data, backup).Run())

	// restore acts as an operator who has lost the data and declared nothing yet.
	restore := func(from string) error {
		check(t, os.RemoveAll(data))
		check(t, os.RemoveAll(filepath.Join(council.Dir, "restore.json")))
		check(t, os.RemoveAll(filepath.Join(council.Dir, "restore-from")))
		if _, err := hopscotch(t, "restore", "--dir", council.Dir, "--network", founding, "--without", amended.Roster().Gateways[0].URL, "--newest", from); err != nil {
			return err
		}
		var declared record.Roster
		check(t, json.Unmarshal(read(t, council.Dir, "restore.json"), &declared))
		if err := amended.Follows(declared); err != nil {
			t.Errorf("from %s it declared roster %d: %v", filepath.Base(from), declared.Version, err)
		}
		return nil
	}
	check(t, restore(backup))
	check(t, restore(filepath.Join(council.Dir, "origin")))
	check(t, os.Remove(filepath.Join(backup, "network.json")))
	_ = restore(backup) // It may refuse a copy that has the amendment only in its ledger, but must sign no rival.
}

// Here the backup is older than the amendment too, so the restore hears from nobody who could know of it.
func TestBugARestoreThatAsksNoGatewaySignsARival(t *testing.T) {
	s := startOneServer(t)
	council, founding := s.all("council")[0], save(t, "fetch", s.users)
	data, backup := filepath.Join(council.Dir, "data"), filepath.Join(t.TempDir(), "data")
	s.stop()
	check(t, exec.Command("cp", "-a", data, backup).Run())
	s.start()
	s.healthy(council)
	amended, err := record.ParseNetwork(read(t, s.amend(s.users, s.all("council"), "--client-effort", "2")))
	check(t, err)
	s.stop()
	check(t, os.RemoveAll(data))
	if _, err := hopscotch(t, "restore", "--dir", council.Dir, "--network", founding, "--without", amended.Roster().Gateways[0].URL, backup); err != nil {
		return // It may refuse.
	}
	var declared record.Roster
	check(t, json.Unmarshal(read(t, council.Dir, "restore.json"), &declared))
	if err := amended.Follows(declared); err != nil {
		t.Errorf("it declared roster %d: %v", declared.Version, err)
	}
}
