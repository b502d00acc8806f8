package demo

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"example.com/hopscotch/internal/host"
)

// nodeCount makes two shards of replicas.
const nodeCount = 14

// population gives the addresses that each role needs, mostly by the names of their flags.
// The relays leave enough in reserve for several kills and moves. The client comes last.
var population = []struct {
	role  string
	count int
	addrs string
}{
	{"council", 4, "metrics listen consensus"},
	{"gateway", 2, "metrics listen"},
	{"node", nodeCount, "metrics listen"},
	{"portal", 2, "metrics enroller ingress egress"},
	{"relay", 20, "metrics listen"},
	{"client", 1, "metrics socks"},
}

var localhost = netip.AddrFrom4([4]byte{127, 0, 0, 1})

func (d *demo) networkFile() string { return filepath.Join(d.Dir, "network.json") }
func (d *demo) operatorKey() string { return filepath.Join(d.Dir, "operator.key") }

// layOut gives each member its directory and addresses, which count up from base. Each
// member has a prefix of its own, unless base is 127.0.0.1. It fails if an address is taken.
func (d *demo) layOut(base netip.AddrPort) error {
	d.members = nil
	ip, port := base.Addr().As4(), base.Port()
	for _, p := range population {
		for i := range p.count {
			m := &Member{Role: p.role, Dir: filepath.Join(d.Dir, fmt.Sprintf("%s-%02d", p.role, i+1)), Addrs: map[string]string{}}
			for name := range strings.FieldsSeq(p.addrs) {
				ownIP := name == "metrics" || name == "ingress" || name == "egress"
				if port++; ownIP && base.Addr() != localhost {
					ip[2]++
				}
				m.Addrs[name] = netip.AddrPortFrom(netip.AddrFrom4(ip), port).String()
				if err := checkFree(m.Addrs[name]); err != nil {
					return err
				}
			}
			d.members = append(d.members, m)
		}
	}
	d.client().Dir = filepath.Join(d.Dir, "client")
	return nil
}

func (d *demo) client() *Member { return d.members[len(d.members)-1] }

// foundOrResume keeps the first address in a file. That is written last, so a founding that was interrupted begins again.
func (d *demo) foundOrResume(ctx context.Context) error {
	baseFile := filepath.Join(d.Dir, "base-address")
	if saved, err := os.ReadFile(baseFile); !errors.Is(err, os.ErrNotExist) {
		base, err := netip.ParseAddrPort(string(saved))
		if err != nil || !base.Addr().Is4() || !base.Addr().IsLoopback() {
			return fmt.Errorf("cannot read %s: choose another --dir", baseFile)
		}
		d.say("resuming the network in %s", d.Dir)
		if err := d.layOut(base); err != nil {
			return fmt.Errorf("one of its addresses is taken; stop what is using it, or choose another --dir: %w", err)
		}
		return nil
	}
	d.say("founding a network in %s", d.Dir)
	for range 20 { // Addresses are drawn at random, so that demos can run side by side.
		ip := netip.AddrFrom4([4]byte{127, byte(1 + rand.N(254)), 0, byte(2 + rand.N(253))})
		if checkFree(ip.String()+":0") != nil {
			ip = localhost // Some systems have no other.
		}
		// Ports below 32768 are never taken by outgoing connections.
		if base := netip.AddrPortFrom(ip, uint16(10000+rand.N(22000))); d.layOut(base) == nil {
			if err := d.found(ctx, ip == localhost); err != nil {
				return err
			}
			return host.WriteFile(baseFile, []byte(base.String()), 0o644)
		}
	}
	return errors.New("cannot find free ports on the loopback interface")
}

// found has each listed party make its key and descriptor, and founds the network.
func (d *demo) found(ctx context.Context, oneIP bool) error {
	found := []string{
		"found", "--epoch", d.Epoch.String(), "--min-nodes", fmt.Sprint(nodeCount), "--node-probation", "0",
		"--puzzle-kib", "64", "--client-effort", "8", "--node-effort", "8",
	}
	if oneIP {
		found = append(found, "--shared-hosts", "--nodes-per-prefix", fmt.Sprint(nodeCount))
	}
	for _, m := range d.members {
		flags, listed := map[string][]string{
			"council": {"--addr", m.Addrs["listen"], "--consensus-addr", m.Addrs["consensus"]},
			"gateway": {"--url", "https://" + m.Addrs["listen"] + "/", "--pin"},
			"portal":  {"--operator-key", d.operatorKey()},
		}[m.Role]
		if listed {
			descriptor := filepath.Join(m.Dir, "descriptor.json")
			if err := d.save(ctx, descriptor, append([]string{"keygen", m.Role, "--dir", m.Dir}, flags...)); err != nil {
				return err
			}
			found = append(found, descriptor)
		}
	}
	return d.save(ctx, d.networkFile(), found)
}

// setArgs gives each member its command line.
func (d *demo) setArgs(ctx context.Context) error {
	link := []string{"link", "--network", d.networkFile()}
	users, err := d.output(ctx, link...)
	if err != nil {
		return err
	}
	for _, m := range d.members {
		if m.Role == "portal" {
			link = append(link, "--enroller", m.Addrs["enroller"])
		}
	}
	volunteers, err := d.output(ctx, append(link, "--operator-key", d.operatorKey())...)
	if !strings.HasSuffix(d.Socks, ":0") {
		d.client().Addrs["socks"] = d.Socks
	}
	for i, m := range d.members {
		m.Args = []string{m.Role, "--network", d.networkFile()}
		switch m.Role {
		case "relay":
			m.Args = []string{"relay", volunteers, "--carrier", []string{"tcp", "udp"}[i%2]}
		case "client":
			m.Args = []string{"connect", users}
		case "portal":
			m.Args = append(m.Args, "--operator-key", d.operatorKey(), "--allow", "127.0.0.0/8,::1/128", "--egress", ipOf(m.Addrs["egress"]))
		}
		for _, name := range []string{"listen", "enroller", "ingress", "socks", "metrics"} {
			if addr, ok := m.Addrs[name]; ok {
				m.Args = append(m.Args, "--"+name, addr)
			}
		}
		m.Args = append(m.Args, "--dir", m.Dir, "--bind", ipOf(m.Addrs["metrics"]))
	}
	return err
}

func checkFree(addr string) error {
	ln, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	return ln.Close()
}

func ipOf(addr string) string {
	ip, _, _ := net.SplitHostPort(addr)
	return ip
}
