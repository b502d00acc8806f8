package e2e

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "example.com/hopscotch/"

var (
	roles = []string{"internal/council", "internal/gateway", "internal/lifeline", "internal/node", "internal/portal", "internal/relay"}
	// Pure packages have no network, disk or clock.
	pure = []string{
		"internal/schedule", "internal/ask/member", "internal/limit/share", "internal/proto/message/ticket", "internal/council/nettime", "internal/council/batch", "internal/council/moves", "internal/proto/fact", "internal/proto/timing",
		"internal/council/sharedkey", "internal/council/state", "internal/proto/keyspace", "internal/proto/lookup", "internal/proto/message",
		"internal/portal/liveness", "internal/portal/load", "internal/proto/bls", "internal/proto/bls/consttime", "internal/proto/ladder", "internal/proto/timebound", "internal/proto/puzzle", "internal/proto/pass", "internal/proto/bulletin", "internal/proto/record",
		"internal/seating", "internal/seating/table", "internal/proto/reach", "internal/proto/wire", "internal/proto/keyspace/placement", "internal/proto/message/control", "internal/proto/message/recipient", "internal/proto/bls/blssign", "internal/server/puzzlecheck", "internal/proto/release",
	}
	// An app that embeds the client gets these, and nothing else from outside.
	clientMayLink = []string{
		"github.com/andybalholm/brotli", "github.com/cloudflare/circl",
		"github.com/klauspost/compress", "github.com/refraction-networking/utls", "golang.org/x",
		"github.com/bwesterb/go-ristretto",
		"filippo.io/edwards25519", "github.com/apernet/quic-go", "github.com/flynn/noise", "tailscale.com/net/stun",
		"github.com/drand/kyber", "github.com/drand/kyber-bls12381", "github.com/kilic/bls12-381",
	}
	operatorsOnly = []string{
		"internal/council", "internal/gateway", "internal/node", "internal/portal", "cmd/internal/launcher", "internal/server/founding",
		"internal/server/listener", "internal/limit/admission", "internal/server/directory", "internal/server/forward",
		"internal/proto/keyspace/placement", "internal/proto/message/control", "internal/proto/message/recipient", "internal/node/replica", "internal/server/rpc", "internal/seating",
		"internal/tunnel/tunnelserver", "internal/uplink/uplinkserver", "internal/lifeline", "internal/server/frontdoor", "internal/server/fronts", "internal/gatewaydns/nameserver",
		"internal/server/puzzlecheck", "internal/proto/bls/blssign", "internal/server/releases",
		"github.com/cometbft", "github.com/libp2p/go-libp2p",
	}
	serversOnly = append([]string{"internal/host/metrics", "internal/relay", "internal/uplink"}, operatorsOnly...)
)

// list returns the packages that a template of "go list" prints, by the paths
// that they have within this module.
func list(t *testing.T, template, pattern string) []string {
	out, err := exec.Command("go", "list", "-f", template, module+pattern).Output()
	check(t, err)
	return strings.Fields(strings.ReplaceAll(string(out), module, ""))
}

func linkedBy(t *testing.T, pkg string) []string { return list(t, `{{join .Deps " "}}`, pkg) }

func within(pkg string, trees ...string) bool {
	return slices.ContainsFunc(trees, func(tree string) bool { return pkg == tree || strings.HasPrefix(pkg, tree+"/") })
}

func TestNoRoleImportsAnother(t *testing.T) {
	for _, role := range roles {
		for _, pkg := range linkedBy(t, role) {
			if within(pkg, roles...) && !within(pkg, role) || within(pkg, "client") {
				t.Errorf("%s links %s", role, pkg)
			}
		}
	}
}

func TestNothingHostileShips(t *testing.T) {
	for _, pkg := range append(linkedBy(t, "cmd/hopscotch"), linkedBy(t, "cmd/hopscotchd")...) {
		if within(pkg, "internal/varnia", "internal/testbed", "client/clienttest") {
			t.Errorf("a program links %s", pkg)
		}
	}
}

func TestUsersProgramLinksNoOperatorsRole(t *testing.T) {
	for _, pkg := range linkedBy(t, "cmd/hopscotch") {
		if within(pkg, operatorsOnly...) {
			t.Errorf("hopscotch links %s", pkg)
		}
	}
}

func TestClientLinksNoServer(t *testing.T) {
	for _, pkg := range linkedBy(t, "client") {
		host, _, _ := strings.Cut(pkg, "/")
		if within(pkg, serversOnly...) || strings.Contains(host, ".") && !within(pkg, clientMayLink...) {
			t.Errorf("the client links %s", pkg)
		}
	}
}

func TestPurePackagesStayPure(t *testing.T) {
	own := list(t, "{{.ImportPath}}", "...")
	for _, p := range pure {
		for _, pkg := range list(t, `{{join .Imports " "}}`, p) {
			if within(pkg, "os", "net/http", "syscall") || slices.Contains(own, pkg) && !slices.Contains(pure, pkg) {
				t.Errorf("%s imports %s", p, pkg)
			}
		}
		for _, file := range list(t, `{{join .GoFiles " "}}`, p) {
			source := string(read(t, "..", p, file))
			for _, call := range []string{"time.Now(", "time.Since(", "time.Until(", "time.Sleep(", "time.After(", "time.NewTi", "net.Dial", "net.Listen", "net.Lookup"} {
				if strings.Contains(source, call) {
					t.Errorf("%s/%s has %s", p, file, call)
				}
			}
		}
	}
}
