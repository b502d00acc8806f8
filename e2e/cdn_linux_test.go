package e2e

import (
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/tier"
)

// An origin's proxy keeps at most 16 connections to it. Its arguments are an address to listen on, and the origin's port.
type originProxy func(c *country, listen, port string)

// varnish refuses further requests, with a page that asks for 5 s.
func varnish(c *country, listen, port string) { startVarnish(c, listen, port, "") }

// sternVarnish refuses them with 429, and asks for 10 s.
func sternVarnish(c *country, listen, port string) {
	startVarnish(c, listen, port, `sub vcl_backend_error { set beresp.status = 429; set beresp.http.Retry-After = "10"; return (deliver); }`)
}

func startVarnish(c *country, listen, port, more string) {
	need(c.t, "varnishd")
	config := c.write(port+".vcl", fmt.Sprintf(`vcl 4.1; backend b { .host = "127.0.0.1"; .port = %q; .max_connections = 16; } %s`, port, more))
	c.daemon(0, "varnish"+port, "varnishd", "-F", "-j", "none", "-T", "none", "-n", filepath.Join(c.dir, "varnish"+port, "work"), "-a", listen, "-f", config, "-s", "malloc,8m")
}

// haproxy queues them.
func haproxy(c *country, listen, port string) {
	need(c.t, "haproxy")
	c.daemon(0, "haproxy"+port, "haproxy", "-db", "-f", c.write(port+".cfg", fmt.Sprintf(`listen cdn
	mode http
	maxconn 1000
	bind %s
	timeout client 60s
	timeout connect 60s
	timeout server 60s
	server origin 127.0.0.1:%s maxconn 16
`, listen, port)))
}

// openBehindCDN is open for a network whose gateway and three lifelines are behind a CDN at edge, which takes bodies of 8 KB.
// It passes requests on only for the first lifeline. It has dropped the second, and asks those who want the third to wait for 20 s.
func (c *country) openBehindCDN(edge string, proxy originProxy) (link string) {
	need(c.t, "nginx")
	edge = net.JoinHostPort(edge, "443")
	c.env = append(c.env, withAllowance, "SSL_CERT_FILE="+c.certificate("front", "shop.abroad")+".crt")
	var descriptors []string
	var sites strings.Builder
	names := []string{"gateway", "lifeline1", "lifeline2", "lifeline3"}
	for i, serve := range []string{"proxy_pass http://127.0.0.1:6080", "proxy_pass http://127.0.0.1:6081", "return 421", "add_header Retry-After 20 always; return 429"} {
		args := []string{"keygen", "gateway", "--dir", filepath.Join(c.dir, names[i]), "--url", "https://" + names[i] + ".abroad/", "--front", "shop.abroad", "--addr", edge}
		if i > 0 {
			args = append(args, "--portal-addr", fmt.Sprint(countryServers, ":", 7300+i))
			args[1] = "lifeline"
		}
		descriptors = append(descriptors, c.write(names[i]+".descriptor", c.tool(args...)))
		fmt.Fprintf(&sites, `server { listen %s ssl http2; server_name %s.abroad; client_max_body_size 8k; client_body_buffer_size 16k;
			location / { proxy_set_header X-Forwarded-For $remote_addr; %s; } }`, edge, names[i], serve)
	}
	for _, port := range []string{"80", "81"} {
		proxy(c, "127.0.0.1:60"+port, "80"+port)
		c.awaitListener(0, "127.0.0.1:60"+port)
	}
	config := strings.Replace(fmt.Sprintf(frontConfig, edge+" ssl http2", &sites), "events {}", "events { worker_connections 2048; }", 1)
	c.daemon(0, "cdn", "nginx", "-e", "stderr", "-p", c.dir, "-c", c.write("nginx.conf", config))
	c.awaitListener(0, edge)
	link = c.foundWith(descriptors...)
	c.launch(0, "gateway", "gateway", "--network", c.file(), "--listen", "127.0.0.1:8080", "--plain")
	for i := 1; i < len(names); i++ {
		c.launch(0, names[i], "lifeline", "--network", c.file(), "--listen", fmt.Sprint("127.0.0.1:", 8080+i), "--plain",
			"--portal-listen", fmt.Sprint(countryServers, ":", 7300+i), "--metrics", fmt.Sprint("127.0.0.1:", 9700+i))
	}
	return link
}

