package host_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/knownbug"
)

func TestABackupOfHardLinksIsNoticed(t *testing.T) {
	knownbug.Open(t, 1426, "passes for the newest")
	stamp := filepath.Join(t.TempDir(), "stamp")
	backup := stamp + ".backup"
	if err := errors.Join(host.Stamp(stamp), os.Link(stamp, backup), host.Stamp(stamp), os.Rename(backup, stamp)); err != nil {
		t.Fatal(err)
	}
	if !host.Copied(stamp) {
		t.Error("an old stamp passes for the newest")
	}
}
