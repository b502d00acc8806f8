//go:build race

package portal_test

import (
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"testing"
)

// Go 1.26's race detector crashes when two threads fire one synctest bubble's
// timers at once. So each test runs in a process of its own, on one thread.
func init() {
	if runtime.GOMAXPROCS(0) == 1 {
		return
	}
	runApart = func(t *testing.T) {
		pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run", pattern, "-test.timeout", "5m")
		cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GORACE=atexit_sleep_ms=0")
		if out, err := cmd.CombinedOutput(); err != nil || strings.Contains(string(out), "no tests to run") {
			t.Fatalf("%v\n%s", err, out)
		}
	}
}
