package user

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/proto/record"
)

// The test plays a revocation that is under way when the command starts.
func TestNoOtherCommandUndoesARevocation(t *testing.T) {
	for _, flag := range []string{"--revoke", "--restore"} {
		dir := t.TempDir()
		revoked, next := startPrivate(t, dir, true), record.NewSeed()
		unlock, _ := lockLink(t.Context(), dir)
		useNewKey(dir, next)
		done := make(chan error, 1)
		go func() { done <- run(t.Context(), shareCommand, "--dir", dir, flag) }()
		time.Sleep(300 * time.Millisecond)
		overwriteKey(privateKeyFile(dir), next)
		unlock()
		<-done

		kept, _ := cli.ReadKey(privateKeyFile(dir))
		if secret, err := keyReader(dir)(); err != nil || secret == revoked || secret != kept {
			t.Errorf("after %s the relay does not go by the latest link: %v", flag, err)
		}
	}
}

func TestNothingChangesALinkThatIsLocked(t *testing.T) {
	dir := t.TempDir()
	first := startPrivate(t, dir, true)
	unlock, _ := lockLink(t.Context(), dir)
	defer unlock()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err := run(ctx, shareCommand, "--dir", dir, "--revoke")
	if secret, _ := keyInUse(dir); secret != first || err == nil || !strings.Contains(err.Error(), "changed nothing") {
		t.Errorf("it did not give way: %v", err)
	}
}

func TestALinkIsRevokedEvenIfNoLockCanBeMade(t *testing.T) {
	dir := t.TempDir()
	first := startPrivate(t, dir, true)
	os.Symlink("nowhere", linkLockFile(dir))
	run(t.Context(), shareCommand, "--dir", dir, "--revoke")
	if startPrivate(t, dir, true) == first {
		t.Error("it goes by the revoked link")
	}
}
