package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/programs"
)

// patience bounds each wait. It only has to catch a hang: these tests are about
// what happens, and not about how fast a busy machine makes it happen.
const patience = 2 * time.Minute

var binDir string

func TestMain(m *testing.M) {
	var err error
	if binDir, err = os.MkdirTemp("", "hopscotch-e2e-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binDir)
	// A page that comes through must show that a relay works. The tests of the lifeline give it an allowance.
	os.Setenv("HOPSCOTCH_ALLOWANCE", "1B")
	os.Setenv("HOPSCOTCH_CONTROL_SITE", "none")       // No test may dial a site that it has not set up.
	os.Setenv("HOPSCOTCH_OPEN_AFTER_RESTART", "true") // systemd starts no namespace. The tests of restarts unset it.
	os.Setenv("LC_ALL", "C")                          // The commands speak the locale's language.
	m.Run()
}

var build = sync.OnceValue(func() error {
	// Listing the sources tells the test cache that the results depend on them.
	for _, dir := range []string{"../client", "../cmd", "../internal"} {
		filepath.WalkDir(dir, func(string, fs.DirEntry, error) error { return nil })
	}
	return programs.Build(binDir, "hopscotch", "hopscotchd")
})

// binary returns the path of the smaller program that has the command.
func binary(t *testing.T, command string) string {
	t.Helper()
	check(t, build())
	if slices.Contains([]string{"page", "connect", "invite", "share", "relay", "status", "lookup"}, command) {
		return filepath.Join(binDir, "hopscotch")
	}
	return filepath.Join(binDir, "hopscotchd")
}

// hopscotch runs a short command, and returns its standard output.
func hopscotch(t *testing.T, args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, binary(t, args[0]), args...)
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, bytes.TrimSpace(complaint.Bytes()))
	}
	return out, err
}

// save runs a short command, and returns the name of a new file with its output.
func save(t *testing.T, args ...string) string {
	t.Helper()
	out, err := hopscotch(t, args...)
	check(t, err)
	path := filepath.Join(t.TempDir(), args[0]+".out")
	check(t, os.WriteFile(path, out, 0o600))
	return path
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func read(t *testing.T, path ...string) []byte {
	t.Helper()
	b, err := os.ReadFile(filepath.Join(path...))
	check(t, err)
	return b
}

// eventually calls try until it succeeds.
func eventually(t *testing.T, what string, try func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		err := try()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s: %v", what, err)
		}
	}
}

// need skips a test that lacks a program, except in CI, which installs them all.
func need(t *testing.T, program string) {
	t.Helper()
	if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") == "" {
		t.Skipf("needs %s", program)
	}
}

func contains(text []byte, want string) error {
	if !bytes.Contains(text, []byte(want)) {
		return fmt.Errorf("no %q in %q", want, text)
	}
	return nil
}
