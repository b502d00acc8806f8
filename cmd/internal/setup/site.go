package setup

import (
	"cmp"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/deploy"
	"example.com/hopscotch/internal/server/founding/inventory"
)

const sitesDir = "etc/nginx/conf.d"

func (m *machine) siteFile() string {
	return filepath.Join(m.root, sitesDir, map[string]string{"gateway": "hopscotch.conf", "lifeline": "hopscotch-lifeline.conf"}[m.Role])
}

var serverNames = regexp.MustCompile(`(?m)^\s*server_name .*;`)

// installSite puts a server that has fronts behind nginx. Of a site that is there already, it changes only the names, and what confine does.
func (m *machine) installSite() error {
	if m.Fronts == nil {
		return nil
	}
	var names []string
	for _, way := range m.Ways() {
		way.Front = ""
		names = append(names, way.ServerName())
	}
	site, _ := deploy.Nginx(m.Role, slices.Compact(slices.Sorted(slices.Values(names))))
	if old, err := os.ReadFile(m.siteFile()); err == nil {
		return install(m.siteFile(), serverNames.ReplaceAllLiteral(m.confine(old), []byte(serverNames.FindString(site))))
	}
	// Without these nginx would not start, and nor would its other sites.
	for _, name := range []string{"front.crt", "front.key"} {
		if _, err := os.Stat(m.etc(name)); err != nil {
			return fmt.Errorf("put the certificate and key for %s in %s and front.key, and run this again", names[0], m.etc("front.crt"))
		}
	}
	return install(m.siteFile(), m.confine([]byte(strings.ReplaceAll(site, "/etc/hopscotch", m.etc("")))))
}

var everyAddress = regexp.MustCompile(`(?m)^(\s*listen )443\b`)

// confine keeps a site to this server's address, if another role on the machine needs port 443 for itself.
// Otherwise it does not, since nginx would then give its other sites nothing that comes to that address.
func (m *machine) confine(site []byte) []byte {
	beside := func(s *inventory.Server) bool { return s.TakesWebPort() && cli.HasAddress(s.Address.Addr()) }
	configured := func(role string) bool {
		conf, err := cli.ReadConfig(m.etc(role + ".conf"))
		return takesWebPort(conf) || role == "standalone" && err == nil && cmp.Or(conf.Get("gateway-port"), "443") == "443"
	}
	if !slices.ContainsFunc(m.inventory.Servers, beside) && !slices.ContainsFunc([]string{"portal", "gateway", "lifeline", "relay", "standalone"}, configured) {
		return site
	}
	return everyAddress.ReplaceAll(site, []byte("${1}"+netip.AddrPortFrom(m.local, 443).String()))
}

// nginxMustRestart reports whether nginx may still hold port 443 of every address, though the site is confined.
// A reload cannot give that up, and yet succeeds. It asks the kernel, so a join that was cut short can be repeated.
func (m *machine) nginxMustRestart() bool {
	site, _ := os.ReadFile(m.siteFile())
	sockets, _ := os.ReadFile(filepath.Join(m.root, "proc/net/tcp"))
	return !everyAddress.Match(site) && (sockets == nil || strings.Contains(string(sockets), ": 00000000:01BB "))
}

func takesWebPort(conf *cli.Config) bool {
	return slices.ContainsFunc([]string{"listen", "enroller", "ingress"}, func(flag string) bool { return strings.HasSuffix(conf.Get(flag), ":443") })
}

// checkSites fails if a site that was installed earlier has the port that this server needs.
func (m *machine) checkSites(conf *cli.Config) error {
	files, _ := filepath.Glob(filepath.Join(m.root, sitesDir, "hopscotch*.conf"))
	for _, file := range files {
		if site, _ := os.ReadFile(file); takesWebPort(conf) && everyAddress.Match(site) {
			return fmt.Errorf(`%s takes port 443 of every address: run "hopscotchd join" for its server again, and then this`, file)
		}
	}
	return nil
}
