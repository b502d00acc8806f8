package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"

	"example.com/hopscotch/internal/proto/record"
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
	for _, program := range []string{"git", "dpkg-deb", "systemd-analyze", "unshare", "ssh-keygen", "zip", "unzip"} {
		need(t, program)
	}
	t.Parallel()
	// The second is built later, under another umask and time zone.
	first, second, keys, target := t.TempDir(), t.TempDir(), t.TempDir(), "linux/"+runtime.GOARCH
	shell(t, `ssh-keygen -q -t ed25519 -N '' -f "$4/key"
		RELEASE_KEY=$4/key ../deploy/release "$1" "$3"; umask 077; RELEASE_KEY=none RELEASE_TRUSTS=$1/hopscotch-keys.pub TZ=Asia/Tehran ../deploy/release "$2" "$3"
		cmp "$1/SHA256SUMS" "$2/SHA256SUMS"
		cd "$2"; sha256sum --check SHA256SUMS
		tar -xf *.tar.gz; */hopscotch version | grep '^hopscotch v[0-9]'
		*/hopscotch update --dir "$4/client" "$1"/*.update | grep 'no newer version'
		*/hopscotchd handout "$1"/*.update "$5" "$4/handout"; unzip -q -d "$4/handout" "$4"/handout/*.zip
		cmp -n "$(wc -c <*/hopscotch)" */hopscotch "$4/handout/hopscotch"; "$4/handout/hopscotch" version`, first, second, target, keys,
		record.Link{Gateways: []record.Gateway{{URL: "https://gateway.example/"}}}.String())

	// A release has the guides, but neither the source nor the journal.
	shell(t, `cd "$1"; dpkg-deb --extract *.deb package`, second)
	for _, pattern := range []string{"*/*.md", "*/docs/*.md", "package/usr/share/doc/*/*.md", "package/usr/share/doc/*/docs/*.md"} {
		shipped, _ := filepath.Glob(filepath.Join(second, pattern))
		checkLinks(t, shipped)
	}

	// The guide's check passes the release, and neither an altered one nor a stranger's.
	verify := regexp.MustCompile(`(?m)^echo .*RELEASE_KEY.*\n.*\n.*`).Find(read(t, "../docs/operating.md"))
	shell(t, `cp -r "$1" "$2/copy"; cd "$2/copy"; export RELEASE_KEY=$(cat ../key.pub)
		bash -c "$3" | grep 'deb: OK'
		echo >>"$(ls *.deb)"; bash -c "$3" && exit 1
		sha256sum hopscotch* >SHA256SUMS; bash -c "$3" && exit 1
		ssh-keygen -q -t ed25519 -N '' -f ../stranger; rm SHA256SUMS.sig; ssh-keygen -Y sign -n hopscotch-release -f ../stranger SHA256SUMS
		! bash -c "$3"`, first, keys, string(verify))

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
		export GOENV=$1/env RELEASE_KEY=none
		../deploy/release "$1/first" "$2"
		go env -w GOFIPS140=latest
		../deploy/release "$1/second" "$2"
		cmp "$1/first/SHA256SUMS" "$1/second/SHA256SUMS"`, t.TempDir(), "linux/"+runtime.GOARCH)
}

func TestTheReleaseToolsRefuseWhatNoProgramWouldTake(t *testing.T) {
	tier.Slow(t)
	need(t, "ssh-keygen")
	need(t, "zip")
	t.Parallel()
	shell(t, `deploy=$PWD/../deploy; cd "$1"; mkdir certified unnumbered sound
		for name in key spare ca; do ssh-keygen -q -t ed25519 -N '' -f $name; done; ssh-keygen -q -s ca -I release key.pub
		{ tr -d '\n' <key.pub; cat spare.pub; } >joined; cat spare.pub key-cert.pub >listed
		for list in joined listed; do
			RELEASE_KEY=key RELEASE_TRUSTS=$list "$deploy/release" out 2>said && exit 1
			grep 'RELEASE_TRUSTS cannot be used' said
		done
		RELEASE_KEY=key-cert.pub "$deploy/seal" certified v1.0.0 linux/amd64=/bin/true && exit 1
		RELEASE_KEY=key "$deploy/seal" unnumbered v1.01.0 linux/amd64=/bin/true
		RELEASE_KEY=key:spare "$deploy/seal" sound v1.0.0 linux/amd64=/bin/true
		go build -C "$deploy" -o "$PWD" ./verify
		cat key.pub spare.pub | ./verify release sound/*.update
		cat key.pub ca.pub | ./verify release sound/*.update && exit 1
		! ./verify release unnumbered/*.update <key.pub`, t.TempDir())
}
