package setup

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/deploy"
	"example.com/hopscotch/internal/host"
)

// secretAddresses are those of a portal that no inventory has. Zero keeps what its file of flags says.
type secretAddresses struct {
	ingress netip.AddrPort
	egress  []netip.Addr
}

func (m *machine) configFile() string { return m.etc(m.Role + ".conf") }

// configure returns the role's flags: those that it has, with the inventory's in place of any of the same names.
func (m *machine) configure(secret secretAddresses) (*cli.Config, error) {
	conf, err := cli.ReadConfig(m.configFile())
	if errors.Is(err, os.ErrNotExist) {
		if m.Role == "portal" {
			conf.Set("deny-port", "25")
		}
	} else if err != nil {
		return nil, err
	}
	conf.Set("metrics", cmp.Or(conf.Get("metrics"), m.unusedMetrics()))
	conf.Set("network", m.etc(networkFile))
	local := func(public netip.AddrPort) string { return netip.AddrPortFrom(m.local, public.Port()).String() }
	if _, behindNginx := deploy.Nginx(m.Role, nil); m.Fronts != nil {
		conf.Set("listen", behindNginx)
		conf.Set("plain", "true")
	} else if m.URL != "" {
		_, port, _ := net.SplitHostPort(m.Ways()[0].DialAddr())
		conf.Set("listen", net.JoinHostPort(m.local.String(), port))
		conf.Set("plain", "false")
	}
	switch m.Role {
	case "council":
		conf.Set("listen", local(m.Address))
		conf.Set("consensus-listen", local(m.Ports()[1]))
	case "node":
		conf.Set("listen", local(m.Address))
		conf.Set("advertise", m.Address.String())
	case "gateway":
		if m.Zone != "" {
			conf.Set("dns-listen", local(m.Address))
		}
	case "lifeline":
		conf.Set("portal-listen", local(m.Address))
	case "portal":
		conf.Set("operator-key", m.state(operatorKey))
		conf.Set("enroller", local(m.Address))
		conf.Set("advertise-enroller", m.Address.String())
		return conf, secret.configure(conf)
	}
	return conf, nil
}

func (s secretAddresses) configure(conf *cli.Config) error {
	for _, ip := range append(s.egress, s.ingress.Addr()) {
		if ip.IsValid() && !cli.HasAddress(ip) {
			return cli.Usagef("this machine does not have the address %v; if that is forwarded, give the private one, and set the portal's flag advertise", ip)
		}
	}
	if enroller, _ := netip.ParseAddrPort(conf.Get("enroller")); slices.Contains(append(s.egress, enroller.Addr()), s.ingress.Addr()) {
		return cli.Usagef("the ingress is secret, so it needs another IP address than the enroller and the egress")
	}
	if s.ingress.IsValid() {
		conf.Set("ingress", s.ingress.String())
	}
	var egresses []string
	for _, ip := range s.egress {
		egresses = append(egresses, ip.String())
	}
	if egresses != nil {
		conf.Set("egress", strings.Join(egresses, ","))
	}
	if conf.Get("ingress") == "" || conf.Get("egress") == "" {
		return cli.Usagef("a portal needs --ingress IP:PORT and --egress IP")
	}
	return nil
}

// unusedMetrics returns the first usual address for metrics that no role on this machine has.
func (m *machine) unusedMetrics() string {
	var used []string
	files, _ := filepath.Glob(m.etc("*.conf"))
	for _, file := range files {
		conf, _ := cli.ReadConfig(file)
		used = append(used, conf.Get("metrics"))
	}
	for port := 9700; ; port++ {
		if addr := fmt.Sprint("127.0.0.1:", port); !slices.Contains(used, addr) {
			return addr
		}
	}
}

// save lets only root and the service read the flags, which may name the ingress.
func (m *machine) save(conf *cli.Config) error {
	return cmp.Or(host.MakeDir(m.state("")), host.WriteFile(m.configFile(), conf.Bytes(), 0o640), cli.ShareWithOwner(m.configFile(), m.state("")))
}

// install makes a public file durable.
func install(path string, data []byte) error {
	return cmp.Or(os.MkdirAll(filepath.Dir(path), 0o755), host.WriteFile(path, data, 0o644))
}

func (m *machine) siteFile() string {
	return filepath.Join(m.root, "etc/nginx/conf.d", map[string]string{"gateway": "hopscotch.conf", "lifeline": "hopscotch-lifeline.conf"}[m.Role])
}

var serverNames = regexp.MustCompile(`(?m)^\s*server_name .*;`)

// installSite puts a server that has fronts behind nginx. Of a site that is there already, it changes only the names.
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
		return install(m.siteFile(), serverNames.ReplaceAllLiteral(old, []byte(serverNames.FindString(site))))
	}
	// Without these nginx would not start, and nor would its other sites.
	for _, name := range []string{"front.crt", "front.key"} {
		if _, err := os.Stat(m.etc(name)); err != nil {
			return fmt.Errorf("put the certificate and key for %s in %s and front.key, and run this again", names[0], m.etc("front.crt"))
		}
	}
	return install(m.siteFile(), []byte(strings.ReplaceAll(site, "/etc/hopscotch", m.etc(""))))
}

// firewall says what must reach the server.
func (m *machine) firewall(conf *cli.Config) (advice string) {
	port, web := m.Address.Port(), "443 to the CDN"
	if m.Fronts == nil {
		_, web, _ = net.SplitHostPort(conf.Get("listen"))
	}
	advice = "Open TCP " + map[string]string{
		"council":  fmt.Sprintf("port %d, and %d to the other members", port, port+1),
		"gateway":  "port " + web,
		"lifeline": fmt.Sprintf("port %s, and %d", web, port),
		"node":     fmt.Sprint("port ", port),
		"portal":   fmt.Sprintf("at %v, and both TCP and UDP at %s, but no other port there", m.Address, conf.Get("ingress")),
	}[m.Role] + ".\n"
	if m.Zone != "" {
		advice += fmt.Sprintf("Open port %d for UDP and TCP, and give %s an NS record whose name has the address %v.\n", port, m.Zone, m.Address.Addr())
	}
	return advice
}
