package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.com/hopscotch/internal/proto/record"
)

// A torNetwork is a private one, on loopback: an authority and whatever else is started.
type torNetwork struct {
	t      *testing.T
	dir    string
	ip     netip.Addr
	shared string // the part of torrc that every member has
}

const torCommon = `
TestingTorNetwork 1
AssumeReachable 1
PathsNeededToBuildCircuits 0.25
VanguardsLiteEnabled 0
Log notice stdout
`

const torAuthority = `
AuthoritativeDirectory 1
V3AuthoritativeDirectory 1
TestingDirAuthVoteExit *
TestingDirAuthVoteGuard *
TestingV3AuthInitialVotingInterval 10
TestingV3AuthInitialVoteDelay 2
TestingV3AuthInitialDistDelay 2
V3AuthVotingInterval 10
V3AuthVoteDelay 2
V3AuthDistDelay 2
`

const torExit = "ExitRelay 1\nExitPolicy accept *:*\n"

func newTorNetwork(t *testing.T, ip netip.Addr) *torNetwork {
	n := &torNetwork{t: t, dir: t.TempDir(), ip: ip}
	keys := filepath.Join(n.dir, "authority", "keys")
	check(t, os.MkdirAll(keys, 0o700))
	gencert := exec.Command("tor-gencert", "--create-identity-key", "--passphrase-fd", "0", "-a", n.addr(9030))
	gencert.Dir, gencert.Stdin = keys, strings.NewReader("passphrase\n")
	check(t, gencert.Run())
	v3ident := regexp.MustCompile(`fingerprint (\w+)`).FindSubmatch(read(t, keys, "authority_certificate"))[1]

	n.shared = fmt.Sprintf("%sDirAuthority authority orport=9000 no-v2 v3ident=%s %s %s\n", torCommon, v3ident, n.addr(9030), n.fingerprint("authority"))
	n.relay("authority", 9000, torAuthority+torExit+"DirPort "+n.addr(9030))
	return n
}

func (n *torNetwork) addr(port uint16) string { return netip.AddrPortFrom(n.ip, port).String() }

// fingerprint makes a relay's keys.
func (n *torNetwork) fingerprint(name string) string {
	dir := filepath.Join(n.dir, name)
	check(n.t, exec.Command("tor", "--list-fingerprint", "-f", "-", "--DataDirectory", dir, "--ORPort", n.addr(1)).Run())
	return strings.Fields(string(read(n.t, dir, "fingerprint")))[1]
}

func (n *torNetwork) relay(name string, port uint16, more string) {
	resolver := filepath.Join(n.dir, name+".resolv")
	check(n.t, os.WriteFile(resolver, []byte("nameserver 127.0.0.1\n"), 0o600))
	n.start(name, fmt.Sprintf("Nickname %s\nAddress %s\nAddressDisableIPv6 1\nORPort %s\nSocksPort 0\n"+
		"ServerDNSResolvConfFile %s\nServerDNSDetectHijacking 0\n%s", name, n.ip, n.addr(port), resolver, more))
}

// start returns the name of the member's log.
func (n *torNetwork) start(name, more string) (log string) {
	torrc, log := filepath.Join(n.dir, name+".torrc"), filepath.Join(n.dir, name+".log")
	check(n.t, os.WriteFile(torrc, fmt.Appendf(nil, "%sDataDirectory %s\n%s\n", n.shared, filepath.Join(n.dir, name), more), 0o600))
	spawn(n.t, log, nil, "tor", "-f", torrc)
	n.t.Cleanup(func() {
		if said := read(n.t, log); n.t.Failed() {
			n.t.Logf("%s said:\n%s", name, said[max(0, len(said)-2000):])
		}
	})
	return log
}

func TestTorFetchesAPageThroughItsOnlyBridge(t *testing.T) {
	need(t, "tor")
	need(t, "tor-gencert")
	n := startDemo(t)
	tor := newTorNetwork(t, n.newMember("tor").ip("metrics"))
	for i := range uint16(3) {
		tor.relay(fmt.Sprint("exit", i), 9001+i, torExit)
	}
	bridge := tor.fingerprint("bridge")
	tor.relay("bridge", 9010, "BridgeRelay 1\nPublishServerDescriptor 0")
	for _, m := range n.all("portal") {
		n.kill(m)
		m.Args = append(m.Args, "--tor-bridge", tor.addr(9010))
		n.run(m)
		n.healthy(m)
	}

	// A client keeps its first consensus for long, so that must have the exits.
	eventually(t, "the bridge knows every exit", func() error {
		consensus, _ := os.ReadFile(filepath.Join(tor.dir, "bridge", "cached-microdesc-consensus"))
		if exits := regexp.MustCompile(`(?m)^s .*Exit`).FindAll(consensus, -1); len(exits) < 4 {
			return fmt.Errorf("it knows %d", len(exits))
		}
		return nil
	})

	// Nothing listens at the address in the Bridge line: the portal knows where to go.
	log := tor.start("client", fmt.Sprintf("SocksPort %s\nUseBridges 1\nClientTransportPlugin hopscotch exec %s connect %s\nBridge hopscotch %s %s",
		tor.addr(9050), binary(t, "connect"), n.link(), tor.addr(1), bridge))
	eventually(t, "Tor's log has the transport's progress", func() error { return contains(read(t, log), "Connected.") })

	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "onions") }))
	defer web.Close()
	eventually(t, "a page comes through Tor", func() error {
		page, err := get(tor.addr(9050), web.URL)
		if err != nil {
			return err
		}
		return contains([]byte(page), "onions")
	})
	check(t, contains(read(t, log), "Bootstrapped 100%"))
	if page, err := get(n.client.Addrs["socks"], web.URL); err == nil {
		t.Errorf("a portal for one bridge fetched %q", page)
	}
}

func TestTransportEndsWithItsInput(t *testing.T) {
	t.Parallel()
	link := record.Link{Gateways: []record.Gateway{{URL: "https://127.0.0.1:1/"}}}
	cmd := exec.CommandContext(t.Context(), binary(t, "connect"), "connect", link.String())
	cmd.Env = append(os.Environ(), "TOR_PT_MANAGED_TRANSPORT_VER=1", "TOR_PT_CLIENT_TRANSPORTS=hopscotch",
		"TOR_PT_STATE_LOCATION="+t.TempDir(), "TOR_PT_EXIT_ON_STDIN_CLOSE=1")
	in, err := cmd.StdinPipe()
	check(t, err)
	out, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())

	var said string
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if said += lines.Text() + "\n"; lines.Text() == "CMETHODS DONE" {
			in.Close()
		}
	}
	check(t, cmd.Wait())
	if !regexp.MustCompile(`^VERSION 1\n(STATUS .*\n)?CMETHOD hopscotch socks5 127\.0\.0\.1:\d+\nCMETHODS DONE\n(LOG .*\n)*$`).MatchString(said) {
		t.Errorf("it said:\n%s", said)
	}
}
