package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/tier"
)

// A country is three network namespaces, with no way out. Whatever crosses the border passes the rules given to censor.
//
//	people 10.0.0.2 -- 10.0.0.1 border 192.0.2.1 -- 192.0.2.2 abroad
//
// Abroad is the test's own namespace. It has every address of 203.0.113.0/24, for servers and sites, and
// of 11.0.0.0/8, for relays. The border's sides are the interfaces "inside" and "outside". People ask the
// resolver at 10.0.0.1, and those abroad that at 203.0.113.53; neither runs unless the test starts it.
type country struct {
	*isolatedNetwork
	council           *process
	border, inside    namespace
	relays, tables    int
	puzzleKiB, effort string                      // of a client's puzzle
	lineDelay         map[namespace]time.Duration // each way, for the houses that hang from there
}

const (
	countryServers  = "203.0.113.1"
	countryGateway  = "203.0.113.10"
	foreignResolver = "203.0.113.53"
	ownResolver     = "10.0.0.1"
	councilMetrics  = countryServers + ":9700" // which is also the page that people fetch
)

func newCountry(t *testing.T) *country {
	need(t, "nft")
	c := &country{isolatedNetwork: newIsolatedNetwork(t), puzzleKiB: "64", effort: "8"}
	c.border, c.inside = c.newNamespace(), c.newNamespace()
	c.shell(0, fmt.Sprintf(`ip link add abroad type veth peer name outside netns %d; ip link set abroad up
		ip address add 192.0.2.2/24 dev abroad; ip route add default via 192.0.2.1
		ip route add local 203.0.113.0/24 dev lo; ip route add local 11.0.0.0/8 dev lo`, c.border))
	c.shell(c.border, fmt.Sprintf(`ip link add inside type veth peer name line netns %d
		for link in lo inside outside; do ip link set $link up; done
		ip address add 10.0.0.1/24 dev inside; ip address add 192.0.2.1/24 dev outside; ip route add default via 192.0.2.2
		echo 1 >/proc/sys/net/ipv4/ip_forward`, c.inside))
	c.shell(c.inside, "ip link set lo up; ip link set line up; ip address add 10.0.0.2/24 dev line; ip route add default via 10.0.0.1")
	c.useResolver(0, foreignResolver)
	c.useResolver(c.border, foreignResolver)
	c.useResolver(c.inside, ownResolver)
	return c
}

func (c *country) write(name, text string) (path string) {
	path = filepath.Join(c.dir, name)
	check(c.t, os.WriteFile(path, []byte(text), 0o644))
	return path
}

// useResolver sets the resolver of the programs on h.
func (c *country) useResolver(h namespace, ip string) {
	c.write(fmt.Sprint("resolv.conf.", h), "nameserver "+ip+"\n")
}

// on returns nsenter's arguments for running a command on h, with h's resolver. The C library might ask the machine's own.
func (c *country) on(h namespace, command ...string) []string {
	conf := filepath.Join(c.dir, fmt.Sprint("resolv.conf.", h))
	return append(at(h, "unshare", "--mount", "sh", "-ec", `mount --bind "$0" /etc/resolv.conf; export GODEBUG=netdns=go; exec "$@"`, conf), command...)
}

// daemon starts any program, whose log has the given name.
func (c *country) daemon(h namespace, name string, command ...string) *process {
	return spawn(c.t, filepath.Join(c.dir, name, name+".log"), c.env, "nsenter", c.on(h, command...)...)
}

// launch starts one of Hopscotch's roles, whose directory and log have the given name.
func (c *country) launch(h namespace, name string, args ...string) *process {
	return c.daemon(h, name, slices.Concat([]string{binary(c.t, args[0])}, args, []string{"--dir", filepath.Join(c.dir, name)})...)
}

