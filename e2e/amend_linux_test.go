package e2e

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/founding"
	"example.com/hopscotch/internal/testbed/tier"
)

// newMember lays out a member beside the demo's, without starting it.
func (n *network) newMember(role string, addrs ...string) *member {
	ip := n.client.ip("metrics").As4()
	ip[2] = byte(100 + len(n.members))
	m := &member{Role: role, Dir: filepath.Join(n.dir, fmt.Sprint("new-", role, len(n.members))), Addrs: map[string]string{}}
	for i, name := range append(addrs, "metrics") {
		m.Addrs[name] = netip.AddrPortFrom(netip.AddrFrom4(ip), uint16(7000+i)).String()
	}
	m.Args = []string{role, "--dir", m.Dir, "--bind", m.ip("metrics").String(), "--metrics", m.Addrs["metrics"]}
	if role == "client" {
		m.Args[0] = "connect"
	}
	n.members = append(n.members, m)
	return m
}

// amend has the voters pass an amendment, and returns the new network file.
func (n *network) amend(link string, voters []*member, changes ...string) (file string) {
	t := n.t
	t.Helper()
	old := save(t, "fetch", link)
	amendment := save(t, append([]string{"amend", "--network", old}, changes...)...)
	for _, m := range voters {
		save(t, "approve", "--dir", m.Dir, "--network", old, "--yes", amendment)
	}
	version := func(file string) uint32 { // The file also changes when the gateways' fronts do.
		rosters, err := record.ParseNetwork(read(t, file))
		check(t, err)
		return rosters.Roster().Version
	}
	eventually(t, "the amendment has passed", func() error {
		if file = save(t, "fetch", link); version(file) == version(old) {
			return fmt.Errorf("the roster is unchanged")
		}
		return nil
	})
	return file
}

// candidate starts a council member that has yet to be added, and returns it and its descriptor.
func (n *network) candidate() (m *member, descriptor string) {
	m = n.newMember("council", "listen", "consensus")
	descriptor = save(n.t, "keygen", "council", "--dir", m.Dir, "--addr", m.Addrs["listen"], "--consensus-addr", m.Addrs["consensus"])
	m.Args = append(m.Args, "--network", n.file(), "--listen", m.Addrs["listen"], "--consensus-listen", m.Addrs["consensus"])
	n.run(m)
	return m, descriptor
}

func fingerprint(t *testing.T, m *member) string {
	descriptor, err := founding.ParseDescriptor(read(t, m.Dir, "descriptor.json"))
	check(t, err)
	return descriptor.Fingerprint()
}

func TestReplacingCouncilMembersKeepsIdentities(t *testing.T) {
	tier.Slow(t)
	n := startDemo(t, "--epoch", "20s")
	id, relay, link, sitting := n.wallet().Identity, n.relay(), n.link(), n.all("council")
	firstWallet := read(t, n.client.Dir, "data", "wallet")
	// After two, those who gave the client its key fall short of a threshold.
	for range 2 {
		old := sitting[0]
		successor, descriptor := n.candidate()
		n.kill(old)
		n.amend(link, sitting[1:], "--add", descriptor, "--remove", fingerprint(t, old))
		n.healthy(successor)
		sitting = append(sitting[1:], successor)
	}
	n.kill(sitting[0]) // Nothing can now pass without both newcomers.
	n.remembers(id)

	// A refill needs the new council's grant.
	n.kill(relay)
	n.browse(n.client)
	if n.wallet().Identity.Home != id.Home {
		t.Error("the client lost its home")
	}
	newcomer := n.newMember("client", "socks")
	newcomer.Args = append(newcomer.Args, link, "--socks", newcomer.Addrs["socks"])
	n.run(newcomer)
	n.browse(newcomer)

	// A client that was away for all of this finds the successor, with no member up.
	n.kill(append(sitting[1:], n.client)...)
	check(t, os.WriteFile(filepath.Join(n.client.Dir, "data", "wallet"), firstWallet, 0o600))
	n.run(n.client)
	n.browse(n.client)
}

func TestReplacingGatewaysAndPortalsKeepsIdentities(t *testing.T) {
	tier.Timed(t)
	n := startDemo(t, "--epoch", "20s")
	id, relay, old := n.wallet().Identity, n.relay(), n.all("gateway", "portal")
	operatorKey := filepath.Join(n.dir, "operator.key")

	gateway, portal := n.newMember("gateway", "listen"), n.newMember("portal", "enroller", "ingress")
	gatewayDescriptor := save(t, "keygen", "gateway", "--dir", gateway.Dir, "--url", "https://"+gateway.Addrs["listen"]+"/", "--pin")
	portalDescriptor := save(t, "keygen", "portal", "--dir", portal.Dir, "--operator-key", operatorKey)
	gateway.Args = append(gateway.Args, "--network", n.file(), "--listen", gateway.Addrs["listen"])
	portal.Args = append(portal.Args, "--network", n.file(), "--operator-key", operatorKey, "--allow", "127.0.0.0/8",
		"--enroller", portal.Addrs["enroller"], "--ingress", portal.Addrs["ingress"], "--egress", portal.ip("enroller").String())
	n.run(gateway, portal)
	file := n.amend(n.link(), n.all("council")[:3], "--add", gatewayDescriptor+","+portalDescriptor)
	n.healthy(gateway, portal)

	// Relays hear of the new enroller from the portals that they know.
	for _, m := range n.all("portal")[:2] {
		n.kill(m)
		m.Args = append(m.Args, "--sibling", portal.Addrs["enroller"])
		n.run(m)
		n.healthy(m)
	}
	n.healthy(n.all("relay")...)
	n.browse(n.client)

	var unlist []string
	for _, m := range old {
		unlist = append(unlist, fingerprint(t, m))
	}
	link := strings.TrimSpace(string(read(t, save(t, "link", "--network", file))))
	n.amend(link, n.all("council")[1:], "--remove", strings.Join(unlist, ","))
	eventually(t, "the client knows the new gateway", func() error {
		if !slices.ContainsFunc(n.wallet().Rosters, func(r record.Roster) bool { return r.Version > 0 }) {
			return fmt.Errorf("it has the first roster only")
		}
		return nil
	})
	for _, m := range n.all("portal")[:2] {
		eventually(t, "an unlisted portal has let its relays go", m.gone)
	}
	n.kill(append(n.all("gateway")[:2], n.client)...)
	n.run(n.client)

	if seen := netip.MustParseAddrPort(n.browse(n.client)).Addr(); seen != portal.ip("enroller") {
		t.Errorf("a web server saw %v, and not the new portal", seen)
	}
	for first := n.finds(relay); n.finds(relay) == first; { // Its grants go on, too.
	}
	if n.wallet().Identity.Home != id.Home {
		t.Error("the client lost its home")
	}
}
