package e2e

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/tier"
)

func (r *resident) tunAddress(family string) string {
	ip, _, _ := strings.Cut(strings.Fields(string(r.shell(r.inside, "ip -brief "+family+" address show dev hopscotch0 scope global")))[2], "/")
	return ip
}

func (c *country) socketIn(h namespace, addr string) (socket net.PacketConn) {
	check(c.t, h.do(func() (err error) { socket, err = net.ListenPacket("udp", addr); return err }))
	c.t.Cleanup(func() { socket.Close() })
	return socket
}

// senderTo returns who has sent to socket, or "".
func senderTo(socket net.PacketConn, wait time.Duration) string {
	socket.SetReadDeadline(time.Now().Add(wait))
	if _, from, err := socket.ReadFrom(make([]byte, 1500)); err == nil {
		return from.(*net.UDPAddr).IP.String()
	}
	return ""
}

func (r *resident) awaitCarried() {
	for site, egress := range map[string]string{site4: egress4, "[" + site6 + "]": egress6} {
		eventually(r.t, "plain curl has reached "+site, func() error { return contains([]byte(r.curl("--max-time", "5", "http://"+site)), egress) })
	}
}

func (c *country) addGuest() namespace {
	guest := c.newNamespace()
	c.shell(c.inside, fmt.Sprintf(`ip link add guests type veth peer name eth netns %d; ip link set guests up
		ip address add 172.17.0.1/24 dev guests; ip address add fd00:17::1/64 dev guests nodad
		echo 1 >/proc/sys/net/ipv4/ip_forward; echo 1 >/proc/sys/net/ipv6/conf/all/forwarding`, guest))
	c.shell(guest, `ip link set eth up; ip address add 172.17.0.2/24 dev eth; ip address add fd00:17::2/64 dev eth nodad
		ip route add default via 172.17.0.1; ip route add default via fd00:17::1`)
	c.useResolver(guest, ownResolver)
	return guest
}

func (c *country) curlIn(h namespace, seconds, site string) []byte {
	out, _ := exec.Command("nsenter", c.on(h, "curl", "--silent", "--proxy", "", "--max-time", seconds, "http://"+net.JoinHostPort(site, "80"))...).Output()
	return out
}

func breaks(t *testing.T, what string, conn net.Conn) {
	t.Helper()
	conn.SetDeadline(time.Now().Add(20 * time.Second))
	_, told := io.WriteString(conn, "anyone there?") // A socket reports its end once, to whichever call comes first.
	_, err := io.Copy(io.Discard, conn)
	if err = cmp.Or(told, err); !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, syscall.ECONNABORTED) {
		t.Errorf("%s ended with %v", what, err)
	}
}

func TestOnlyWhatTheLineNeedsCrossesIt(t *testing.T) {
	tier.Slow(t)
	c, link := newWatchedCountry(t)
	r := &resident{country: c, name: "client", socks: "127.0.0.1:1080"}
	c.shell(c.inside, "nft 'table inet other { chain in { type filter hook input priority 10; ct state invalid drop; }; }'")
	program, peer := c.socketIn(c.inside, ":5000"), c.socketIn(c.border, ":4000")
	for _, ip := range []string{"10.0.0.1", "fd00:2::1"} {
		program.WriteTo([]byte("hello"), &net.UDPAddr{IP: net.ParseIP(ip), Port: 4000})
		if senderTo(peer, patience) == "" {
			t.Fatal("the control did not arrive")
		}
	}
	idle := r.dial("tcp", site4+":80")
	r.capture(link)
	breaks(t, "an idle connection from before", idle)
	r.awaitCarried()

	for _, ip := range []string{"10.0.0.2", "fd00:2::2"} {
		peer.WriteTo([]byte("still there?"), &net.UDPAddr{IP: net.ParseIP(ip), Port: 5000})
	}
	if from := senderTo(program, 300*time.Millisecond); from != "" {
		t.Errorf("a conversation from before still arrives from %s", from)
	}

	provider, err := net.ListenPacket("udp", site4+":67")
	check(t, err)
	defer provider.Close()
	c.socketIn(c.inside, "0.0.0.0:68").WriteTo([]byte("a renewal"), provider.LocalAddr())
	if from := senderTo(provider, patience); from != "10.0.0.2" {
		t.Errorf("a DHCP renewal came from %q", from)
	}

	own4, own6 := r.tunAddress("-4"), r.tunAddress("-6")
	c.shell(c.inside, "for i in all line; do echo 0 >/proc/sys/net/ipv4/conf/$i/rp_filter; done")
	c.shell(c.border, "ip route add "+own4+" dev inside")
	c.curlIn(c.border, "0.5", own4)
	if known := c.shell(c.border, "ip neighbour show "+own4); contains(known, "lladdr") == nil {
		t.Errorf("ARP told a neighbour %s", known)
	}

	call := r.dial("udp", "["+site6+"]:7")
	check(t, echoes(call, 1))
	c.shell(c.border, "nft flush set inet watch leaks4; nft flush set inet watch leaks6")
	r.stop()
	io.WriteString(call, "from the TUN's address")
	r.capture()
	if c.sawNothing(); r.tunAddress("-6") == own6 {
		t.Errorf("%s marks every user", own6)
	}
}

