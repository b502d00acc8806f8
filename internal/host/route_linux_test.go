package host_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/knownbug"
)

const askVariable = "HOPSCOTCH_TEST_ONLY_IPV4"

// claims reports what a process says in a network namespace that has a default route for IPv4, and this one for IPv6.
func claims(t *testing.T, route string) bool {
	const script = `ip link set lo up && ip addr add 10.0.0.2/8 dev lo && ip route add default dev lo && ip -6 route add local "$1" dev lo && exec "$0" -test.run Narrow`
	cmd := exec.Command("unshare", "--user", "--map-root-user", "--net", "sh", "-c", script, os.Args[0], route)
	cmd.Env = append(os.Environ(), askVariable+"=1", "PATH="+os.Getenv("PATH")+":/usr/sbin")
	said, _ := cmd.CombinedOutput()
	if !strings.HasPrefix(string(said), "only IPv4: ") {
		t.Skipf("no such namespace can be made here: %s", said)
	}
	return strings.HasPrefix(string(said), "only IPv4: true")
}

func TestANarrowRouteCountsAsIPv6(t *testing.T) {
	if os.Getenv(askVariable) != "" {
		fmt.Println("only IPv4:", new(host.Host).HasOnlyIPv4())
		return
	}
	if claims(t, "default") || !claims(t, "::1/128") {
		t.Fatal("it is wrong about a machine with a default route for IPv6, or with none that leads out")
	}
	t.Run("to the network's servers", func(t *testing.T) {
		knownbug.Open(t, 372, "it claims to lack IPv6")
		if claims(t, "3fff::/48") {
			t.Error("it claims to lack IPv6")
		}
	})
}
