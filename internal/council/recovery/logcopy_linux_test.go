package recovery

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// Bug 5064.
func TestALinkThatLedToAnotherDiskMustStillDoSo(t *testing.T) {
	dir, folder := t.TempDir(), t.TempDir()
	if err := errors.Join(os.Symlink(folder, filepath.Join(dir, LogCopyLink)), new(logCopy).checkDisk(dir)); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Mount("none", folder, "tmpfs", 0, ""); err != nil {
		t.Skip("cannot mount a disk: ", err)
	}
	if err := errors.Join(new(logCopy).checkDisk(dir), syscall.Unmount(folder, 0)); err != nil {
		t.Fatal(err)
	}
	if new(logCopy).checkDisk(dir) == nil {
		t.Error("the folder under the mount point is taken for the copy")
	}
}
