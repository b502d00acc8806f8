package e2e

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/hopscotch/internal/carrier/web/webtest"
)

func TestARelayBehindAWebServer(t *testing.T) {
	for _, server := range []webtest.Server{webtest.Nginx, webtest.Caddy} {
		t.Run(server.Program, func(t *testing.T) {
			need(t, server.Program)
			n := newIsolatedNetwork(t)
			authority, roots := webtest.NewAuthority(), filepath.Join(n.dir, "roots.pem")
			check(t, os.WriteFile(roots, authority.Certificate(), 0o600))
			n.env = []string{"SSL_CERT_FILE=" + roots}
			n.found("127.0.0.1")

			// The volunteer gives only the domain, and copies what the relay prints.
			site, plainSite := netip.MustParseAddrPort("127.0.1.1:443"), netip.MustParseAddrPort("127.0.2.1:443")
			n.launch(0, "relay", "relay", n.volunteers, "--domain", webtest.Name, "--bind", site.Addr().String())
			var printed [][]byte
			eventually(t, "the relay has printed its lines", func() error {
				printed = regexp.MustCompile(`handle @(\S+) \{\s+rewrite .*\s+reverse_proxy (\S+)`).FindSubmatch(n.log("relay"))
				if printed == nil {
					return errors.New("they are not in its log")
				}
				return nil
			})
			path, backend := string(printed[1]), string(printed[2])
			for addr, relays := range map[netip.AddrPort]map[string]string{site: {path: backend}, plainSite: nil} {
				stop, err := server.Start(t.TempDir(), authority, addr, relays)
				check(t, err)
				t.Cleanup(stop)
			}
			n.servesAClient()

			for _, guess := range []string{"/", "/missing", path[:len(path)-1], path + "/", path + "x"} {
				if got, want := upgrade(t, site, authority, guess), upgrade(t, plainSite, authority, guess); got != want {
					t.Errorf("a scanner who asks for %s gets\n%s\nbut with no relay\n%s", guess, got, want)
				}
			}
		})
	}
}

// upgrade asks a site for a WebSocket, and returns its answer without the date.
func upgrade(t *testing.T, site netip.AddrPort, authority *webtest.Authority, path string) string {
	conn, err := tls.Dial("tcp", site.String(), &tls.Config{ServerName: webtest.Name, RootCAs: authority.Roots})
	check(t, err)
	defer conn.Close()
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade, close\r\nUpgrade: websocket\r\n\r\n", path, webtest.Name)
	answer, err := io.ReadAll(conn)
	check(t, err)
	return regexp.MustCompile(`Date: .*`).ReplaceAllString(string(answer), "")
}

// The router lets in only what miniupnpd has been asked for.
const homeFirewall = `
table inet filter {
	chain miniupnpd {}
	chain prerouting_miniupnpd {}
	chain postrouting_miniupnpd {}
	chain forward { type filter hook forward priority 0; policy drop; iifname lan accept; ct state established accept; jump miniupnpd; }
	chain prerouting { type nat hook prerouting priority -100; jump prerouting_miniupnpd; }
	chain postrouting { type nat hook postrouting priority 100; jump postrouting_miniupnpd; oifname wan masquerade; }
}`

