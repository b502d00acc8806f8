package e2e

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/portal/exit"
	"example.com/hopscotch/internal/testbed/tier"
)

const (
	site4, site6     = "203.0.113.80", "2001:db8:5::80"
	egress4, egress6 = "203.0.113.3", "2001:db8:1::3"
)

// The border drops what is sent to the addresses of lame.test in 198.51.100.0/24 and 2001:db8:dead::/48.
const siteRecords = `local-zone: "." static
	local-zone: "test." static
	local-data: "four.test A ` + site4 + `"
	local-data: "six.test AAAA ` + site6 + `"
	local-data: "xn--bcher-kva.test A ` + site4 + `"
	local-data: "-a_b-.test A ` + site4 + `"
	local-data: "lame.test A 198.51.100.1"
	local-data: "lame.test AAAA 2001:db8:dead::1"
	local-data: "lame.test AAAA ` + site6 + `"
	local-data: "half.test AAAA 2001:db8:dead::1"
	local-data: "half.test A ` + site4 + `"
	local-data: "inside.test AAAA ::ffff:127.0.0.1"
	local-data: "inside.test AAAA 64:ff9b::127.0.0.1"
	local-data: "inside.test AAAA 2001:db8:5:64::127.0.0.1"
	local-data: "ipv4only.arpa AAAA 2001:db8:5:64::192.0.0.170"
`

// addSites gives the portal IPv6, so call it before open. Every address abroad then has a site, which
// says who is asking. At /bytes?n=N it sends that many of sameBytes, and at /echo what it is sent.
// At /discard?PAUSE it takes an upload, after that long.
func (c *country) addSites(moreRecords string) {
	c.shell(0, `ip route add local 2001:db8:5::/48 dev lo; ip address add `+egress6+` dev lo nodad; ip address add `+site6+` dev lo nodad
		ip route add 2001:db8:dead::/48 via fe80::1 dev abroad; ip neighbour add fe80::1 lladdr 02:00:00:00:00:01 dev abroad`)
	c.censor("ip daddr 198.51.100.0/24 drop")
	c.portalFlags = append(c.portalFlags, "--egress", egress6, "--allow", "2001:db8:5::/48")
	c.resolver(0, foreignResolver, siteRecords+moreRecords)
	ln, err := net.Listen("tcp6", "[::]:80")
	check(c.t, err)
	ln4, err := net.Listen("tcp4", ":80")
	check(c.t, err)
	site := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/bytes":
			n, _ := strconv.ParseInt(r.FormValue("n"), 10, 64)
			io.CopyN(w, sameBytes(), n)
		case "/discard":
			pause, _ := time.ParseDuration(r.URL.RawQuery)
			time.Sleep(pause)
			n, _ := io.Copy(io.Discard, r.Body)
			fmt.Fprint(w, "took ", n)
		case "/echo":
			body, _ := io.ReadAll(r.Body)
			w.Write(body)
		default:
			from, _, _ := net.SplitHostPort(r.RemoteAddr)
			fmt.Fprint(w, from)
		}
	})}
	go site.Serve(ln)
	go site.Serve(ln4)
	c.t.Cleanup(func() { site.Close() })
}

func sameBytes() io.Reader { return rand.NewChaCha8([32]byte{}) }

// curl returns what that prints on the resident's machine, errors included.
func (r *resident) curl(args ...string) string {
	command := append([]string{"curl", "--silent", "--show-error", "--max-time", "100", "--noproxy", "", "--proxy", ""}, args...)
	out, _ := exec.Command("nsenter", r.on(r.inside, command...)...).CombinedOutput()
	return string(out)
}

func TestASiteIsReachedHoweverItIsAskedFor(t *testing.T) {
	tier.Timed(t)
	c := newCountry(t)
	c.addSites("")
	link := c.open()
	c.addRelays(1)
	r := c.newcomer(link)
	r.browses()
	eventually(t, "the client has explained a wrong kind of proxy", func() error {
		r.curl("--proxy", "https://"+r.socks, "http://four.test/")
		return contains(r.log(r.name), "not https://")
	})
	eventually(t, "the portal has learnt its network's NAT64 prefix", func() error {
		return contains([]byte(r.curl("--proxy", "socks5h://"+r.socks, "http://[2001:db8:5:64::"+site4+"]/")), egress4)
	})
	for host, want := range map[string]string{
		"four.test": egress4, "FOUR.Test.": egress4, "Bücher.test": egress4, "-a_b-.test": egress4, "0xcb.0.0161.80": egress4,
		"[::ffff:" + site4 + "]": egress4, "[64:ff9b::" + site4 + "]": egress4,
		"six.test": egress6, "[" + site6 + "]": egress6, "lame.test": egress6,
		"inside.test": "curl:", "[2001:db8:5:64::127.0.0.1]": "curl:", "0x7f.1": "curl:", "missing.test": "curl:",
	} {
		// This flag passes the host on as it is written.
		if got := r.curl("--proxy", "socks5h://"+r.socks, "--connect-to", "::"+host+":", "http://site.test/"); !strings.HasPrefix(got, want) {
			t.Errorf("%s: got %q, want %q", host, got, want)
		}
	}
	for scheme, host := range map[string]string{"socks4": site4, "socks4a": "four.test"} {
		if got := r.curl("--proxy", scheme+"://"+r.socks, "http://"+host+"/"); got != egress4 {
			t.Errorf("%s: got %q", scheme, got)
		}
	}
}

// The portal has its default controls, whose names lead to the test's own site.
func TestAPortalThatReachesNoSiteSaysSo(t *testing.T) {
	tier.Slow(t)
	const metrics = countryServers + ":9701"
	c := newCountry(t)
	records := ""
	for _, control := range exit.DefaultControls {
		records += fmt.Sprintf("local-data: \"%s A %s\"\n", strings.TrimSuffix(control, ":443"), site4)
	}
	c.addSites(records)
	control, err := net.Listen("tcp", site4+":443")
	check(t, err)
	defer control.Close()
	go http.Serve(control, nil) // It answers TLS with an error, which will do.
	c.env, c.portalFlags = append(c.env, "HOPSCOTCH_CONTROL_SITE="), append(c.portalFlags, "--metrics", metrics)
	link := c.open()
	c.addRelays(1)
	r := c.newcomer(link)
	r.browses()
	health := func() []byte {
		out, _ := exec.Command("curl", "--silent", "--proxy", "", "--max-time", "5", "http://"+metrics+"/healthz").Output()
		return out
	}

	check(t, contains(health(), "warning: exit: it is not known to work")) // No name has been looked up.
	if !holdsWithin(30*time.Second+patience, func() bool {
		r.curl("--proxy", "socks5h://"+r.socks, "http://four.test/")
		return string(health()) == "ok\n"
	}) {
		t.Fatalf("sites answer, and it says %s", health())
	}

	c.shell(0, "nft 'table inet egress { chain out { type filter hook output priority 0; ip daddr "+site4+" meta l4proto tcp reject with tcp reset; }; }'")
	if !holdsWithin(2*time.Minute+patience, func() bool {
		r.curl("--proxy", "socks5h://"+r.socks, "http://four.test/")
		return contains(health(), "sent most clients nothing") == nil
	}) {
		t.Fatalf("it says %s", health())
	}
	r.stop()
	c.shell(0, "nft delete table inet egress")
	eventually(t, "it is well again, with no client", func() error { return contains(append([]byte("^"), health()...), "^ok") })
}
