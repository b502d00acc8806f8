package cli

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"example.com/hopscotch/internal/knownbug"
)

func TestABrokenLinkIsHiddenFromTheProcessList(t *testing.T) {
	knownbug.Open(t, 1261, "process list shows")
	for _, link := range []string{"hopscotch-invite://\nswordfish", "hops\ncotch-in\u200bvite:/\n/swordfish"} {
		args := []string{strings.Clone(link)}
		if hideSecrets(args); strings.Contains(args[0], "swordfish") {
			t.Errorf("the process list shows %q", args[0])
		}
	}
}

func TestAnErrorRepeatsNoPassword(t *testing.T) {
	knownbug.Open(t, 1457, "repeats it")
	fs := &Flags{FlagSet: flag.NewFlagSet("connect", flag.ContinueOnError)}
	if err := fs.parse([]string{"swordfish"}, ""); strings.Contains(fmt.Sprint(err), "swordfish") {
		t.Errorf("the error repeats it: %v", err)
	}
}
