package e2e

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"example.com/hopscotch/internal/carrier/web/webtest"
)

// TestARelayBehindAWebSite follows a volunteer who has nginx.
func TestARelayBehindAWebSite(t *testing.T) {
	need(t, "nginx")
	n, authority := newNetwork(t), webtest.NewAuthority()
	roots := filepath.Join(t.TempDir(), "roots.pem")
	check(t, os.WriteFile(roots, authority.Certificate(), 0o600))
	n.env = []string{"SSL_CERT_FILE=" + roots}
	n.start()

	relay := n.newRelay()
	relay.Args = append(relay.Args, "--domain", webtest.Name, "--advertise", relay.Addrs["site"])
	n.run(relay)
	var printed [][]byte
	eventually(t, "the relay prints nginx's lines", func() error {
		printed = regexp.MustCompile(`location = (\S+) {\s+proxy_pass http://(\S+);`).FindSubmatch(read(t, relay.Dir, "relay.log"))
		if printed == nil {
			return errors.New("it has not")
		}
		return nil
	})
	site := netip.MustParseAddrPort(relay.Addrs["site"])
	stop, err := webtest.Nginx.Start(t.TempDir(), authority, site, map[string]string{string(printed[1]): string(printed[2])})
	check(t, err)
	t.Cleanup(stop)

	n.browseThroughOnly(relay)
}

func TestARelayOnUDP(t *testing.T) {
	n := startDemo(t)
	relay := n.newRelay()
	relay.Args = append(relay.Args, "--carrier", "udp")
	n.run(relay)
	n.browseThroughOnly(relay)
}

// newRelay lays out one more relay, with the demo's link, without starting it.
func (n *network) newRelay() *member {
	link := n.all("relay")[0].Args[1]
	relay := n.newMember("relay", "site", "listen")
	relay.Args = append(relay.Args, "--link", link, "--listen", relay.Addrs["listen"])
	return relay
}

func (n *network) browseThroughOnly(relay *member) {
	n.healthy(relay)
	n.kill(slices.DeleteFunc(n.all("relay"), func(m *member) bool { return m == relay })...)
	n.browse(n.client)
}
