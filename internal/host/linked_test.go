package host_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/hopscotch/internal/host"
)

func TestABackupOfHardLinksIsNoticed(t *testing.T) {
	for name, goOn := range map[string]func(string) error{"made again": host.Stamp, "spoilt": host.SpoilStamp, "removed": host.RemoveStamp} {
		stamp := filepath.Join(t.TempDir(), "stamp")
		backup := stamp + ".backup"
		if err := errors.Join(host.Stamp(stamp), os.Link(stamp, backup)); err != nil || host.Copied(stamp) {
			t.Fatalf("taking the backup spoils the original, or: %v", err)
		}
		if err := errors.Join(goOn(stamp), os.Rename(backup, stamp)); err != nil {
			t.Fatal(err)
		}
		if !host.Copied(stamp) {
			t.Errorf("a stamp that was since %s passes for the newest", name)
		}
	}
}

func TestAHardLinkToAStampedFileKeepsItsDataButIsNoOriginal(t *testing.T) {
	file := filepath.Join(t.TempDir(), "file")
	backup := file + ".backup"
	if err := errors.Join(host.WriteStamped(file, []byte("old")), os.Link(file, backup), host.WriteStamped(file, []byte("new"))); err != nil {
		t.Fatal(err)
	}
	for path, data := range map[string]string{file: "new", backup: "old"} {
		if content, _ := os.ReadFile(path); !bytes.HasPrefix(content, []byte(data)) || host.Original(path, content) != (path == file) {
			t.Errorf("the %s file has %q, and is misjudged", data, content)
		}
	}
}
