//go:build linux

package main

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"os/exec"
	"strings"

	"example.com/hopscotch/internal/tunnel/carrier"
	"example.com/hopscotch/internal/tunnel/carrier/tcp"
	"example.com/hopscotch/internal/tunnel/carrier/udp"
	"example.com/hopscotch/internal/tunnel/carrier/web"
	"example.com/hopscotch/internal/tunnel/carrier/web/webtest"
)

// scan shows what all of nmap's probes make of each carrier, beside what it should resemble.
func scan() {
	type target struct {
		name, how string
		addr      netip.AddrPort
	}
	var targets []target
	add := func(name, how string) netip.AddrPort {
		addr := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), newPort())
		targets = append(targets, target{name, how, addr})
		return addr
	}
	relay := func(c carrier.Carrier, addr string) (net.Listener, carrier.Route) {
		return listen(c, addr, func(net.Conn) { panic("a scanner was given a stream") })
	}

	relay(tcp.Carrier{}, add("tcp carrier", "-sT").String())
	go serve(must(net.Listen("tcp", add("a TCP port that only reads", "-sT").String())), func(conn net.Conn) {
		io.Copy(io.Discard, conn)
		conn.Close()
	})
	relay(udp.Carrier{}, add("udp carrier", "-sU").String())
	filtered := add("a UDP port that a firewall drops", "-sU")
	run("nft", fmt.Sprintf("add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c udp dport %d drop", filtered.Port()))
	add("a closed UDP port", "-sU")
	for _, server := range []webtest.Server{webtest.Nginx, webtest.Caddy} {
		ln, route := relay(web.Carrier{}, "127.0.0.1:0")
		relays := map[string]string{web.Path(route.Secret): ln.Addr().String()}
		must(server.Start(tempDir(), authority, add("web carrier, "+server.Program, "-sT"), relays))
		must(server.Start(tempDir(), authority, add(server.Program+" alone", "-sT"), nil))
	}

	reports := make([]string, len(targets))
	inParallel(len(targets), len(targets), func(i int) {
		t := targets[i]
		out := must(exec.Command("nmap", "-n", "-Pn", t.how, "-sV", "--version-all", "--reason", "--script", "banner,ssl-cert,http-headers",
			"-p", fmt.Sprint(t.addr.Port()), t.addr.Addr().String()).Output())
		_, report, _ := strings.Cut(string(out), "VERSION\n")
		reports[i], _, _ = strings.Cut(report, "\nService detection")
	})
	for i, t := range targets {
		fmt.Printf("== %s\n%s\n", t.name, reports[i])
	}
}
