package cli

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAServersCrashLeavesNoOldState(t *testing.T) {
	dir := t.TempDir()
	stays := map[string]bool{
		"key": true, ".key.123": false, "data/.replica.4": false, "data/ledger/chain/.signed.56": false, "data/.directory-7.89": false,
		"data/replica": true, "data/directory-7": true, "data/ledger/chain/wal.000": true, ".key.old": true, ".notes.1": true, "other/.key.1": true, ".data.1": true, "...1": true,
	}
	for name := range stays {
		path := filepath.Join(dir, name)
		if os.MkdirAll(filepath.Dir(path), 0o700); os.WriteFile(path, []byte("old"), 0o600) != nil {
			t.Fatal("cannot write", name)
		}
	}
	lock, err := LockDir(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	for name, want := range stays {
		if _, err := os.Stat(filepath.Join(dir, name)); want != (err == nil) {
			t.Errorf("%s is there: %v", name, err == nil)
		}
	}
}
