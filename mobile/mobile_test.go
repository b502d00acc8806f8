package mobile

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/hopscotch/internal/testbed/tier"
)

// gobind leaves out what it cannot bind, and says so only in a comment.
func TestGobindSkipsNothing(t *testing.T) {
	tier.Slow(t)
	out := t.TempDir()
	if said, err := exec.Command("go", "tool", "gobind", "-lang=go,java,objc", "-outdir", out, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	for _, name := range []string{"java/mobile/Mobile.java", "java/mobile/Client.java", "java/mobile/Config.java", "java/mobile/Status.java", "java/mobile/Listener.java", "java/mobile/VPN.java", "src/gobind/Mobile.objc.h"} {
		code, err := os.ReadFile(filepath.Join(out, name))
		if err != nil || strings.Contains(string(code), "// skipped") {
			t.Errorf("%s: %v\n%s", name, err, code)
		}
	}
}