// addIPv6 gives people IPv6 too, and abroad the address that it returns.
func (c *country) addIPv6() string {
	const abroad = "2001:db8:c::1"
	c.shell(0, "ip address add "+abroad+"/128 dev lo nodad; ip address add fd00:1::2/64 dev abroad nodad; ip -6 route add default via fd00:1::1")
	c.shell(c.border, `ip address add fd00:1::1/64 dev outside nodad; ip address add fd00:2::1/64 dev inside nodad
		ip -6 route add default via fd00:1::2; echo 1 >/proc/sys/net/ipv6/conf/all/forwarding`)
	c.shell(c.inside, "ip address add fd00:2::2/64 dev line nodad; ip -6 route add default via fd00:2::1")
	return abroad
}

func (c *country) awaitHealth(port int, want string) {
	c.t.Helper()
	eventually(c.t, "/healthz says "+want, func() error {
		page, _ := exec.Command("nsenter", at(0, "curl", "--silent", "--noproxy", "*", fmt.Sprintf("http://127.0.0.1:%d/healthz", port))...).Output()
		return contains(page, want)
	})
}

func (r *resident) awaitPass() {
	eventually(r.t, r.name+" has a page", r.fetch)
	r.isolatedNetwork.awaitPass(&member{Dir: filepath.Join(r.dir, r.name)})
}

// Every relay is blocked, so only the lifeline can serve. Of 48 people, the 99th percentile is the slowest.
func TestAWaveBehindACDNWithEveryLimitHasTrafficWithin8Seconds(t *testing.T) {
	tier.Timed(t)
	for name, proxy := range map[string]originProxy{"Varnish": varnish, "Varnish with a long wait": sternVarnish, "HAProxy over IPv6": haproxy} {
		// One at a time: each case is over fifty processes, and two at once would time the machine and not the CDN.
		t.Run(name, func(t *testing.T) { t.Run("alone", func(t *testing.T) { waveBehindCDN(t, proxy) }) })
	}
}

func waveBehindCDN(t *testing.T, proxy originProxy) {
	c, edge := newCountry(t), shopAddr
	if strings.Contains(t.Name(), "IPv6") {
		edge = c.addIPv6()
	}
	c.puzzleKiB, c.effort = "8", "1" // Everyone keeps moving, and climbs the ladder. Their puzzles must not starve the one machine.
	link := c.openBehindCDN(edge, proxy)
	c.addRelays(3)
	c.awaitHealth(9701, "ok")
	c.awaitHealth(9702, "421 Misdirected Request")
	c.awaitHealth(9703, "through its front")
	people := make([]*resident, 48)
	for i := range people {
		people[i] = c.newcomer(link)
	}
	for _, r := range people {
		r.awaitPass()
	}
	everyone := func(since time.Time) []time.Duration {
		waits := make([]time.Duration, len(people))
		var all sync.WaitGroup
		for i, r := range people {
			all.Go(func() {
				for try := 0; try < 3 && r.fetch() != nil; try++ {
					t.Errorf("%s lost a page", r.name)
				}
				waits[i] = time.Since(since).Round(100 * time.Millisecond)
			})
		}
		all.Wait()
		slices.Sort(waits)
		return waits
	}
	everyone(time.Now())
	c.censor("ip daddr 11.0.0.0/8 drop", "ip saddr 11.0.0.0/8 drop")
	for _, page := range []string{"first", "next", "third"} {
		waits := everyone(time.Now())
		t.Logf("the %s page took %v", page, waits)
		if slices.Max(waits) > 8*time.Second {
			t.Errorf("the %s page took %v", page, slices.Max(waits))
		}
		time.Sleep(5 * time.Second)
	}
	c.awaitHealth(9701, "ok")
}
