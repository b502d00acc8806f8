package host

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAWriteOutlastsASweep(t *testing.T) {
	dir, swept := t.TempDir(), false
	path := filepath.Join(dir, "data", "file")
	err := write(path, []byte("new"), 0o600, func(tmp, path string) error {
		if !swept {
			swept = true
			Sweep(dir)
		}
		return os.Rename(tmp, path)
	})
	if held, _ := os.ReadFile(path); err != nil || string(held) != "new" {
		t.Errorf("it holds %q: %v", held, err)
	}
}
