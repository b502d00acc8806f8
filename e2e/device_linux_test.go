package e2e

import (
	"bytes"
	"context"
	endian "encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/hopscotch/internal/testbed/tier"
)

// gatewayRecord lets the client find its gateway, so that it has a lookup of its own to get past the tunnel.
const gatewayRecord = `local-data: "gateway.test A ` + countryGateway + `"` + "\n"

// newWatchedCountry has sites, IPv6 on people's line, and a border that notes all that is not the client's own. It returns the link.
// Each of more returns the descriptor of another server to found the network with.
func newWatchedCountry(t *testing.T, more ...func(*country) string) (*country, string) {
	c := newCountry(t)
	c.addSites(gatewayRecord + `local-data: 'long.test TXT` + strings.Repeat(` "`+strings.Repeat("x", 200)+`"`, 10) + `'`)
	c.addEchoAndSTUN()
	c.resolver(c.border, ownResolver, "log-queries: yes\nlocal-zone: \".\" static\n"+gatewayRecord)
	c.shell(c.border, `ip address add fd00:2::1/64 dev inside nodad; nft 'table inet watch {
		set leaks4 { typeof ip daddr . meta l4proto; flags dynamic; }
		set leaks6 { typeof ip6 daddr . meta l4proto; flags dynamic; }
		chain seen { type filter hook prerouting priority -300; iifname != "inside*" accept
			ip daddr { 11.0.0.0/8, `+countryGateway+` } accept; ip daddr `+ownResolver+` udp dport 53 accept; icmpv6 type 130-143 accept
			ip daddr { 1.1.1.1, 8.8.8.8, 9.9.9.9 } tcp dport 443 drop # The client asks these if its resolver is slow.
			add @leaks4 { ip daddr . meta l4proto }; add @leaks6 { ip6 daddr . meta l4proto }; }; }'`)
	c.shell(c.inside, `ip address add fd00:2::2/64 dev line nodad; ip -6 route add default via fd00:2::1
		echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter`)
	servers := []string{c.keygen("gateway", "--url", "https://gateway.test/", "--pin")}
	for _, describe := range more {
		servers = append(servers, describe(c))
	}
	link := c.foundWith(servers...)
	c.launch(0, "gateway", "gateway", "--network", c.file(), "--listen", countryGateway+":443")
	c.addRelays(1, "--max-rate", "none")
	return c, link
}

// sawNothing checks that the border has seen only the client's own traffic.
func (c *country) sawNothing() {
	c.t.Helper()
	if seen := c.shell(c.border, "nft list sets inet"); contains(seen, "elements") == nil {
		c.t.Errorf("packets left by another way:\n%s", seen)
	}
	for line := range strings.Lines(string(c.log("resolver-" + ownResolver))) {
		if strings.HasSuffix(line, " IN\n") && !strings.Contains(line, " gateway.test.") {
			c.t.Errorf("the provider's resolver was asked: %s", line)
		}
	}
}

// addEchoAndSTUN has the sites send datagrams back at port 7, and say where they come from at port 3478.
func (c *country) addEchoAndSTUN() {
	serve := func(addr string, answer func(request []byte, from *net.UDPAddr) []byte) {
		socket, err := net.ListenPacket("udp", addr)
		check(c.t, err)
		c.t.Cleanup(func() { socket.Close() })
		go func() {
			for buf := make([]byte, 1<<16); ; {
				n, from, err := socket.ReadFrom(buf)
				if err != nil {
					return
				}
				socket.WriteTo(answer(buf[:n], from.(*net.UDPAddr)), from)
			}
		}()
	}
	for _, ip := range []string{site4, site6} {
		serve(net.JoinHostPort(ip, "7"), func(request []byte, _ *net.UDPAddr) []byte { return request })
	}
	serve(site4+":3478", func(request []byte, from *net.UDPAddr) []byte {
		const cookie = 0x2112a442
		answer := slices.Concat([]byte{1, 1, 0, 12}, request[4:20], []byte{0, 0x20, 0, 8, 0, 1})
		answer = endian.BigEndian.AppendUint16(answer, uint16(from.Port)^cookie>>16)
		return endian.BigEndian.AppendUint32(answer, endian.BigEndian.Uint32(from.IP.To4())^cookie)
	})
}

