package e2e

import (
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/hopscotch/internal/testbed/tier"
)

func TestAProxyBeyondLoopbackServesNoStranger(t *testing.T) {
	tier.Slow(t)
	c := newCountry(t)
	c.addSites("")
	link := c.open()
	c.addRelays(1)
	r := &resident{country: c, name: "client", socks: "0.0.0.0:1080"}
	r.connect(link)
	eventually(t, "the machine's own program needs no password", func() error {
		return contains([]byte(r.curl("--proxy", "socks5h://127.0.0.1:1080", "http://four.test/")), egress4)
	})
	password := strings.TrimSpace(string(read(t, c.dir, r.name, "proxy-password")))
	check(t, contains(c.log(r.name), filepath.Join(c.dir, r.name, "proxy-password")))
	if contains(c.log(r.name), password) == nil {
		t.Error("the log has the password")
	}
	for login, served := range map[string]bool{"": false, "someone:wrong@": false, "someone:@": false, password + ":" + password + "@": true} {
		for _, way := range [][]string{{"socks5h"}, {"socks4a"}, {"http"}, {"http", "--proxytunnel"}} {
			curl := append([]string{"curl", "--silent", "--max-time", "100", "--noproxy", "", "--proxy", way[0] + "://" + login + "10.0.0.2:1080", "http://four.test/"}, way[1:]...)
			if got, _ := exec.Command("nsenter", at(c.border, curl...)...).Output(); (string(got) == egress4) != served {
				t.Errorf("by %v, with %q, a neighbour got %q", way, login, got)
			}
		}
	}
	stranger, err := c.border.dial(net.Dialer{}, "tcp", "10.0.0.2:1080")
	check(t, err)
	defer stranger.Close()
	io.WriteString(stranger, "\x05\x01\x00"+"\x05\x03\x00\x01\x00\x00\x00\x00\x00\x00")
	if got, _ := io.ReadAll(stranger); strings.HasPrefix(string(got), "\x05\x00") {
		t.Errorf("a stranger who asked for UDP got %q", got)
	}

	// A censor's scan learns nothing, though a wildcard of IPv4 includes IPv6. A neighbour there has a public address too.
	c.shell(c.inside, "ip address add 2001:db8:7::2/64 dev line nodad; ip -6 route replace default via 2001:db8:7::1")
	c.shell(c.border, `ip address add 2001:db8:7::1/64 dev "$(ip -o route get 10.0.0.2 | cut -d' ' -f3)" nodad
		ip address add 2001:db8:8::1/128 dev lo nodad; ip address add 12.0.0.1/32 dev lo`)
	for from, answered := range map[string]bool{"12.0.0.1": false, "2001:db8:8::1": false, "2001:db8:7::1": true} {
		to := "10.0.0.2:1080"
		if strings.Contains(from, ":") {
			to = "[2001:db8:7::2]:1080"
		}
		for _, probe := range []string{"\x05\x01\x00", "\x04\x01\x00\x50\x01\x02\x03\x04\x00", "GET http://four.test/ HTTP/1.0\r\n\r\n"} {
			scan, err := c.border.dial(net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}, "tcp", to)
			check(t, err)
			io.WriteString(scan, probe)
			if got, _ := io.ReadAll(scan); (len(got) > 0) != answered {
				t.Errorf("%q from %s got %q", probe, from, got)
			}
			scan.Close()
		}
	}
}
