package host

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAStampShowsACopy(t *testing.T) {
	for script, want := range map[string]bool{
		"true": false,
		"mv data moved && chmod -R g+r moved && mv moved data": false,
		"rm -r data && cp -a backup data":                      true,
		"cp -a backup/. data":                                  true,
		"tar -C backup -c . | tar -C data -x":                  true,
	} {
		dir := t.TempDir()
		path := filepath.Join(dir, "data", "stamp")
		for _, step := range []string{"cp -a data backup", script} {
			if err := Stamp(path); err != nil {
				t.Fatal(err)
			}
			time.Sleep(20 * time.Millisecond) // files are dated by a coarse clock
			sh := exec.Command("sh", "-c", step)
			sh.Dir, sh.Stderr = dir, os.Stderr
			if err := sh.Run(); err != nil {
				t.Fatal(err)
			}
		}
		if Copied(path) != want {
			t.Errorf("after %q, copied is %v", script, !want)
		}
	}
}

// This is all that shows a copy on a file system without birth times.
func TestACopyThatReusesAnInodeIsNoticed(t *testing.T) {
	dir, seen := t.TempDir(), map[string]bool{}
	if _, _, err := unix.NameToHandleAt(unix.AT_FDCWD, dir, 0); err != nil {
		t.Skip("files have no handles here:", err)
	}
	path := filepath.Join(dir, "file")
	for range 20 {
		if err := WriteFile(path, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		id := incarnation(path)
		if seen[id] || id != incarnation(path) {
			t.Fatalf("%q is not this file's alone", id)
		}
		seen[id] = true
	}
}