// do runs f in h, which must not be zero. The sockets that f opens stay there.
func (h namespace) do(f func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread() // See isolate.
		home, err := os.Open("/proc/thread-self/ns/net")
		there, err2 := os.Open(fmt.Sprintf("/proc/%d/ns/net", h))
		if err = errors.Join(err, err2); err == nil {
			if err = unix.Setns(int(there.Fd()), unix.CLONE_NEWNET); err == nil {
				if err = f(); unix.Setns(int(home.Fd()), unix.CLONE_NEWNET) != nil {
					panic("no other test may run on this thread")
				}
			}
		}
		done <- errors.Join(err, home.Close(), there.Close())
	}()
	return <-done
}

// dial opens a socket in h, to an address in numbers.
func (h namespace) dial(d net.Dialer, network, addr string) (conn net.Conn, err error) {
	err = h.do(func() (err error) {
		if conn, err = d.Dial(network, addr); err == nil {
			conn.SetDeadline(time.Now().Add(patience))
		}
		return err
	})
	return conn, err
}

func (r *resident) dial(network, addr string) (conn net.Conn) {
	r.t.Helper()
	eventually(r.t, "a program has reached "+addr, func() (err error) { // Those that have just ended may still hold their places.
		conn, err = r.inside.dial(net.Dialer{}, network, addr)
		return err
	})
	r.t.Cleanup(func() { conn.Close() })
	return conn
}

// resolverAt asks one name server, from the resident's machine.
func (r *resident) resolverAt(ip string) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(_ context.Context, network, _ string) (net.Conn, error) {
		return r.inside.dial(net.Dialer{}, network, net.JoinHostPort(ip, "53"))
	}}
}

func echoes(conn net.Conn, size int) error {
	sent, got := make([]byte, size), make([]byte, size+1)
	sameBytes().Read(sent)
	conn.Write(sent)
	if n, err := conn.Read(got); !bytes.Equal(got[:n], sent) {
		return fmt.Errorf("%v sent back %d bytes of %d: %v", conn.RemoteAddr(), n, size, err)
	}
	return nil
}

// isCarriedWhole checks programs that know of no proxy.
func (r *resident) isCarriedWhole() {
	t := r.t
	t.Helper()
	for url, want := range map[string]string{
		"four.test": egress4, "six.test": egress6, "half.test": egress4,
		"four.test:81": "curl: (7)", "missing.test": "curl: (6)", // refused, and not found
	} {
		eventually(t, "plain curl has fetched "+url, func() error { return contains([]byte(r.curl("http://"+url)), want) })
	}
	want, _ := io.ReadAll(io.LimitReader(sameBytes(), 4<<20))
	if got := r.curl("--data-binary", "@"+r.write("upload", string(want)), "http://four.test/echo"); got != string(want) {
		t.Errorf("an upload came back as %d bytes: %.100q", len(got), got)
	}
	for _, ip := range []string{site4, site6} {
		call := r.dial("udp", net.JoinHostPort(ip, "7"))
		check(t, errors.Join(echoes(call, 1), echoes(call, 4096)))
	}
	for _, server := range []string{ownResolver, "fd00:2::1", foreignResolver} { // The answer is too long for UDP.
		eventually(t, "a query to "+server+" is answered", func() error {
			text, err := r.resolverAt(server).LookupTXT(t.Context(), "long.test.")
			return errors.Join(err, contains([]byte(strings.Join(text, " ")), strings.Repeat("x", 2000)))
		})
	}
}

// addressInChromium returns what a page learns through STUN, in a browser that knows of no proxy.
func (r *resident) addressInChromium() string {
	ln, err := net.Listen("tcp", site4+":8080")
	check(r.t, err)
	learnt := make(chan string, 100)
	site := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if address := request.FormValue("address"); address != "" {
			learnt <- address
		}
		fmt.Fprint(w, `<html><script>
			function ask() {
				const call = new RTCPeerConnection({iceServers: [{urls: "stun:four.test:3478"}, {urls: "stun:six.test:3478"}]});
				call.onicecandidate = e => e.candidate?.type == "srflx" && fetch("/?address=" + e.candidate.address);
				call.createDataChannel("");
				call.setLocalDescription();
			}
			ask(), setInterval(ask, 10000);
		</script>`)
	})}
	go site.Serve(ln)
	defer site.Close()
	dir, err := os.MkdirTemp("", "chromium-") // Its children may still write there as the test ends.
	check(r.t, err)
	defer os.RemoveAll(dir)
	browser := r.daemon(r.inside, "chromium", "chromium", "--no-sandbox", "--headless", "--disable-gpu", "--disable-background-networking",
		"--disable-component-update", "--no-proxy-server", "--user-data-dir="+dir, "http://four.test:8080/")
	defer browser.Process.Signal(syscall.SIGTERM)
	select {
	case address := <-learnt:
		return address
	case <-time.After(patience):
		return "nothing"
	}
}

