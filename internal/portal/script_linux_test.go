//go:build live

package portal_test

import (
	"os"
	"os/exec"
	"testing"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/testbed/programs"
)

// The tag "live" adds these attacks on real processes. It is off because they are slow and need root; give it after changing
// a portal or a relay. Gain not measured; journal 503, 549 and 557 have the bugs that they show.

// script runs a case of testdata/live.sh, against real processes.
func script(t *testing.T, args ...string) {
	if _, err := exec.LookPath("tc"); err != nil || exec.Command("unshare", "--net", "true").Run() != nil {
		knownbug.Skip(t, "it needs root, network namespaces and tc")
	}
	bin := t.TempDir()
	if err := programs.Build(bin, "hopscotch", "hopscotchd"); err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command("internal/portal/testdata/live.sh", args...)
	cmd.Dir, cmd.Env = "../..", append(os.Environ(), "PATH="+bin+":"+os.Getenv("PATH"))
	out, err := cmd.CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Fatal(err)
	}
}

func TestScriptCertificateAtAPortal(t *testing.T) {
	t.Parallel()
	script(t, "certificate")
}

func TestScriptCertificateAtAClient(t *testing.T) {
	t.Parallel()
	script(t, "client")
}

func TestScriptAbandonedConnections(t *testing.T) {
	t.Parallel()
	script(t, "abandoned")
}

func TestScriptHandshakesAtASlowRelay(t *testing.T) {
	t.Parallel()
	script(t, "overload", "tcp", "300")
}

// Limit 49. At 500 a second the kernel's answers alone fill this line, which looks like a death.
func TestScriptAFloodEarnsOneSuccessorAtMostAndNobodyPays(t *testing.T) {
	t.Parallel()
	script(t, "flood", "tcp", "500")
}