// miniupnpd wants addresses that look public. None of these has a way out.
//
//	relay 192.168.1.2 -- 192.168.1.1 router 11.0.0.1 -- 11.0.0.2 everyone else
func TestARelayAtHomeGetsAPortFromItsRouter(t *testing.T) {
	for _, carrier := range []string{"tcp", "udp", "tls"} { // This router refuses port 443, as most do.
		t.Run(carrier, func(t *testing.T) {
			need(t, "miniupnpd")
			need(t, "nft")
			n := newIsolatedNetwork(t)
			home, router := n.newNamespace(), n.newNamespace()
			n.shell(0, fmt.Sprintf("ip link add outside type veth peer name wan netns %d; ip address add 11.0.0.2/24 dev outside; ip link set outside up", router))
			n.shell(router, fmt.Sprintf(`ip link add lan type veth peer name home netns %d; ip link set lan up; ip link set wan up
				ip address add 192.168.1.1/24 dev lan; ip address add 11.0.0.1/24 dev wan
				echo 1 >/proc/sys/net/ipv4/ip_forward; nft '%s'`, home, homeFirewall))
			n.shell(home, "ip link set lo up; ip link set home up; ip address add 192.168.1.2/24 dev home; ip route add default via 192.168.1.1")

			config, log := filepath.Join(n.dir, "miniupnpd.conf"), filepath.Join(n.dir, "router", "router.log")
			check(t, os.WriteFile(config, []byte("enable_upnp=yes\next_ifname=wan\nlistening_ip=lan\nsecure_mode=yes\n"+
				"uuid=00000000-0000-0000-0000-000000000001\nallow 1024-65535 192.168.1.0/24 1024-65535\ndeny 0-65535 0.0.0.0/0 0-65535\n"), 0o600))
			spawn(t, log, nil, "nsenter", at(router, "miniupnpd", "-d", "-f", config, "-P", config+".pid")...)
			// It listens for searches last of all. A relay that came sooner would wait a minute.
			eventually(t, "the router is up", func() error {
				return contains(n.shell(router, "ss -lun"), ":1900")
			})

			n.found("11.0.0.2")
			n.launch(home, "relay", "relay", n.volunteers, "--carrier", carrier)
			n.servesAClient()
			check(t, contains(n.log("relay"), "the router forwards a port"))
		})
	}
}

// An isolatedNetwork is the smallest network that works, for a test of its only
// relay. The test's goroutine, and each process that it starts, is in a network
// namespace of its own, so any address and port is free.
type isolatedNetwork struct {
	*network
	volunteers string // the link

	// A test may set these before it calls found.
	moreDescriptors []string
	portalFlags     []string
}

// The gateway's page of metrics is something for the client to fetch.
const isolatedMetrics = "127.0.0.1:9700"

func newIsolatedNetwork(t *testing.T) *isolatedNetwork {
	need(t, "curl")
	need(t, "ip")
	n := &isolatedNetwork{network: newNetwork(t)}
	check(t, build())
	isolate(t)
	n.shell(0, "ip link set lo up")
	return n
}

// isolate moves the test's thread into a new network namespace, and back when the test ends.
// The thread must outlive the test: Linux would kill whatever other tests had spawned from it.
func isolate(t *testing.T) {
	runtime.LockOSThread()
	t.Cleanup(runtime.UnlockOSThread)
	home, err := os.Open("/proc/thread-self/ns/net")
	check(t, err)
	t.Cleanup(func() { home.Close() })
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skipf("needs root, to make network namespaces: %v", err)
	}
	t.Cleanup(func() {
		if err := unix.Setns(int(home.Fd()), unix.CLONE_NEWNET); err != nil {
			panic(err) // No other test may run on this thread.
		}
	})
}

func TestAnIsolatedTestEndsNoOtherTestsProcess(t *testing.T) {
	var other *process
	t.Run("on the thread that spawned it", func(inner *testing.T) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		other = spawn(t, filepath.Join(t.TempDir(), "log"), nil, "sleep", "infinity")
		isolate(inner)
	})
	select {
	case <-other.exited:
		t.Error("the process ended with the isolated test")
	case <-time.After(200 * time.Millisecond):
	}
}