// These remove parts of a capture, as other programs do.
const (
	reloadFirewall = "nft flush ruleset"
	tidyRules      = "for f in -4 -6; do for i in $(seq 30); do ip $f rule del protocol 104 2>/dev/null || true; done; done"
	tidyFilters    = "tc qdisc del dev line clsact"
)

func TestAKilledTUNStaysClosedWithoutItsFirewallOrItsRules(t *testing.T) {
	tier.Slow(t)
	c, link := newWatchedCountry(t)
	r, guest := &resident{country: c, name: "client", socks: "127.0.0.1:1080", under: withoutTCX}, c.addGuest()
	status := func() []byte { return r.run("status", "--dir", filepath.Join(c.dir, r.name)) }
	for _, step := range [][2]string{
		{reloadFirewall, "removed its firewall"}, {reloadFirewall + "; " + tidyRules, "removed its firewall"},
		{reloadFirewall + "; " + tidyFilters, "only its routes"}, {tidyRules + "; " + tidyFilters, "nothing leaks"},
	} {
		r.capture(link, "--direct", "10.0.0.0/24")
		r.awaitCarried()
		readers := []net.Conn{r.dial("tcp", site4+":80"), r.dial("tcp", "["+site6+"]:80")}
		r.kill()
		c.shell(c.inside, step[0])
		for _, site := range []string{site4, site6, "four.test"} {
			c.curlIn(c.inside, "0.3", site)
			c.curlIn(guest, "0.3", site)
		}
		r.curl("--max-time", "0.3", "--interface", "fd00:2::2", "http://["+site6+"]")
		c.sawNothing()
		check(t, contains(status(), step[1]))
		unprivileged, _ := exec.Command("nsenter", c.on(c.inside, "setpriv", "--bounding-set=-net_admin", binary(t, "connect"), "status", "--dir", t.TempDir())...).CombinedOutput()
		check(t, contains(unprivileged, step[1]))
		r.capture()
		for _, reader := range readers {
			breaks(t, "a reader from before the kill", reader)
		}
		r.kill()
	}
	c.shell(c.inside, reloadFirewall+"; "+tidyRules+"; "+tidyFilters)
	check(t, contains(status(), "WITHOUT the tunnel"))
}

