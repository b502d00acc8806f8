//go:build unix

package host

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

// Bug 4370. The server crashes as it replaces a stamp that is linked into a backup, and goes on once it has started again.
func TestACrashLeavesNoBackupOfHardLinksUnspoilt(t *testing.T) {
	stamp := filepath.Join(t.TempDir(), "stamp")
	backup, ended := stamp+".backup", make(chan error)
	if err := errors.Join(Stamp(stamp), os.Link(stamp, backup)); err != nil {
		t.Fatal(err)
	}
	crashed := filepath.Join(t.TempDir(), "held")
	go func() {
		defer close(ended)
		supersede(stamp, func() error {
			os.Link(heldName(stamp), crashed) // as the disk is at the crash, since this process will tidy up
			ended <- WriteFile(stamp, nil, 0o600)
			runtime.Goexit()
			return nil
		})
	}()
	if err := errors.Join(<-ended, <-ended, os.Rename(crashed, heldName(stamp)), Stamp(stamp), os.Rename(backup, stamp)); err != nil {
		t.Fatal(err)
	}
	if !Copied(stamp) {
		t.Error("the backup passes for the newest")
	}
}