// found starts all the servers, with the portal at the given address.
func (n *isolatedNetwork) found(portal string) {
	t, operator := n.t, filepath.Join(n.dir, "operator.key")
	descriptor := func(role string, flags ...string) string {
		return save(t, append([]string{"keygen", role, "--dir", filepath.Join(n.dir, role)}, flags...)...)
	}
	founding := []string{"found", "--nodes-per-prefix", "8", "--node-probation", "0", "--puzzle-kib", "64", "--client-effort", "8", "--node-effort", "8",
		descriptor("council", "--addr", "127.0.0.1:7100", "--consensus-addr", "127.0.0.1:7101"),
		descriptor("gateway", "--url", "https://127.0.0.1:8443/", "--pin"),
		descriptor("portal", "--operator-key", operator)}
	file, err := hopscotch(t, append(founding, n.moreDescriptors...)...)
	check(t, err)
	check(t, os.WriteFile(n.file(), file, 0o600))
	enroller := portal + ":7200"
	n.volunteers = strings.TrimSpace(string(read(t, save(t, "link", "--network", n.file(), "--operator-key", operator, "--enroller", enroller))))

	n.launch(0, "council", "council", "--network", n.file())
	n.launch(0, "gateway", "gateway", "--network", n.file(), "--listen", "127.0.0.1:8443", "--metrics", isolatedMetrics)
	n.launch(0, "portal", append([]string{"portal", "--network", n.file(), "--operator-key", operator, "--enroller", enroller, "--ingress", portal + ":7201",
		"--egress", "127.0.0.1", "--allow", "127.0.0.0/8"}, n.portalFlags...)...)
	for i := range 8 {
		n.launch(0, fmt.Sprint("node", i), "node", "--network", n.file(), "--listen", fmt.Sprint("127.0.0.1:", 7000+i))
	}
}

// awaitEnrolled allows for a relay that is seated before anyone asks for a home.
func (n *isolatedNetwork) awaitEnrolled(relay string) {
	eventually(n.t, relay+" is enrolled", func() error {
		out, _ := hopscotch(n.t, "status", "--dir", filepath.Join(n.dir, relay))
		if contains(out, "serving, since") == nil {
			return nil
		}
		return contains(out, "reserve, since")
	})
}

func (n *isolatedNetwork) servesAClient() {
	const socks = "127.0.0.1:1080"
	n.awaitEnrolled("relay")
	n.launch(0, "client", "connect", strings.TrimSpace(string(read(n.t, save(n.t, "link", "--network", n.file())))), "--socks", socks)
	eventually(n.t, "the client has fetched a page", func() error {
		page, _ := exec.Command("curl", "--silent", "--max-time", "20", "--noproxy", "", "--socks5-hostname", socks, "http://"+isolatedMetrics+"/metrics").Output()
		return contains(page, "gateway_requests_total")
	})
}

// A namespace is a further host on the network, named by a process in it. Zero is the test's own.
type namespace int

func (n *isolatedNetwork) newNamespace() namespace {
	holder := exec.Command("sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	check(n.t, holder.Start())
	n.t.Cleanup(func() {
		holder.Process.Kill()
		holder.Wait()
	})
	return namespace(holder.Process.Pid)
}

// at returns nsenter's arguments for running a command on h.
func at(h namespace, command ...string) []string {
	if h == 0 {
		h = namespace(syscall.Gettid())
	}
	return append([]string{"--net", "--target", fmt.Sprint(h)}, command...)
}

func (n *isolatedNetwork) shell(h namespace, script string) []byte {
	n.t.Helper()
	out, err := exec.Command("nsenter", at(h, "sh", "-ec", script)...).CombinedOutput()
	if err != nil {
		n.t.Fatalf("%s: %v: %s", script, err, out)
	}
	return out
}

// launch starts a member, whose directory and log have the given name.
func (n *isolatedNetwork) launch(h namespace, name string, args ...string) *process {
	dir := filepath.Join(n.dir, name)
	command := append(append([]string{binary(n.t, args[0])}, args...), "--dir", dir)
	return spawn(n.t, filepath.Join(dir, name+".log"), n.env, "nsenter", at(h, command...)...)
}

func (n *isolatedNetwork) log(name string) []byte { return read(n.t, n.dir, name, name+".log") }
