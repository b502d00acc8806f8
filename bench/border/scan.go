//go:build linux

package main

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/relay"
)

// fewRelays is enough for a network to serve one home and keep a reserve.
const fewRelays = 8

type target struct {
	name string
	udp  bool
	addr netip.AddrPort
}

// scan has nmap probe running relays and a portal, and compares what it says of
// each with what it says of a host that has no Hopscotch. If BORDER_SCANNER names
// a program, that is run too, with the addresses as its arguments.
func scan() {
	reader := local()
	go serve(must(net.Listen("tcp", reader.String())), func(conn net.Conn) {
		io.Copy(io.Discard, conn)
		conn.Close()
	})
	filtered := local()
	run("nft", fmt.Sprintf("add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c udp dport %d drop", filtered.Port()))
	innocent := []target{{"a TCP port that only reads", false, reader}, {"a UDP port that a firewall drops", true, filtered}, {"a closed UDP port", true, local()}}

	var ours []target
	page := serveLocally(fountain)
	for _, s := range chosenSetups() {
		n := newNetwork(s, path{})
		defer n.close()
		dialThrough(n.connect("client").socks, page).Close()
		for _, state := range []relay.State{relay.Serving, relay.Reserve} {
			i := -1
			await("a relay is "+string(state), func() bool {
				i = slices.IndexFunc(n.relays, func(v *volunteer) bool { return v.state() == state })
				return i >= 0
			})
			ours = append(ours, target{fmt.Sprintf("%s: %s", s.name, state), s.kind == kinds.UDP, n.relays[i].listen})
		}
		switch s.kind {
		case kinds.TCP:
			ours = append(ours, target{"a portal's ingress", false, n.ingress}, target{"a portal's enroller", false, n.enroller})
		case kinds.Web:
			alone, _ := n.border.endpoint()
			n.processes.serve(s.server, alone, nil)
			innocent = append(innocent, target{s.server.Program + " alone", false, alone})
		}
	}

	all := slices.Concat(innocent, ours)
	reports := make([]string, len(all))
	inParallel(len(all), len(all), func(i int) { reports[i] = nmap(all[i]) })
	for i, t := range innocent {
		decision, _, _ := strings.Cut(reports[i], "\n")
		fmt.Printf("%-34s %s\n", t.name, decision)
	}
	var addrs []string
	for i, t := range ours {
		addrs = append(addrs, t.addr.String())
		report := reports[len(innocent)+i]
		alike := func(other string) bool { return essence(other) == essence(report) }
		if same := slices.IndexFunc(reports[:len(innocent)], alike); same >= 0 {
			fmt.Printf("%-34s the same as %s\n", t.name, innocent[same].name)
		} else {
			fmt.Printf("%-34s LIKE NOTHING ELSE:\n%s\n", t.name, report)
		}
	}
	// Adds another scanner's opinion. Unset, since the repository ships none; set it if you have one. Gain not measured; no
	// journal entry.
	if scanner := os.Getenv("BORDER_SCANNER"); scanner != "" {
		out, err := exec.Command(scanner, addrs...).CombinedOutput()
		fmt.Printf("\n%s%s ended with error %v\n", out, scanner, err)
	}
}

var (
	// incidental is what differs between two scans of the same server: the port,
	// the time, and the raw answers that nmap prints of a service that it does not know.
	incidental = regexp.MustCompile(`(?m)^SF.*|^\d+/|.*Date:.*|^\|_?`)

	// guessed is a name that nmap takes from the port's number alone.
	guessed = regexp.MustCompile(`[\w.-]+\?|\bunknown\b|(filtered|closed) +\S+`)
)

// essence returns a report in a form that can be compared. Scripts end in any order.
func essence(report string) string {
	var lines []string
	for line := range strings.Lines(guessed.ReplaceAllString(incidental.ReplaceAllString(report, ""), "$1")) {
		lines = append(lines, strings.Join(strings.Fields(line), " "))
	}
	slices.Sort(lines)
	return strings.TrimSpace(strings.Join(lines, "\n"))
}

// nmap runs every version probe, and the scripts for TLS and HTTP.
func nmap(t target) string {
	how := map[bool]string{false: "-sT", true: "-sU"}[t.udp]
	out := must(exec.Command("nmap", "-n", "-Pn", how, "-sV", "--version-all", "--reason",
		"--script", "banner,+ssl-cert,+ssl-enum-ciphers,+tls-alpn,http-headers", "--script-args", "tls.servername=site.example",
		"-p", fmt.Sprint(t.addr.Port()), t.addr.Addr().String()).Output())
	_, report, _ := strings.Cut(string(out), "VERSION\n")
	report, _, _ = strings.Cut(report, "\nService detection")
	return report
}
