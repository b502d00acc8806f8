package setup

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/cmd/internal/launcher"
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
	m.configureMonitor(conf)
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
		return conf, cmp.Or(secret.configure(conf), m.checkEgress(conf))
	}
	return conf, nil
}

func (s secretAddresses) configure(conf *cli.Config) error {
	for _, ip := range append(s.egress, s.ingress.Addr()) {
		if ip.IsValid() && !cli.HasAddress(ip) {
			return cli.Usagef("this machine does not have the address %v; if that is forwarded, give the private one, and set the portal's flag advertise", ip)
		}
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
	public := addressesIn(conf, "enroller", "advertise-enroller", "egress")
	if slices.ContainsFunc(addressesIn(conf, "ingress", "advertise"), func(ip netip.Addr) bool { return slices.Contains(public, ip) }) {
		return cli.Usagef("the ingress is secret, so it needs another IP address than the enroller and the egress")
	}
	return nil
}

// addressesIn returns the IP addresses that some flags have.
func addressesIn(conf *cli.Config, flags ...string) (ips []netip.Addr) {
	for _, flag := range flags {
		for text := range strings.SplitSeq(strings.Join(conf.All(flag), ","), ",") {
			text = strings.TrimSpace(text)
			if addr, err := netip.ParseAddrPort(text); err == nil {
				ips = append(ips, addr.Addr().Unmap())
			} else if ip, err := netip.ParseAddr(text); err == nil {
				ips = append(ips, ip.Unmap())
			}
		}
	}
	return ips
}

// unusedMetrics returns the first usual address for metrics that no role on this machine has.
func (m *machine) unusedMetrics() string {
	used := map[int]bool{}
	files, _ := filepath.Glob(m.etc("*.conf"))
	for _, file := range files {
		conf, _ := cli.ReadConfig(file)
		_, text, _ := net.SplitHostPort(conf.Get("metrics"))
		port, _ := strconv.Atoi(text)
		if used[port] = true; filepath.Base(file) == "standalone.conf" {
			for i := range launcher.StandaloneRoles {
				used[cmp.Or(port, launcher.MetricsPort)+i] = true
			}
		}
	}
	port := launcher.MetricsPort
	for used[port] {
		port++
	}
	return fmt.Sprint("127.0.0.1:", port)
}

// save lets only root and the service read the flags, which may name the ingress.
func (m *machine) save(conf *cli.Config) error {
	return cmp.Or(host.MakeDir(m.state("")), host.WriteFile(m.configFile(), conf.Bytes(), 0o640), cli.ShareWithOwner(m.configFile(), m.state("")))
}

// install makes a public file durable.
func install(path string, data []byte) error {
	return cmp.Or(os.MkdirAll(filepath.Dir(path), 0o755), host.WriteFile(path, data, 0o644))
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
	if m.inventory.Monitors != nil {
		advice += fmt.Sprintf("Open TCP %v to %s alone, for monitoring.\n", m.Monitored(), m.monitors())
	}
	return advice
}
