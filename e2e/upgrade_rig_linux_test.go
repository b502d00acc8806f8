package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/punch/punchtest"
)

// An estate is a country's whole network, with each role on a machine of its own. An older release founds and runs it.
type estate struct {
	*country
	old      string // that release's hopscotchd
	users    string // the link
	machines []*installation
}

// An installation is one machine's program, with the command line that it keeps through an upgrade.
type installation struct {
	*process
	name, role string
	at         namespace
	ip         string // as others see it
	args       []string
	updated    bool
}

const (
	estateSite  = "203.0.113.80:80"
	estateSOCKS = "127.0.0.1:1080"
	bigPage     = 3_000_000
	allowanceMB = 8 // A lifeline rounds a larger balance up.
)

// foundEstate starts four members, two gateways, two portals, a lifeline and eight nodes. There is no relay yet.
func (c *country) foundEstate(old string) *estate {
	e := &estate{country: c, old: old}
	c.env = append(c.env, fmt.Sprintf("HOPSCOTCH_ALLOWANCE=%dMB", allowanceMB))
	e.serveSite()
	founding := []string{"found", "--epoch", "30s", "--min-nodes", "8", "--node-probation", "0", "--puzzle-kib", "64", "--client-effort", "8", "--node-effort", "8"}
	for _, addr := range stunServers {
		socket, err := net.ListenPacket("udp", addr)
		check(c.t, err)
		c.t.Cleanup(func() { socket.Close() })
		go punchtest.ServeSTUN(socket, nil)
		founding = append(founding, "--stun", addr)
	}
	operator := filepath.Join(c.dir, "operator.key")
	var enrollers []string
	for i, role := range strings.Fields("council council council council gateway gateway portal portal lifeline" + strings.Repeat(" node", 8)) {
		ip := fmt.Sprintf("11.%d.0.1", 100+i)
		m := e.install(role, 0, ip, "--network", c.file(), "--bind", ip, "--metrics", ip+":9700")
		var keygen []string
		switch role {
		case "council":
			keygen = []string{"--addr", ip + ":7100", "--consensus-addr", ip + ":7101"}
			m.args = append(m.args, "--listen", ip+":7100", "--consensus-listen", ip+":7101")
		case "gateway":
			keygen = []string{"--url", "https://" + ip + "/", "--pin"}
			m.args = append(m.args, "--listen", ip+":443")
		case "lifeline":
			keygen = []string{"--url", "https://" + ip + "/", "--pin", "--portal-addr", ip + ":7200"}
			m.args = append(m.args, "--listen", ip+":443", "--portal-listen", ip+":7200", "--client-rate", "2MB")
		case "portal":
			keygen, enrollers = []string{"--operator-key", operator}, append(enrollers, ip+":7200")
			m.args = append(m.args, "--operator-key", operator, "--enroller", ip+":7200", "--ingress", fmt.Sprintf("11.%d.0.1:7201", 150+i),
				"--egress", fmt.Sprintf("11.%d.0.1", 200+i), "--allow", "203.0.113.0/24", "--private-relays", "2")
		case "node":
			m.args = append(m.args, "--listen", ip+":7000")
			continue
		}
		founding = append(founding, c.write(m.name+".descriptor", e.printed(m, append([]string{"keygen", role}, keygen...)...)))
	}
	c.write("network.json", e.printedBy(old, founding...))
	e.users = e.printedBy(old, "link", "--network", c.file())
	c.volunteers = e.printedBy(old, "link", "--network", c.file(), "--operator-key", operator, "--enroller", strings.Join(enrollers, ","))
	e.start(e.machines...)
	return e
}

func (e *estate) serveSite() {
	ln, err := net.Listen("tcp", estateSite)
	check(e.t, err)
	e.t.Cleanup(func() { ln.Close() })
	go http.Serve(ln, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/big" {
			io.CopyN(w, sameBytes(), bigPage)
		}
		io.WriteString(w, "the end")
	}))
}

func (e *estate) install(role string, at namespace, ip string, args ...string) *installation {
	m := &installation{name: fmt.Sprint(role, len(e.having(role))+1), role: role, at: at, ip: ip, args: args}
	e.machines = append(e.machines, m)
	return m
}

func (e *estate) having(role string) []*installation {
	return slices.DeleteFunc(slices.Clone(e.machines), func(m *installation) bool { return m.role != role })
}

// installAtHome puts a relay or a client behind a router of its own. Clients' are inside the border.
func (e *estate) installAtHome(role string, router nat, args ...string) *installation {
	parent, network := namespace(0), fmt.Sprintf("12.%d.0", len(e.machines))
	if role == "connect" {
		parent, network, args = e.border, fmt.Sprintf("13.%d.0", len(e.machines)), append(args, "--socks", estateSOCKS)
	}
	return e.install(role, e.newHouse(parent, network, router), network+".2", args...)
}

func (e *estate) installOpenRelay(args ...string) *installation {
	ip := fmt.Sprintf("11.%d.0.1", len(e.machines))
	return e.install("relay", 0, ip, append([]string{e.volunteers, "--bind", ip, "--listen", ip + ":0", "--map-port=false"}, args...)...)
}

func (e *estate) dirOf(m *installation) string { return filepath.Join(e.dir, m.name) }

func (e *estate) programOf(m *installation, command string) string {
	if m.updated {
		return binary(e.t, command)
	}
	return e.old
}

func (e *estate) start(machines ...*installation) {
	for _, m := range machines {
		m.process = e.daemon(m.at, m.name, slices.Concat([]string{e.programOf(m, m.role), m.role}, m.args, []string{"--dir", e.dirOf(m)})...)
	}
}

