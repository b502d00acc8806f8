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
}
