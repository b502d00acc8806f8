package cli

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestSecretLinksAreHiddenFromTheProcessList(t *testing.T) {
	if os.Getenv("AS_PROGRAM") != "" {
		os.Args = os.Args[1:] // without -test.run
		Program{Commands: []Command{{Name: "connect", Arg: "LINK", Setup: func(fs *Flags) Action {
			return func(context.Context) error {
				shown, err := os.ReadFile("/proc/self/cmdline")
				fmt.Printf("%s\n%s", fs.Arg(0), shown)
				return err
			}
		}}}}.Main()
	}
	for _, link := range []string{"hopscotch-invite://swordfish", "hopscotch-private://swordfish"} {
		program := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "connect", link)
		program.Env = append(os.Environ(), "AS_PROGRAM=1")
		out, err := program.Output()
		if given, shown, _ := strings.Cut(string(out), "\n"); err != nil || given != link || strings.Contains(shown, "swordfish") {
			t.Errorf("the command was given %q, and the process list shows %q: %v", given, shown, err)
		}
	}
}