// halt stops a program as systemd does.
func (e *estate) halt(m *installation) {
	check(e.t, m.Process.Signal(syscall.SIGTERM))
	<-m.exited
}

func (e *estate) attempt(program string, args ...string) (string, error) {
	var complaint strings.Builder
	cmd := exec.CommandContext(e.t.Context(), program, args...)
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", args[0], err, &complaint)
	}
	return strings.TrimSpace(string(out)), err
}

func (e *estate) printedBy(program string, args ...string) string {
	e.t.Helper()
	out, err := e.attempt(program, args...)
	check(e.t, err)
	return out
}

// printed runs a command of the program that a machine has.
func (e *estate) printed(m *installation, args ...string) string {
	e.t.Helper()
	return e.printedBy(e.programOf(m, args[0]), append(args, "--dir", e.dirOf(m))...)
}

// A condition is what "status --json" says of a client or a relay, in either release.
type condition struct {
	State, Phase, Reason string
	Lifeline             bool
	LifelineMB           int  `json:"lifeline_mb"`
	MonthMB              int  `json:"month_megabytes"`
	TooOld               bool `json:"too_old"`
}

func (e *estate) conditionOf(m *installation) (c condition) {
	out, _ := e.attempt(e.programOf(m, "status"), "status", "--json", "--dir", e.dirOf(m))
	json.Unmarshal([]byte(out), &c)
	return c
}

// await waits until a machine's status is as described.
func (e *estate) await(m *installation, what string, is func(condition) bool) {
	e.t.Helper()
	eventually(e.t, m.name+" "+what, func() error {
		if c := e.conditionOf(m); !is(c) {
			return fmt.Errorf("%+v", c)
		}
		return nil
	})
}

// awaitWell waits for a server's /healthz, or until a relay is enrolled.
func (e *estate) awaitWell(machines ...*installation) {
	e.t.Helper()
	for _, m := range machines {
		if m.role == "relay" {
			e.await(m, "is enrolled", func(c condition) bool { return c.State == "reserve" || c.State == "serving" })
			continue
		}
		eventually(e.t, m.name+" is healthy", func() error {
			out, err := exec.Command("curl", "--silent", "--fail-with-body", "--max-time", "5", "--noproxy", "*", "http://"+m.ip+":9700/healthz").Output()
			if err != nil {
				return fmt.Errorf("%w: %s", err, out)
			}
			return nil
		})
	}
}

func (m *installation) fetch(path string) error {
	page, _ := exec.Command("nsenter", at(m.at, "curl", "--silent", "--max-time", "20", "--noproxy", "", "--socks5-hostname", estateSOCKS, "http://"+estateSite+path)...).Output()
	return contains(page[max(0, len(page)-100):], "the end")
}

// onRelays waits until each client has fetched a page, and not by the lifeline.
func (e *estate) onRelays(clients ...*installation) {
	e.t.Helper()
	for _, m := range clients {
		eventually(e.t, m.name+" has a page through a relay", func() error {
			err := m.fetch("/")
			if c := e.conditionOf(m); c.Lifeline || err != nil {
				return errors.Join(err, fmt.Errorf("%+v", c))
			}
			return nil
		})
	}
}

// watch has a client fetch a page every second until the test ends, and returns the longest that it has gone without one.
func (e *estate) watch(m *installation) (longest *atomic.Int64) {
	longest = new(atomic.Int64)
	go func() {
		for last := time.Now(); host.Sleep(e.t.Context(), time.Second); {
			err := m.fetch("/")
			longest.Store(max(longest.Load(), int64(time.Since(last))))
			if err == nil {
				last = time.Now()
			}
		}
	}()
	return longest
}

func (e *estate) walletAt(m *installation) *clienttest.Wallet {
	return savedWallet(&member{Dir: e.dirOf(m)})
}

func (e *estate) awaitWallet(m *installation, what string, is func(*clienttest.Wallet) bool) {
	e.t.Helper()
	if !holdsWithin(patience, func() bool { return is(e.walletAt(m)) }) {
		e.t.Fatalf("%s never had %s: %+v", m.name, what, e.conditionOf(m))
	}
}

// relayOf returns the relay that a client has saved.
func (e *estate) relayOf(client *installation) *installation {
	e.t.Helper()
	e.awaitWallet(client, "a relay", func(w *clienttest.Wallet) bool { return len(w.Relays) > 0 })
	ip := e.walletAt(client).Relays[0].Contact.Addr.Addr().Unmap().String()
	return e.machines[slices.IndexFunc(e.machines, func(m *installation) bool { return m.ip == ip })]
}

// block cuts one client off from some relays.
func (e *estate) block(client *installation, relays ...*installation) (lift func()) {
	var ips []string
	for _, m := range relays {
		ips = append(ips, m.ip)
	}
	return e.censor(fmt.Sprintf("ip saddr %s ip daddr { %s } drop", client.ip, strings.Join(ips, ", ")))
}

// requester asks the council from abroad, by a client's clock.
func (e *estate) requester(client *installation) *clienttest.Requester {
	abroad := namespace(syscall.Gettid())
	h := &host.Host{DialFunc: func(_ context.Context, addr string) (net.Conn, error) { return abroad.dial(net.Dialer{}, "tcp", addr) }}
	rosters := e.rosters()
	gateways := clienttest.NewGateways(h, rosters.Roster().Gateways...)
	e.t.Cleanup(gateways.Close)
	clock := h.NewClock()
	clock.Restore(e.walletAt(client).Clock)
	return clienttest.NewRequester(gateways, rosters, clock)
}
