package client_test

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/hopscotch/client"
)

// Each is a whole wallet, with an identity and relays that the user believes are gone.
func TestCrashesLeaveNoOldWallets(t *testing.T) {
	dir := t.TempDir()
	crashed, err := os.CreateTemp(dir, ".wallet.*")
	if err != nil {
		t.Fatal(err)
	}
	crashed.Close()
	usersOwn := filepath.Join(dir, ".wallet.backup")
	os.WriteFile(usersOwn, nil, 0o600)

	client.ReadOnly(client.Dir(dir)).Load()
	if _, err := os.Stat(crashed.Name()); err != nil {
		t.Errorf("a reader took what may be a running client's: %v", err)
	}
	if err := client.Dir(dir).Save([]byte("new")); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(crashed.Name()); err == nil {
		t.Error("the old wallet is still there")
	}
	if _, err := os.Stat(usersOwn); err != nil {
		t.Error(err)
	}
}
