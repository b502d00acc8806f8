package user

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/record"
)

// startPrivate returns the secret that a private relay in dir would go by.
func startPrivate(t *testing.T, dir string, wantKept bool) record.Seed {
	t.Helper()
	if isKept, err := preparePrivate(dir); err != nil || isKept != wantKept {
		t.Fatalf("it goes by the file that is backed up: %v, %v", isKept, err)
	}
	secret, err := keyReader(keyInUseFile(dir))()
	if err != nil {
		t.Fatal(err)
	}
	return secret
}

func TestACopyOfTheLinksKeyIsUsedOnlyOnRequest(t *testing.T) {
	dir := t.TempDir()
	first := startPrivate(t, dir, true)
	copied, _ := os.ReadFile(privateKeyFile(dir))
	run(t.Context(), shareCommand, "--dir", dir, "--revoke") // It has no link to print, since this relay has never run.
	second := startPrivate(t, dir, true)

	os.WriteFile(privateKeyFile(dir), copied, 0o600)
	if first == second || startPrivate(t, dir, false) != second {
		t.Error("unpacking the copy undid the revocation")
	}
	os.RemoveAll(filepath.Join(dir, "data"))
	if rebuilt := startPrivate(t, dir, false); rebuilt == first || startPrivate(t, dir, false) != rebuilt {
		t.Error("a rebuilt relay should take a new link, and keep it")
	}
	run(t.Context(), shareCommand, "--dir", dir, "--restore")
	if startPrivate(t, dir, true) != first {
		t.Error("--restore did not bring the copy's link back")
	}
	os.WriteFile(privateKeyFile(dir), copied[:9], 0o600)
	if startPrivate(t, dir, false) != first {
		t.Error("a torn write lost the link")
	}
}

func TestAnOlderPrivateRelayKeepsItsLink(t *testing.T) {
	dir := t.TempDir()
	secret, _ := cli.EnsureKey(privateKeyFile(dir))
	os.Mkdir(filepath.Join(dir, "data"), 0o700)
	os.WriteFile(filepath.Join(dir, "data", "network-link"), nil, 0o600)
	if startPrivate(t, dir, true) != secret {
		t.Error("it has another")
	}
}

func TestAKeyThatHasChangedMustBeRead(t *testing.T) {
	dir := t.TempDir()
	startPrivate(t, dir, true)
	read := keyReader(keyInUseFile(dir))
	read()
	damaged := filepath.Join(dir, "damaged")
	os.WriteFile(damaged, nil, 0o600)
	os.Rename(damaged, keyInUseFile(dir))
	if _, err := read(); err == nil {
		t.Error("it went on with the old secret")
	}
}

// Only data goes back, to before a revocation. The other file shows that, since data has never known its key.
func TestBugOldDataRevivesARevokedLink(t *testing.T) {
	dir, old := t.TempDir(), filepath.Join(t.TempDir(), "data")
	revoked := startPrivate(t, dir, true)
	os.CopyFS(old, os.DirFS(filepath.Join(dir, "data")))
	run(t.Context(), shareCommand, "--dir", dir, "--revoke")
	latest := startPrivate(t, dir, true)

	os.RemoveAll(filepath.Join(dir, "data"))
	os.CopyFS(filepath.Join(dir, "data"), os.DirFS(old))
	os.Chmod(keyInUseFile(dir), 0o600)
	if taken := startPrivate(t, dir, false); taken == revoked || startPrivate(t, dir, false) != taken {
		t.Error("it should take a new link, and keep it")
	}
	run(t.Context(), shareCommand, "--dir", dir, "--restore")
	if startPrivate(t, dir, true) != latest {
		t.Error("--restore did not bring the latest link back")
	}
}

func TestBugLostDataLocksFriendsOut(t *testing.T) {
	knownbug.Open(t, 200)
	dir := t.TempDir()
	startPrivate(t, dir, true)
	os.RemoveAll(filepath.Join(dir, "data"))
	startPrivate(t, dir, true)
}
