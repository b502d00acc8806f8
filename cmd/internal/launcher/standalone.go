package launcher

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/member"
	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/council/rosters"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/node"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/reach"
)

const unprotected = `A network on one server does not protect against:
  - Blocking. Both links give this server's address. If the censor blocks it, nobody
    new gets in, and those who lose their relay get no other. Share them only with
    people you trust, and ask friends abroad to run relays.
  - Whoever controls this server. It sees users' addresses, the sites that they visit
    and every relay. Its keys can read relays' addresses until days after it grows.
  - Its loss. Nothing works while it is down, and only it has the users' identities.
    Back it up, and link a folder on another machine as DIR/council/log-copy.
Web sites see this server's address, so complaints about users will come to you.
`

const putBack = `STOPPED: this directory is a copy, so the council may have forgotten what it has given out.
Leave this running, and do one of these:
  - If it is a backup, copy DIR/council/data to COPY, and run:
      hopscotchd restore --dir DIR/council --network DIR/network.json COPY
  - If you have only moved it, and the original never ran after it was copied, run:
      touch DIR/council/go-ahead
If the network was amended or restored after this state was saved, give restore
a network file that was fetched since then instead.
The links will stay the same.`

const wentBack = `STOPPED: the council has forgotten some of what it has given out.
Leave this running, copy DIR/council/data to COPY, and run:
      hopscotchd restore --dir DIR/council --network DIR/network.json COPY
If the network was amended or restored after this state was saved, give restore
a network file that was fetched since then instead.
The links will stay the same.`

const rivalled = `STOPPED: a client knows of a later restore than this server does.
If this is an old copy of the server, stop it, and start the right one.
Otherwise leave this running, copy DIR/council/data to COPY, and run:
      hopscotchd restore --dir DIR/council --network DIR/network.json COPY
The links will stay the same.`

const noData = `STOPPED: the council has lost its data.
Leave this running, copy council/data from your newest backup to COPY, and run:
      hopscotchd restore --dir DIR/council --network DIR/network.json COPY
The links will stay the same.`

const timeHeld = `STOPPED: this machine's clock is far from the last time that the network knew.
Leave this running. If the clock is wrong, mend it. If it is right, run:
      hopscotchd confirm-time --dir %s TIME
with the present time from your own watch, in the form 2030-01-31T18:45Z.
After an outage of up to five weeks it goes on by itself, in 2 minutes for each week.
`

// The roles of Standalone serve their metrics on so many ports, by default from this one up.
const StandaloneRoles, MetricsPort = 6, 9700

// Standalone prints a line that begins "ready" once every role is healthy.
var Standalone = cli.Command{
	Name:    "standalone",
	Summary: "run a real network on this one server",
	Help: `Runs a council of one, a gateway, a node, a portal, a relay and a lifeline, and prints
the links for users and volunteers. The first run founds the network, and writes each
role's flags to DIR/ROLE.conf. Edit those as you like, or remove one to stop that role.
The network can grow by amendments, and keep its users.

` + strings.TrimSpace(unprotected),
	Setup: func(fs *cli.Flags) cli.Action {
		s := &standalone{network: network{service: true}}
		dir := fs.Dir("standalone")
		fs.Required = []string{"ip", "dir"}
		fs.TextVar(&s.ip, "ip", netip.Addr{}, "this server's public `IP` address")
		fs.UintVar(&s.gatewayPort, "gateway-port", 443, "at the first run, put the gateway on this `PORT`")
		fs.Func("stun", "at the first run, list the public STUN server at `HOST:PORT`; relays behind NAT need three, and five to spare two", func(server string) error {
			s.stun = append(s.stun, "--stun", server)
			return nil
		})
		fs.TextVar(&s.metrics, "metrics", netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), MetricsPort), "serve the six roles' metrics on this private `ADDR` and the next ports")
		return func(ctx context.Context) (err error) {
			if s.dir, err = filepath.Abs(*dir); err != nil {
				return err
			}
			return s.main(ctx)
		}
	},
}

type standalone struct {
	network
	ip          netip.Addr
	gatewayPort uint
	stun        []string // flags for "found"
	metrics     netip.AddrPort
}

func (s *standalone) configFile(p *process) string { return filepath.Join(s.dir, p.Role+".conf") }