// tool runs a short command of Hopscotch's abroad, and returns its output.
func (c *country) tool(args ...string) string {
	c.t.Helper()
	var complaint strings.Builder
	cmd := exec.CommandContext(c.t.Context(), "nsenter", c.on(0, append([]string{binary(c.t, args[0])}, args...)...)...)
	cmd.Env, cmd.Stderr = append(os.Environ(), c.env...), &complaint
	out, err := cmd.Output()
	if err != nil {
		c.t.Fatalf("%v: %v: %s", args, err, &complaint)
	}
	return strings.TrimSpace(string(out))
}

// keygen returns the file of a role's descriptor.
func (c *country) keygen(role string, flags ...string) string {
	return c.write(role+".descriptor", c.tool(append([]string{"keygen", role, "--dir", filepath.Join(c.dir, role)}, flags...)...))
}

// open starts a network whose gateway is reached directly, at port 443, and returns the users' link. It has no relay yet.
func (c *country) open() string {
	link := c.foundWith(c.keygen("gateway", "--url", "https://"+countryGateway+"/", "--pin"))
	c.launch(0, "gateway", "gateway", "--network", c.file(), "--listen", countryGateway+":443")
	return link
}

// foundWith is open for a test that starts the gateways itself.
func (c *country) foundWith(gateways ...string) string {
	operator, enroller := filepath.Join(c.dir, "operator.key"), countryServers+":7200"
	c.write("network.json", c.tool(append([]string{"found", "--min-nodes", "1", "--puzzle-kib", c.puzzleKiB, "--client-effort", c.effort, "--node-effort", "8",
		c.keygen("council", "--addr", countryServers+":7100", "--consensus-addr", countryServers+":7101"),
		c.keygen("portal", "--operator-key", operator)}, gateways...)...))
	c.volunteers = c.tool("link", "--network", c.file(), "--operator-key", operator, "--enroller", enroller)
	c.startCouncil()
	c.launch(0, "node", "node", "--network", c.file(), "--listen", countryServers+":7000", "--bind", countryServers)
	c.launch(0, "portal", append([]string{"portal", "--network", c.file(), "--operator-key", operator, "--enroller", enroller,
		"--ingress", "203.0.113.2:7201", "--egress", "203.0.113.3", "--allow", "203.0.113.0/24"}, c.portalFlags...)...)
	return c.tool("link", "--network", c.file())
}

func (c *country) startCouncil() {
	c.council = c.launch(0, "council", "council", "--network", c.file(), "--metrics", councilMetrics)
}

// addRelays starts relays named relay1, relay2 and so on, at 11.1.0.1, 11.2.0.1 and so on, and waits until they are enrolled.
func (c *country) addRelays(count int, flags ...string) {
	first := c.relays + 1
	for range count {
		c.startRelay(flags...)
	}
	for i := first; i <= c.relays; i++ {
		c.awaitEnrolled(fmt.Sprint("relay", i))
	}
}

func (c *country) startRelay(flags ...string) (name string) {
	c.relays++
	name, ip := fmt.Sprint("relay", c.relays), fmt.Sprintf("11.%d.0.1", c.relays)
	c.launch(0, name, append([]string{"relay", c.volunteers, "--bind", ip, "--listen", ip + ":0", "--map-port=false"}, flags...)...)
	return name
}

// awaitStatus waits until "hopscotch status" says something of a relay or a person.
func (c *country) awaitStatus(name, want string) {
	c.t.Helper()
	eventually(c.t, "the status of "+name+" is right", func() error {
		out, _ := hopscotch(c.t, "status", "--dir", filepath.Join(c.dir, name))
		return contains(out, want)
	})
}

// censor applies nftables rules to all that crosses the border, both ways, until they are lifted.
func (c *country) censor(rules ...string) (lift func()) {
	c.t.Helper()
	c.tables++
	table := fmt.Sprint("table inet censor", c.tables)
	c.shell(c.border, fmt.Sprintf("nft '%s { chain forward { type filter hook forward priority 0; %s; }; }'", table, strings.Join(rules, "; ")))
	return func() { c.shell(c.border, "nft delete "+table) }
}

