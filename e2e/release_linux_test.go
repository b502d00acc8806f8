package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"example.com/hopscotch/internal/testbed/tier"
)

func shell(t *testing.T, script string, args ...string) {
	t.Helper()
	if out, err := exec.CommandContext(t.Context(), "bash", append([]string{"-euxc", script, "bash"}, args...)...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

func TestAReleaseIsReproducibleAndItsPackageInstalls(t *testing.T) {
	tier.Slow(t)
	for _, program := range []string{"git", "dpkg-deb", "systemd-analyze", "unshare"} {
		need(t, program)
	}
	t.Parallel()
	// The second is built later, under another umask and time zone.
	first, second, target := t.TempDir(), t.TempDir(), "linux/"+runtime.GOARCH
	shell(t, `../deploy/release "$1" "$3"; umask 077; TZ=Asia/Tehran ../deploy/release "$2" "$3"
		cmp "$1/SHA256SUMS" "$2/SHA256SUMS"
		cd "$2"; sha256sum --check SHA256SUMS
		tar -xf *.tar.gz; */hopscotch version | grep '^hopscotch v[0-9]'`, first, second, target)

	if out, err := exec.Command("unshare", "--mount", "--net", "--pid", "--fork", "true").CombinedOutput(); err != nil || os.Geteuid() != 0 {
		t.Skipf("installing needs root, and namespaces: %s", out)
	}
	packages, _ := filepath.Glob(filepath.Join(first, "*.deb"))
	shell(t, `unshare --mount --net --pid --fork --kill-child --mount-proc bash testdata/install.sh "$1" "$2"`, packages[0], t.TempDir())
}

// "One commit gives the same bytes on any machine." deploy/release unsets GOFIPS140 and GOEXPERIMENT,
// but Go then reads them from the file that "go env -w" writes.
func TestAReleaseIgnoresGoEnvW(t *testing.T) {
	tier.Slow(t)
	need(t, "git")
	need(t, "dpkg-deb")
	t.Parallel()
	shell(t, `cp "$(go env GOENV)" "$1/env" || touch "$1/env"
		export GOENV=$1/env
		../deploy/release "$1/first" "$2"
		go env -w GOFIPS140=latest
		../deploy/release "$1/second" "$2"
		cmp "$1/first/SHA256SUMS" "$1/second/SHA256SUMS"`, t.TempDir(), "linux/"+runtime.GOARCH)
}