func (s *standalone) main(ctx context.Context) error {
	cli.SurviveHangups()
	lock, err := s.open(ctx, s.create)
	if err != nil {
		return err
	}
	defer lock.Close()
	if first := ipOf(s.processes[0].Addrs["listen"]); first != s.ip.String() {
		return cli.Usagef("the network in %s was founded at %s, and only amendments can move it", s.dir, first)
	}
	var running []*process
	for i, p := range s.processes {
		p.Dir = filepath.Join(s.dir, p.Role)
		if !exists(s.configFile(p)) {
			continue
		}
		p.Addrs["metrics"] = netip.AddrPortFrom(s.metrics.Addr(), s.metrics.Port()+uint16(i)).String()
		p.Args = []string{p.Role, "--dir", p.Dir, "--config", s.configFile(p), "--metrics", p.Addrs["metrics"]}
		if p.Role == "council" {
			p.Args = append(p.Args, "--shares-disk")
		}
		p.Args = append(p.Args, s.ownFiles(p)...)
		running = append(running, p)
	}
	firewall := firewallAdvice(s.asConfigured(running))
	fmt.Println(firewall)
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sort, err := s.sharePort()
	if err != nil {
		return fmt.Errorf("cannot open the port of the gateway and the relay: %w", err)
	}
	sorting, stopSorting := context.WithCancel(context.Background()) // The relay withdraws through the gateway, after ctx has ended.
	defer stopSorting()
	watching.Go(func() { sort(sorting) })
	return s.run(ctx, running, func() error {
		cli.OnHangup(ctx, s.reload)
		announce := func(state string) error {
			l, err := s.links(ctx, s.enrollers())
			if err == nil {
				fmt.Printf("\n%s %v\n%s\n%s\n\n", state, l, unprotected, firewall)
			}
			return err
		}
		members := slices.DeleteFunc(slices.Clone(running), func(p *process) bool { return p.Role != "council" })
		awaitHealth(ctx, members, map[error]func(){
			recovery.ErrCopied: sync.OnceFunc(func() { _ = announce(putBack) }),
			member.ErrHeld: sync.OnceFunc(func() {
				fmt.Printf(timeHeld, filepath.Join(s.dir, "council"))
			}),
			ledger.ErrNoData:    sync.OnceFunc(func() { _ = announce(noData) }),
			recovery.ErrRival:   sync.OnceFunc(func() { _ = announce(rivalled) }),
			rosters.ErrWentBack: sync.OnceFunc(func() { _ = announce(wentBack) }),
		})
		// The member may only later be shown what it has forgotten. It then gives its own advice, since the council may have grown.
		watching.Go(func() {
			for host.Sleep(ctx, 5*time.Second) {
				awaitHealth(ctx, members, nil)
			}
		})
		awaitHealth(ctx, running, nil)
		return announce("ready.")
	})
}

// asConfigured returns the processes' addresses as their files now have them.
func (s *standalone) asConfigured(running []*process) (configured []*process) {
	for _, p := range running {
		flags, _ := s.flagsOf(p) // The role itself reports a file that it cannot read.
		now := &process{Addrs: map[string]string{}}
		for name, founded := range p.Addrs {
			now.Addrs[name] = cmp.Or(flags.Get(name), flags.Get(name+"-listen"), founded)
		}
		if flags.Get("domain") == "" { // Otherwise only its web site reaches it.
			configured = append(configured, now)
		}
	}
	return configured
}

// firewallAdvice says what must reach the processes.
func firewallAdvice(running []*process) string {
	var tcp []string
	var udp string
	for _, p := range running {
		for name, addr := range p.Addrs {
			_, port, _ := net.SplitHostPort(addr)
			if name != "metrics" {
				tcp = append(tcp, port)
			}
			if name == "ingress" {
				udp = "\nFor relays behind NAT, open this UDP port too: " + port
			}
		}
	}
	slices.Sort(tcp)
	return "Open these TCP ports in any firewall: " + strings.Join(slices.Compact(tcp), ", ") + udp
}