// A resident runs "hopscotch connect" inside the country.
type resident struct {
	*country
	*process
	name, socks string
	identities  atomic.Int32
	under       []string // a command that runs the client, if any
}

// newcomer starts a resident. The first has the name "client".
func (c *country) newcomer(args ...string) *resident {
	r := &resident{country: c, name: "client", socks: fmt.Sprint("127.0.0.1:", 1080+len(c.members))}
	if len(c.members) > 0 {
		r.name += fmt.Sprint(len(c.members) + 1)
	}
	c.members = append(c.members, &member{Role: "client", Dir: filepath.Join(c.dir, r.name)})
	go r.countIdentities()
	r.connect(args...)
	return r
}

// connect starts the resident's client, after stopping it if it runs.
func (r *resident) connect(args ...string) {
	r.stop()
	r.process = r.daemon(r.inside, r.name, slices.Concat(r.under, []string{binary(r.t, "connect"), "connect", "--socks", r.socks}, args, []string{"--dir", filepath.Join(r.dir, r.name)})...)
}

func (r *resident) stop() {
	if r.process != nil {
		r.Process.Signal(os.Interrupt)
		<-r.exited
	}
}

func (r *resident) fetch() error {
	page, _ := exec.Command("nsenter", at(r.inside, "curl", "--silent", "--max-time", "20", "--noproxy", "",
		"--socks5-hostname", r.socks, "http://"+councilMetrics+"/metrics")...).Output()
	return contains(page, "council_height")
}

// browses waits until the resident has fetched a page.
func (r *resident) browses() {
	r.t.Helper()
	began := time.Now()
	eventually(r.t, r.name+" has fetched a page", r.fetch)
	r.t.Logf("%s had a page after %v", r.name, time.Since(began).Round(100*time.Millisecond))
}

func (r *resident) saved() *clienttest.Wallet {
	return r.walletOf(&member{Dir: filepath.Join(r.dir, r.name)})
}

// blockRelay has the border drop all that goes to the resident's relay.
func (r *resident) blockRelay() {
	r.t.Helper()
	if !holdsWithin(patience, func() bool { return len(r.saved().Relays) > 0 }) {
		r.t.Fatal("the client has saved no relay")
	}
	r.censor(fmt.Sprintf("ip daddr %v drop", r.saved().Relays[0].Contact.Addr.Addr()))
}

// getsInAndMoves is what must hold behind every border: a page for one puzzle, and
// after the relay is blocked, a page for one more. It needs three relays.
func (r *resident) getsInAndMoves() {
	r.t.Helper()
	r.browses()
	r.spent(1)
	r.blockRelay()
	r.browses()
	r.spent(2)
}

// spent checks how many puzzles the resident has spent. Each buys an identity.
func (r *resident) spent(want int) {
	r.t.Helper()
	holdsWithin(patience, func() bool { return int(r.identities.Load()) >= want })
	if got := int(r.identities.Load()); got != want {
		r.t.Errorf("%s has spent %d puzzles, not %d", r.name, got, want)
	}
}

// countIdentities watches the wallet, since the servers round their counts.
func (r *resident) countIdentities() {
	store, last := client.Dir(filepath.Join(r.dir, r.name, "data")), record.Seed{}
	for host.Sleep(r.t.Context(), 20*time.Millisecond) {
		saved, _ := client.ReadOnly(store).Load()
		if w, err := clienttest.DecodeWallet(saved); err == nil && w.Identity != nil && w.Identity.Seed != last {
			last = w.Identity.Seed
			r.identities.Add(1)
		}
	}
}

func TestAnOpenBorderCostsOnePuzzleForEachRelay(t *testing.T) {
	tier.Timed(t)
	c := newCountry(t)
	link := c.open()
	c.addRelays(3)
	c.newcomer(link).getsInAndMoves()
}
