package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/hopscotch/internal/household"
)

// A home is a resident whose machine is also the family's router. It would pass on whatever a phone sent past WireGuard.
//
//	phones 192.168.7.N -- 192.168.7.1 router 10.0.0.2 -- 10.0.0.1 border
type home struct {
	*resident
	phones int
}

const routerAddr = "192.168.7.1"

func (c *country) newHome() *home {
	for _, program := range []string{"wg-quick", "wireguard-go", "zbarimg"} {
		need(c.t, program)
	}
	c.shell(c.inside, `ip link add wifi type bridge; ip link set wifi up; ip address add `+routerAddr+`/24 dev wifi; echo 1 >/proc/sys/net/ipv4/ip_forward
		nft 'table ip home { chain out { type nat hook postrouting priority 100; ip saddr 192.168.7.0/24 oifname "line" masquerade; }; }'`)
	h := &home{resident: &resident{country: c, name: "client", socks: "127.0.0.1:1080"}}
	go h.countIdentities()
	return h
}

// household runs that command on the router.
func (h *home) household(args ...string) []byte {
	return h.run(append([]string{"household", "--dir", filepath.Join(h.dir, h.name)}, args...)...)
}

func (h *home) devices() (list []household.Device) {
	h.t.Helper()
	said, _, _ := strings.Cut(string(h.household("--json")), "\n")
	if err := json.Unmarshal([]byte(said), &list); err != nil {
		h.t.Fatalf("%v: %s", err, said)
	}
	return list
}

// card has the router add or renew a device, and returns what a camera reads in the QR code.
func (h *home) card(args ...string) string {
	h.t.Helper()
	picture, file := filepath.Join(h.t.TempDir(), "code.png"), filepath.Join(h.t.TempDir(), "home.conf")
	said := h.household(append(args, "--png", picture, "--file", file)...)
	check(h.t, contains(said, "PrivateKey"))
	scanned := scan(h.t, picture)
	if scanned+"\n" != string(read(h.t, file)) {
		h.t.Fatalf("the code differs from the file, after %s", said)
	}
	return scanned
}

// A phone is a machine on the home's network. As a resident, it runs programs there.
type phone struct {
	*resident
	address string // on that network
	port    string // of the router's bridge
}

func (h *home) newPhone() *phone {
	h.phones++
	there := *h.country
	there.inside = h.newNamespace()
	p := &phone{&resident{country: &there, name: fmt.Sprint("phone", h.phones)}, fmt.Sprint("192.168.7.", 100+h.phones), fmt.Sprint("phone", h.phones)}
	h.shell(h.inside, fmt.Sprintf("ip link add %s type veth peer name wlan netns %d; ip link set %[1]s master wifi up", p.port, p.inside))
	h.shell(p.inside, "ip link set lo up; ip link set wlan up; ip address add "+p.address+"/24 dev wlan; ip route add default via "+routerAddr)
	h.useResolver(p.inside, ownResolver)
	return p
}

// switchOn gives the card, as it is, to wg-quick. That looks for resolvconf beside itself, and uses wireguard-go if the kernel has no WireGuard.
func (p *phone) switchOn(card string) *phone {
	p.t.Helper()
	if p.process != nil {
		p.kill()
		p.shell(p.inside, "ip link del home || true; nft flush ruleset; for f in -4 -6; do while ip $f rule del table 51820; do :; done; done")
	}
	dir := p.t.TempDir()
	check(p.t, os.WriteFile(filepath.Join(dir, "home.conf"), []byte(card), 0o600))
	check(p.t, os.WriteFile(filepath.Join(dir, "resolvconf"), []byte("#!/bin/sh\n[ $1 != -a ] || cat >/etc/resolv.conf\n"), 0o700))
	p.process = p.daemon(p.inside, p.name, "unshare", "--pid", "--fork", "--kill-child", "sh", "-ec", `mkdir -p /run/wireguard; mount -t tmpfs none /run/wireguard
		cp "$(command -v wg-quick)" "$0"; bash "$0/wg-quick" up "$0/home.conf"; touch "$0/up"; exec sleep infinity`, dir)
	eventually(p.t, "WireGuard is up", func() error {
		select {
		case <-p.exited:
			p.t.Fatalf("%s", p.log(p.name))
		default:
		}
		_, err := os.Stat(filepath.Join(dir, "up"))
		return err
	})
	return p
}

// addPhone returns one that is carried.
func (h *home) addPhone(name string) *phone {
	h.t.Helper()
	p := h.newPhone().switchOn(h.card("add", name, "--address", routerAddr))
	p.awaitCarried()
	return p
}

// ownAddress returns the phone's IPv4 address within WireGuard.
func (p *phone) ownAddress() string {
	fields := strings.Fields(string(p.shell(p.inside, "ip -4 address show dev home")))
	return strings.TrimSuffix(fields[slices.Index(fields, "inet")+1], "/32")
}

func (p *phone) isOffline() {
	p.t.Helper()
	if got := p.curl("--max-time", "2", "http://"+site4); !strings.HasPrefix(got, "curl: (") {
		p.t.Errorf("%s reached a site, as %s", p.name, got)
	}
}