func TestTheTUNWorksBesideGuestsFirewallsAndLongLists(t *testing.T) {
	tier.Timed(t)
	c, link := newWatchedCountry(t)
	r, guest := &resident{country: c, name: "client", socks: "127.0.0.1:1080"}, c.addGuest()
	c.shell(c.border, "ip address add 100.64.0.7/32 dev lo; ip address add 2001:db8:77::7/128 dev lo")
	c.shell(c.inside, `nft 'table ip6 other { chain in { type filter hook prerouting priority 10
		icmpv6 type 130-143 accept; fib saddr . mark . iif oif missing drop; }; }'`)
	list := "100.64.0.0/10,100.64.0.0/24,2001:db8:77::/64,172.17.0.0/24,255.0.0.0/8"
	for i := range 400 {
		list += fmt.Sprintf(",10.%d.%d.0/24", 1+i/100, 2*(i%100))
	}
	r.capture(link, "--direct", list)
	r.awaitCarried()
	for site, egress := range map[string]string{site4: egress4, site6: egress6} {
		eventually(t, "the guest has reached "+site, func() error { return contains(c.curlIn(guest, "5", site), egress) })
	}

	var ln net.Listener
	check(t, c.inside.do(func() (err error) { ln, err = net.Listen("tcp", ":22"); return err }))
	defer ln.Close()
	for from, to := range map[string]string{"100.64.0.7": "10.0.0.2:22", "2001:db8:77::7": "[fd00:2::2]:22"} {
		session, err := c.border.dial(net.Dialer{Timeout: patience, LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}, "tcp", to)
		check(t, err)
		session.Close()
	}

	c.shell(guest, "ip -4 address flush dev eth")
	server, newcomer := c.socketIn(c.inside, "0.0.0.0:67"), boundTo("eth")
	newcomer.LocalAddr = &net.UDPAddr{Port: 68}
	request, err := guest.dial(newcomer, "udp", "255.255.255.255:67")
	check(t, err)
	defer request.Close()
	if io.WriteString(request, "discover"); senderTo(server, patience) == "" {
		t.Error("a guest cannot ask for an address")
	}

	c.shell(c.inside, "f=/proc/sys/net/ipv6/conf/hopscotch0/disable_ipv6; echo 1 >$f; sleep 2; echo 0 >$f")
	r.awaitCarried()
}

func TestTheBrowserThatTheGuideNamesShowsNothingOnTheLine(t *testing.T) {
	tier.Timed(t)
	need(t, "chromium")
	c, link := newWatchedCountry(t)
	r := &resident{country: c, name: "client", socks: "127.0.0.1:1080"}
	// Every Chromium looks for televisions: by SSDP, and by one question in multicast DNS that begins with "_googlecast".
	c.shell(c.border, `nft 'insert rule inet watch seen ip protocol igmp accept; insert rule inet watch seen ip daddr 239.255.255.250 accept
		insert rule inet watch seen udp dport 5353 @th,96,16 1 @th,160,96 0x0b5f676f6f676c6563617374 accept'`)
	r.connect(link)
	eventually(t, "the proxy works", func() error {
		return contains([]byte(r.curl("--proxy", "http://"+r.socks, "http://four.test")), egress4)
	})
	command := string(regexp.MustCompile(`chromium --proxy-server.*`).Find(read(t, "../docs/proxy.md")))

	ln, err := net.Listen("tcp", site4+":8080")
	check(t, err)
	var done atomic.Bool
	site := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/done" {
			done.Store(true)
		}
		fmt.Fprintf(w, `<html><link rel=dns-prefetch href=//prefetch.test><link rel=preconnect href=https://preconnect.test><script>
			const urls = ["stun:%s:3478", "stun:[%s]:3478", "stun:stun.test", "turn:turn.test?transport=tcp", "turns:turns.test", "turn:turn.local?transport=tcp", "turn:%[1]s:80?transport=tcp"];
			const call = new RTCPeerConnection({iceServers: [{urls, username: "a", credential: "b"}]});
			call.createDataChannel("");
			new WebSocket("ws://socket.test/");
			call.setLocalDescription().then(async () => {
				const other = new RTCPeerConnection();
				await other.setRemoteDescription(call.localDescription);
				await other.setLocalDescription();
				for (const name of ["peer.test", "peer.local"])
					await other.addIceCandidate({sdpMLineIndex: 0, candidate: "candidate:1 1 udp 1 " + name + " 5000 typ host"});
				setTimeout(() => fetch("/done"), 4000);
			});
		</script>`, site4, site6)
	})}
	go site.Serve(ln)
	defer site.Close()
	browse := func(name, command string) {
		home, err := os.MkdirTemp("", "chromium-") // Its children may still write there as the test ends.
		check(t, err)
		defer os.RemoveAll(home)
		done.Store(false)
		browser := r.daemon(r.inside, name, "env", "HOME="+home, "sh", "-c", "exec "+command+" --no-sandbox --headless --disable-gpu http://four.test:8080/")
		defer browser.Process.Signal(syscall.SIGTERM)
		if !holdsWithin(patience, done.Load) {
			t.Error("the page did not run")
		}
	}
	browse("chromium", command)
	c.sawNothing()
	browse("control", "chromium --proxy-server=http://"+r.socks)
	check(t, contains(c.shell(c.border, "nft list sets inet"), site4))
}
