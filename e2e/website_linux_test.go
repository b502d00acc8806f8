package e2e

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"example.com/hopscotch/internal/tunnel/carrier/web/webtest"
)

// TestARelayBehindAWebSite follows a volunteer who has nginx. The site's is then
// the only relay left.
func TestARelayBehindAWebSite(t *testing.T) {
	need(t, "nginx")
	n, authority := newNetwork(t), webtest.NewAuthority()
	roots := filepath.Join(t.TempDir(), "roots.pem")
	check(t, os.WriteFile(roots, authority.Certificate(), 0o600))
	n.env = []string{"SSL_CERT_FILE=" + roots}
	n.start()

	others := n.all("relay")
	relay, link := n.newMember("relay", "site", "listen"), others[0].Args[1]
	relay.Args = append(relay.Args, "--link", link, "--domain", webtest.Name, "--listen", relay.Addrs["listen"], "--advertise", relay.Addrs["site"])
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

	n.healthy(relay)
	n.kill(others...)
	n.browse(n.client)
}
