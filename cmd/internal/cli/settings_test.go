//go:build unix

package cli

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestARestartHasTheSettingsThatCameThroughAPipe(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	fmt.Fprintf(w, "# %s\x00\nproxy mine\n", strings.Repeat("x", settingsPiece))
	w.Close()
	var ranWith string
	p := Program{Commands: []Command{{Name: "connect", Setup: func(fs *Flags) Action {
		proxy := fs.String("proxy", "none", "")
		return func(context.Context) error { ranWith = *proxy; return nil }
	}}}}
	runs := func(when string, status int, want string) {
		ranWith = ""
		got := p.run(t.Context(), []string{"connect", "--config", fmt.Sprint("/dev/fd/", r.Fd())})
		if got != status || ranWith != want {
			t.Errorf("%s it ran with %q, and ended with %d", when, ranWith, got)
		}
	}
	runs("at first", 0, "mine")
	for range 2 {
		for _, variable := range handSettings(restart.settings) {
			name, value, _ := strings.Cut(variable, "=")
			t.Setenv(name, value)
		}
		runs("after a restart", 0, "mine")
	}
	runs("after a restart by a version that hands nothing over", ExitUsage, "")
}

func TestSettingAFlagLeavesItNoOtherValue(t *testing.T) {
	c := &Config{lines: []string{"monitor 192.0.2.1,192.0.2.2", "# mine", "monitor 192.0.2.1"}}
	c.Set("monitor", "192.0.2.1")
	if string(c.Bytes()) != "# mine\nmonitor 192.0.2.1\n" || !c.Changed() {
		t.Errorf("it has %q", c.Bytes())
	}
}