func boundTo(link string) net.Dialer {
	return net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { unix.BindToDevice(int(fd), link) })
	}}
}

// triesEveryWayOut sends as programs do that choose their own address or interface.
func (r *resident) triesEveryWayOut() {
	for _, to := range []string{site4 + ":80", "[" + site6 + "]:80", ownResolver + ":80", "[fd00:2::1]:53", "224.0.0.251:5353", "[ff02::fb]:5353"} {
		own := net.ParseIP("10.0.0.2")
		if to[0] == '[' {
			own = net.ParseIP("fd00:2::2")
		}
		for network, from := range map[string]net.Addr{"tcp": &net.TCPAddr{IP: own}, "udp": &net.UDPAddr{IP: own}} {
			for _, d := range []net.Dialer{{}, {LocalAddr: from}, boundTo("line")} {
				d.Timeout = 30 * time.Millisecond
				if conn, err := r.inside.dial(d, network, to); err == nil {
					conn.Write([]byte("secret"))
					conn.Close()
				}
			}
		}
	}
	r.curl("--max-time", "0.3", "http://"+site4)
	ctx, cancel := context.WithTimeout(r.t.Context(), 300*time.Millisecond)
	defer cancel()
	r.resolverAt(ownResolver).LookupTXT(ctx, "secret.test.")
}

// ignoresNeighbours checks that one can neither forge what comes through the tunnel, nor be answered through it.
func (r *resident) ignoresNeighbours() {
	t := r.t
	var service net.PacketConn
	check(t, r.inside.do(func() (err error) { service, err = net.ListenPacket("udp6", "[::]:9"); return err }))
	defer service.Close()
	own := r.tunAddress("-6")
	r.shell(r.border, "ip route add "+own+" via fd00:2::2")
	for _, ip := range []string{own, "fd00:2::2"} {
		neighbour, err := r.border.dial(net.Dialer{}, "udp", "["+ip+"]:9")
		check(t, err)
		io.WriteString(neighbour, ip)
		neighbour.Close()
	}
	service.SetDeadline(time.Now().Add(300 * time.Millisecond))
	got := make([]byte, 100)
	if n, _, err := service.ReadFrom(got); err == nil {
		t.Errorf("a neighbour reached a service at %s", got[:n])
	}
}

// run runs a short command of Hopscotch's on the resident's machine.
func (r *resident) run(args ...string) []byte {
	out, _ := exec.Command("nsenter", r.on(r.inside, append([]string{binary(r.t, "connect")}, args...)...)...).CombinedOutput()
	return out
}

// capture starts "connect --tun", and waits until that has the machine's traffic.
func (r *resident) capture(args ...string) {
	said := func() int {
		log, _ := os.ReadFile(filepath.Join(r.dir, r.name, r.name+".log"))
		return bytes.Count(log, []byte("Every program"))
	}
	before := said()
	r.connect(append(args, "--tun")...)
	if !holdsWithin(patience, func() bool { return said() > before }) {
		r.t.Fatal("it has not taken the machine's traffic")
	}
}

func (r *resident) kill() {
	r.Process.Kill()
	<-r.exited
}

