package user

import (
	"context"
	"os"
	"testing"
	"time"
)

func TestALinkIsLockedThoughItsLockFileCannotBeMade(t *testing.T) {
	dir := t.TempDir()
	os.Symlink("nowhere/at all", linkLockFile(dir))
	unlock, err := lockLink(t.Context(), dir)
	if err != nil {
		t.Fatal(err)
	}
	defer unlock()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := lockLink(ctx, dir); err == nil {
		t.Error("two may change it at once")
	}
}

func TestARevocationErasesNoneThatItCannotRead(t *testing.T) {
	dir := t.TempDir()
	if _, err := preparePrivate(dir); err != nil {
		t.Fatal(err)
	}
	before, _ := keyInUse(dir)
	os.Symlink(revokedFile(dir), revokedFile(dir)) // which cannot be read, but can be replaced
	_, err := revokeLinks(dir)
	_, replaced := os.Readlink(revokedFile(dir))
	if after, _ := keyInUse(dir); err == nil || replaced != nil || after == before {
		t.Errorf("error: %v; replaced: %v; revoked: %v", err, replaced != nil, after != before)
	}
}
