package host

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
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