func TestTheWholeDeviceIsCarriedAndFailsClosed(t *testing.T) {
	tier.Slow(t)
	need(t, "chromium")
	c, link := newWatchedCountry(t)
	r := &resident{country: c, name: "client", socks: "127.0.0.1:1080"}
	settings := func() string {
		return string(c.shell(c.inside, "ip rule; ip -6 rule; ip -4 route show table all; ip -6 route show default table all; nft list ruleset"))
	}
	before := settings()

	unprivileged := c.on(c.inside, "setpriv", "--bounding-set=-net_admin", binary(t, "connect"), "connect", "--tun", link, "--dir", t.TempDir())
	refusal, _ := exec.Command("nsenter", unprivileged...).CombinedOutput()
	check(t, contains(refusal, "run this as root"))

	// The machine has a stub resolver, and a connection that is already open. The border sees that, as the control.
	c.resolver(c.inside, "127.0.0.53", "local-zone: \"test.\" nodefault\nforward-zone:\nname: \".\"\nforward-addr: "+ownResolver)
	c.useResolver(c.inside, "127.0.0.53")
	old := r.dial("tcp", site4+":80")
	check(t, contains(c.shell(c.border, "nft list sets inet"), site4))
	r.capture(link)
	c.shell(c.border, "nft flush set inet watch leaks4")
	io.WriteString(old, "GET / HTTP/1.0\r\n\r\n")
	if got, _ := io.ReadAll(old); len(got) > 0 {
		t.Errorf("a connection from before still works: %q", got)
	}

	r.isCarriedWhole()
	if got := r.addressInChromium(); got != egress4 {
		t.Errorf("a page learnt %s through STUN", got)
	}
	for own, want := range map[string]string{"10.0.0.2": egress4, "fd00:2::2": egress6} {
		site := map[string]string{egress4: site4, egress6: "[" + site6 + "]"}[want]
		if got := r.curl("--interface", own, "http://"+site); got != want {
			t.Errorf("a program that binds to %s got %q", own, got)
		}
	}
	// systemd-resolved names the interface through which to ask.
	perLink := &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return c.inside.dial(net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
			line, err := net.InterfaceByName("line")
			return errors.Join(err, socket.Control(func(fd uintptr) {
				unix.SetsockoptInet4Addr(int(fd), unix.IPPROTO_IP, unix.IP_UNICAST_IF, [4]byte{3: byte(line.Index)})
			}))
		}}, "udp", ownResolver+":53")
	}}
	eventually(t, "such a query is answered", func() error {
		_, err := perLink.LookupNetIP(t.Context(), "ip4", "four.test.")
		return err
	})
	// A hostile DHCP server can add such a route.
	c.shell(c.inside, "ip route add "+site4+" via 10.0.0.1")
	r.triesEveryWayOut()
	r.ignoresNeighbours()
	check(t, contains(r.run("tun-off"), "is running"))
	c.sawNothing()

	for _, removal := range []string{"ip rule del priority 70; ip -6 rule del priority 72", "ip link set hopscotch0 down", "nft flush ruleset"} {
		whole := settings()
		c.shell(c.inside, removal)
		if !holdsWithin(patience, func() bool { return settings() == whole }) {
			t.Fatalf("after %q the machine has\n%s\nand before it had\n%s", removal, settings(), whole)
		}
	}
	c.shell(c.border, "nft flush set inet watch leaks4; nft flush set inet watch leaks6") // It has had no firewall for a moment.

	download := r.dial("tcp", site4+":80")
	io.WriteString(download, "GET /bytes?n=1000000000 HTTP/1.0\r\n\r\n")
	r.kill()
	r.triesEveryWayOut()
	check(t, contains(r.run("status", "--dir", filepath.Join(c.dir, r.name)), "tun-off"))
	r.capture()
	breaks(t, "a download that was cut short", download)
	r.isCarriedWhole()
	c.sawNothing()
	c.shell(c.inside, "ip route del "+site4)

	for way, giveBack := range map[string]func(){"a clean stop": r.stop, "tun-off": func() { r.kill(); r.run("tun-off") }} {
		r.capture()
		if giveBack(); settings() != before || r.curl("http://"+site4) != "10.0.0.2" {
			t.Errorf("after %s the machine has\n%s\nand before it had\n%s", way, settings(), before)
		}
	}
}

// Seen through the tunnel, a blocked gateway would seem open. With no tunnel, an open one would seem blocked.
func TestTheDoctorExaminesTheLineBeneathTheTUN(t *testing.T) {
	tier.Timed(t)
	c, link := newWatchedCountry(t)
	r := &resident{country: c, name: "client", socks: "127.0.0.1:1080"}
	c.censor("ip daddr 11.0.0.0/8 reject")
	r.capture(link)
	eventually(t, "the doctor finds the gateway open", func() error {
		said, _ := r.doctor(link)
		return contains(said, "ok    gateway 1, front 1, by name")
	})
	r.kill()
	check(t, contains(r.run("doctor", "--dir", filepath.Join(c.dir, r.name), link), "tun-off"))
	c.sawNothing()
}

// addLine gives the resident's machine a further way out. It prefers that with the lowest metric.
func (r *resident) addLine(name, network string, metric int) {
	r.shell(r.border, fmt.Sprintf("ip link add %s type veth peer name %[1]s netns %d; ip link set %[1]s up; ip address add %[3]s.1/24 dev %[1]s", name, r.inside, network))
	r.shell(r.inside, fmt.Sprintf("ip link set %s up; ip address add %s.2/24 dev %[1]s; ip route add default via %[2]s.1 metric %d", name, network, metric))
}