// create founds the network, and writes each role's flags.
func (s *standalone) create(ctx context.Context) error {
	local, err := cli.LocalAddress(s.ip)
	if err != nil {
		return err
	}
	// Only one port is well known, so that scanning for a set of ports finds no such servers.
	ports := rand.Perm(22000)
	port := map[string]uint{"gateway": s.gatewayPort}
	for i, name := range []string{"council", "consensus", "node", "enroller", "ingress", "relay", "lifeline", "lifeline's uplink"} {
		port[name] = uint(10000 + ports[i]) // Outgoing connections take ports from 32768 up.
	}
	if s.gatewayPort == reach.WebPort && runtime.GOOS == "linux" {
		port["relay"] = reach.WebPort
	}
	public := func(name string) string { return net.JoinHostPort(s.ip.String(), fmt.Sprint(port[name])) }
	listen := func(name string) string { return net.JoinHostPort(local.String(), fmt.Sprint(port[name])) }
	for name := range port {
		if err := checkFree(listen(name)); err != nil {
			return fmt.Errorf("cannot open the %s's port; run as root, or try again with another --gateway-port: %w", name, err)
		}
	}
	add := func(role string, addrs map[string]string) {
		s.processes = append(s.processes, &process{Role: role, Dir: filepath.Join(s.dir, role), Addrs: addrs})
	}
	add("council", map[string]string{"listen": public("council"), "consensus": public("consensus")})
	add("gateway", map[string]string{"listen": public("gateway")})
	add("node", map[string]string{"listen": public("node")})
	add("portal", map[string]string{"enroller": public("enroller"), "ingress": public("ingress")})
	add("relay", map[string]string{"listen": public("relay")})
	add("lifeline", map[string]string{"listen": public("lifeline"), "portal-listen": public("lifeline's uplink")})

	// The usual puzzle for a node would keep the operator waiting for minutes.
	if err := s.found(ctx, append(s.stun, "--min-nodes", "1", "--node-effort", fmt.Sprint(puzzle.Shipped.Effort))...); err != nil {
		return err
	}
	l, err := s.links(ctx, s.foundedEnrollers())
	if err != nil {
		return err
	}
	network := "network " + s.networkFile()
	flags := map[string][]string{
		"council":  {network, "listen " + listen("council"), "consensus-listen " + listen("consensus")},
		"gateway":  {network, "listen " + listen("gateway")},
		"node":     {network, "listen " + listen("node"), "advertise " + public("node")},
		"lifeline": {network, "listen " + listen("lifeline"), "portal-listen " + listen("lifeline's uplink")},
		"relay": {
			"link " + l.volunteers, "listen " + listen("relay"), "advertise " + public("relay"), "bind " + local.String(),
			"max-rate none", "max-monthly none", // It may be the only relay.
		},
		"portal": {
			network, "operator-key " + s.operatorKey(), "egress " + local.String(),
			"enroller " + listen("enroller"), "advertise-enroller " + public("enroller"),
			"ingress " + listen("ingress"), "advertise " + public("ingress"),
			"allow-port " + public("gateway"), "deny-port 25",
		},
	}
	for _, p := range s.processes {
		if err := host.WriteFile(s.configFile(p), []byte(strings.Join(flags[p.Role], "\n")+"\n"), 0o600); err != nil {
			return err
		}
	}
	return nil
}

// awaitHealth returns once each process has passed its health check, or ctx has ended. A node that only holds serves users, and so passes, as does a portal that has been removed.
// Whenever one gives a reason that is in stopped, it calls that.
func awaitHealth(ctx context.Context, processes []*process, stopped map[error]func()) {
	web := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 5 * time.Second}
	explain := rate.NewLimiter(rate.Every(20*time.Second), 1)
	explain.Allow()
	for _, p := range processes {
		for host.Sleep(ctx, 200*time.Millisecond) && !p.removed.Load() {
			why := []byte("it is not running\n")
			if resp, err := web.Get("http://" + p.Addrs["metrics"] + "/healthz"); err == nil {
				why, _ = io.ReadAll(resp.Body)
				if resp.Body.Close(); resp.StatusCode == http.StatusOK || strings.TrimSpace(string(why)) == "node: "+node.ErrHolding.Error() {
					break
				}
			}
			for reason, tell := range stopped {
				if strings.Contains(string(why), reason.Error()) {
					tell()
				}
			}
			if explain.Allow() {
				fmt.Printf("Waiting for the %s: %s", p.Role, why)
			}
		}
	}
}
