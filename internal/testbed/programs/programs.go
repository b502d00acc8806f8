// Package programs gives tests the built programs. Only tests import it.
package programs

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// Built is the variable in which CI names a directory that has them all, so that they are built once.
const Built = "BUILT_PROGRAMS"

// Build puts some programs of cmd in dir.
func Build(dir string, names ...string) error {
	for _, name := range names {
		if built := os.Getenv(Built); built != "" && os.Link(filepath.Join(built, name), filepath.Join(dir, name)) == nil {
			continue
		}
		if out, err := exec.Command("go", "build", "-o", dir, "example.com/hopscotch/cmd/"+name).CombinedOutput(); err != nil {
			return fmt.Errorf("building %s: %w\n%s", name, err, out)
		}
	}
	return nil
}
