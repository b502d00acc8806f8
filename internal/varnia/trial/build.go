package trial

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/BurntSushi/toml"

	"example.com/hopscotch/internal/patch"
)

// A Build is the source tree with some edits. They are applied by the compiler's
// overlay, so that no broken or hostile code is ever in a shipped package.
type Build struct {
	Name string `toml:"-"`
	// Breaks names the promise that the checker must find violated in Scenario.
	Breaks, Scenario string
	// Tags marks its programs, so that they can be told from others.
	LinkFlags string `toml:"-"` // a caller's own
	Tags      string
	Edits     []patch.Edit `toml:"edit"`
}

// HostileMember names the Build that the censor's council members run.
const HostileMember = "hostile-member"

//go:embed builds
var buildFiles embed.FS

// Builds returns the builds that are described in this package's builds directory.
func Builds() (map[string]*Build, error) {
	files, err := buildFiles.ReadDir("builds")
	builds := map[string]*Build{}
	for _, f := range files {
		b := &Build{Name: strings.TrimSuffix(f.Name(), ".toml")}
		if _, err := toml.DecodeFS(buildFiles, "builds/"+f.Name(), b); err != nil {
			return nil, fmt.Errorf("%s: %w", f.Name(), err)
		}
		builds[b.Name] = b
	}
	return builds, err
}

// overlay writes the edited files of the tree at root into dir.
func (b *Build) overlay(dir, root string) (string, error) {
	overlay, err := patch.Overlay(dir, root, b.Edits)
	if err != nil {
		return "", fmt.Errorf("%w: bring internal/varnia/trial/builds/%s.toml up to date", err, b.Name)
	}
	return overlay, nil
}

// Compile builds commands of the module into dir.
func (b *Build) Compile(ctx context.Context, dir string, commands ...string) error {
	root, err := moduleRoot()
	if err != nil {
		return err
	}
	if dir, err = filepath.Abs(dir); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "overlay-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	overlay, err := b.overlay(scratch, root)
	if err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, "go", "build", "-ldflags=-s -w "+b.LinkFlags, "-tags", b.Tags, "-overlay", overlay, "-o", dir)
	for _, name := range commands {
		cmd.Args = append(cmd.Args, "./cmd/"+name)
	}
	cmd.Dir = root
	if said, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("building %s: %w\n%s", b.Name, err, said)
	}
	return nil
}

// moduleRoot finds the source tree that the working directory is in.
func moduleRoot() (string, error) {
	dir, err := os.Getwd()
	for ; err == nil && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "cmd", "varnia")); err == nil {
			return dir, nil
		}
	}
	return "", errors.New("run this in Hopscotch's source tree")
}