// A call goes on, through lines that come later, and nothing is paid for the silence of the old ones.
func TestACallOutlivesAChangeOfNetwork(t *testing.T) {
	tier.Timed(t)
	c, link := newWatchedCountry(t)
	c.addRelays(1)
	r := &resident{country: c, name: "client", socks: "127.0.0.1:1080"}
	go r.countIdentities()
	c.shell(c.inside, "for links in all default; do echo 1 >/proc/sys/net/ipv6/conf/$links/disable_ipv6; done") // as some machines have
	r.capture(link)
	call := r.dial("udp", site4+":7")
	check(t, echoes(call, 100))
	old, least := "line", patience
	for i := 1; i <= 5; i++ {
		next := fmt.Sprint("inside", i)
		r.addLine(next, fmt.Sprint("10.0.", i), i)
		c.shell(c.inside, "ip link set "+old+" down; ip address flush dev "+old)
		began := time.Now()
		check(t, echoes(call, 100+i))
		t.Logf("the call stalled for %v", time.Since(began).Round(time.Millisecond))
		old, least = next, min(least, time.Since(began))
	}
	if least > 3*time.Second { // To find a connection dead takes seven.
		t.Errorf("no stall was under %v", least)
	}
	r.spent(1)
	c.sawNothing()
}

func TestAListedLocalNetworkAndAContainerWorkBesideTheTUN(t *testing.T) {
	tier.Timed(t)
	c, link := newWatchedCountry(t)
	container := c.newNamespace()
	c.shell(c.inside, fmt.Sprintf(`ip link add bridge0 type veth peer name eth netns %d; ip link set bridge0 up
		ip address add 172.17.0.1/24 dev bridge0; echo 1 >/proc/sys/net/ipv4/ip_forward`, container))
	c.shell(container, "ip link set eth up; ip address add 172.17.0.2/24 dev eth; ip route add default via 172.17.0.1")
	c.useResolver(container, ownResolver)
	c.shell(c.inside, "ip -6 address flush dev line; ip -6 route flush dev line") // Sites on IPv6 are reached all the same.
	r := &resident{country: c, name: "client", socks: "127.0.0.1:1080"}
	r.capture(link, "--direct", "10.0.0.0/24,203.0.113.81,"+foreignResolver)
	fromContainer := func(args ...string) []byte {
		out, _ := exec.Command("nsenter", c.on(container, append([]string{"curl", "--silent", "--proxy", ""}, args...)...)...).Output()
		return out
	}
	eventually(t, "the container is carried", func() error { return contains(fromContainer("--max-time", "20", "http://four.test"), egress4) })
	check(t, contains([]byte(r.curl("http://six.test")), egress6))
	eventually(t, "a listed name server has answered", func() error {
		_, err := r.resolverAt(foreignResolver).LookupNetIP(t.Context(), "ip4", "four.test.")
		return err
	})
	r.curl("--max-time", "1", "http://"+ownResolver+":853", "http://"+foreignResolver+":853")
	posesAsDHCP := func() {
		conn, err := container.dial(net.Dialer{LocalAddr: &net.UDPAddr{Port: 68}}, "udp", site4+":67")
		check(t, err)
		io.WriteString(conn, "secret")
		conn.Close()
	}
	posesAsDHCP()
	c.sawNothing() // though both resolvers are on listed networks

	check(t, contains([]byte(r.curl("http://203.0.113.81")), "10.0.0.2"))
	var ln net.Listener
	check(t, c.inside.do(func() (err error) { ln, err = net.Listen("tcp", "10.0.0.2:22"); return err }))
	defer ln.Close()
	neighbour, err := c.border.dial(net.Dialer{Timeout: patience}, "tcp", "10.0.0.2:22")
	check(t, err)
	neighbour.Close()

	r.kill()
	posesAsDHCP()
	if fromContainer("--max-time", "0.5", "http://"+site4); contains(c.shell(c.border, "nft list sets inet"), site4) == nil {
		t.Error("the container went past the tunnel")
	}
}

func TestAHoleIsPunchedPastTheTUN(t *testing.T) {
	tier.Timed(t)
	c := newCountry(t)
	c.addSites("")
	link := c.openWithSTUN()
	relay := c.relayAtHome(keepsPorts)
	c.awaitEnrolled(relay)
	c.inside = c.newHouse(c.border, "13.0.0", keepsPorts)
	r := &resident{country: c, name: "client", socks: "127.0.0.1:1080"}
	r.capture(link)
	eventually(t, "plain curl has fetched a page", func() error { return contains([]byte(r.curl("http://four.test")), egress4) })
}
