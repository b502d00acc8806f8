package relay

import (
	"os"
	"slices"
	"testing"

	"example.com/hopscotch/internal/host"
)

func TestOnlyTheLastRunsOwnHorizonIsKnown(t *testing.T) {
	text := []byte("2030-01-15T00:00:00Z")
	for name, c := range map[string]struct {
		write func(path string)
		known bool
	}{
		"missing":    {func(string) {}, false},
		"unreadable": {func(path string) { os.MkdirAll(path, 0o700) }, false},
		"its own":    {func(path string) { host.WriteStamped(path, text) }, true},
		"a copy":     {func(path string) { host.WriteFile(path, slices.Concat(text, make([]byte, 32)), 0o600) }, false},
		"ec0de8b0's": {func(path string) { host.WriteFile(path, text, 0o600) }, true},
	} {
		dir := t.TempDir()
		if c.write(horizonFile(dir)); loadHorizon(dir).Equal(unknownHorizon) == c.known {
			t.Errorf("one that is %s reads as %v", name, loadHorizon(dir))
		}
	}
}
