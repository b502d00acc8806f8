package cli

import (
	"flag"
	"fmt"
	"strings"
	"testing"
)

func TestABrokenLinkIsHiddenFromTheProcessList(t *testing.T) {
	for _, link := range []string{"hopscotch-invite://\nswordfish", "hops\ncotch-in\u200bvite:/\n/swordfish"} {
		args := []string{strings.Clone(link)}
		if hideSecrets(args); strings.Contains(args[0], "swordfish") {
			t.Errorf("the process list shows %q", args[0])
		}
	}
}

func TestAnErrorRepeatsNoPassword(t *testing.T) {
	fs := &Flags{FlagSet: flag.NewFlagSet("connect", flag.ContinueOnError)}
	if err := fs.parse([]string{"swordfish"}, ""); strings.Contains(fmt.Sprint(err), "swordfish") {
		t.Errorf("the error repeats it: %v", err)
	}
}

func TestThePiecesOfAnUnquotedSecretAreHidden(t *testing.T) {
	for _, typed := range []string{"hopscotch-invite://ab swordfish", "hops cotch -invite: // swordfish", "--link=hopscotch-private://ab swordfish", "--proxy socks5://me:swordfish too@host:1"} {
		args := strings.Fields(strings.Clone("connect " + typed + " --dir here"))
		hideSecrets(args)
		if shown := strings.Join(args, " "); strings.Contains(shown, "swordfish") || !strings.HasPrefix(shown, "connect ") || !strings.HasSuffix(shown, " --dir here") {
			t.Errorf("the process list shows %q", shown)
		}
	}
}

func TestAnErrorRepeatsNoBrokenLink(t *testing.T) {
	const link = "hopscotch-invite://\nswordfish"
	if said := withoutSecrets(fmt.Errorf("open %s, or %[1]q", link), []string{"--config=" + link}); strings.Contains(said, "swordfish") {
		t.Error(said)
	}
}
