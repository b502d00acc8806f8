package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/council"
	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/lifeline"
	"example.com/hopscotch/internal/node"
	"example.com/hopscotch/internal/portal"
	"example.com/hopscotch/internal/portal/exit"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/fronts"
)

// A server is a process with a key and a network.
type server struct {
	cli.Process
	seed    record.Seed
	network *record.Network
}

// serverAction declares the flags that all servers share. It reads the key with readKey.
func serverAction(fs *cli.Flags, readKey func(string) (record.Seed, error), run func(context.Context, server) error) cli.Action {
	var s server
	start := fs.Process(fs.Name(), func(ctx context.Context, p cli.Process) (err error) {
		s.Process = p
		if s.seed, err = readKey(cli.KeyFile(s.Dir)); err != nil {
			return err
		}
		s.Log.Info("starting", "role", fs.Name(), "version", cli.Version(), "network", s.network.ID().String()[:16])
		return run(ctx, s)
	})
	return networkAction(fs, func(ctx context.Context, n *record.Network) error {
		s.network, record.VerifyEd25519 = n, verifyFast
		if fs.Name() != "node" {
			ballast = make([]byte, ballastSize)
		}
		return start(ctx)
	})
}

var nodeCommand = cli.Command{
	Name:    "node",
	Summary: "store sealed registrations for the network",
	Help: `Runs a node of the overlay. Anyone may: a node holds only ciphertext, and never
learns who asks. At its first start it solves a puzzle, and then serves a
probation before it is given regions.`,
	Setup: func(fs *cli.Flags) cli.Action {
		var cfg node.Config
		fs.Required = []string{"listen"}
		fs.Address(&cfg.Listen, "listen", "accept requests on `ADDR`, such as 192.0.2.1:7000")
		fs.Address(&cfg.Advertise, "advertise", "the public `IP:PORT`, if it is not --listen")
		ensureKey := func(path string) (record.Seed, error) {
			_, err := os.Stat(path) // The directory is locked by now.
			cfg.NewKey = errors.Is(err, os.ErrNotExist)
			return cli.EnsureKey(path)
		}
		return serverAction(fs, ensureKey, func(ctx context.Context, s server) error {
			// A node is a guest on a volunteer's machine. The runtime's caches
			// grow with its cores, and two serve more than a node's budget.
			runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 2))
			cfg.Dir, cfg.Seed, cfg.Network, cfg.Host, cfg.Log, cfg.Metrics = s.Dir, s.seed, s.network, s.Host, s.Log, s.Metrics
			return node.Run(ctx, cfg)
		})
	},
}

var gatewayCommand = cli.Command{
	Name:    "gateway",
	Summary: "pass clients' sealed requests on, from behind a CDN",
	Help: `Runs a gateway, which the network must list (see "hopscotchd keygen"). It serves
HTTPS with a key of its own, or plain HTTP for a web server on the same machine.`,
	Setup: func(fs *cli.Flags) cli.Action {
		var cfg gateway.Config
		fs.Required = []string{"listen"}
		fs.Address(&cfg.Listen, "listen", "accept requests on `ADDR`, such as :443")
		fs.DurationVar(&cfg.ReplaceEvery, "replace-every", fronts.DefaultPace, "replace at most one blocked front from the reserve in this `TIME`")
		fs.Address(&cfg.DNSListen, "dns-listen", "serve its zone, if it has one, on `ADDR`, such as 192.0.2.1:53")
		// Lets nginx or the like hold the certificate. Off, since the port then has no TLS; use it only on loopback, behind such
		// a server. Gain not measured; journal 360 only mentions it.
		fs.BoolVar(&cfg.Plain, "plain", false, "serve HTTP without TLS")
		releaseFlags(fs, &cfg.Releases, true)
		readKey := func(path string) (record.Seed, error) {
			if cfg.Plain {
				return cli.EnsureKey(path)
			}
			return cli.ReadKey(path) // The roster may pin it, and then a new one is of no use.
		}
		return serverAction(fs, readKey, func(ctx context.Context, s server) error {
			cfg.Dir, cfg.Seed, cfg.Network, cfg.Host, cfg.Log, cfg.Metrics = s.Dir, s.seed, s.network, s.Host, s.Log, s.Metrics
			if cfg.ReplaceEvery <= 0 {
				return cli.Usagef("--replace-every must be above zero, such as 6h")
			}
			collectSeldom()
			return gateway.Run(ctx, cfg)
		})
	},
}

var lifelineCommand = cli.Command{
	Name:    "lifeline",
	Summary: "carry people who have no relay, slowly, from behind a CDN",
	Help: `Runs a lifeline, which the network must list (see "hopscotchd keygen"). It sees users'
addresses, and a portal sees where they go, so its operator should run no portal.
Sizes count requests and answers together.`,
	Setup: func(fs *cli.Flags) cli.Action {
		cfg := lifeline.Config{Limits: lifeline.DefaultLimits}
		fs.Required = []string{"listen", "portal-listen"}
		fs.Address(&cfg.Listen, "listen", "accept clients' requests on `ADDR`, such as :443")
		fs.Address(&cfg.PortalListen, "portal-listen", "accept portals on `ADDR`, such as :7200")
		fs.BoolVar(&cfg.Plain, "plain", false, "serve HTTP without TLS") // Off, as for a gateway.
		fs.Size(&cfg.Daily, "max-daily", "carry at most `SIZE` a day, with the cost of each request")
		fs.Size(&cfg.RequestCost, "request-cost", "count each request as `SIZE` more of --max-daily, since CDNs charge for it")
		fs.Size(&cfg.Allowance, "allowance", "carry at most `SIZE` for one pass, of which a user gets one a week")
		fs.Size(&cfg.Rate, "client-rate", "carry at most `SIZE` a second for one user")
		fs.IntVar(&cfg.MaxClients, "max-clients", cfg.MaxClients, "carry at most `N` users at once")
		releaseFlags(fs, &cfg.Releases, true)
		return serverAction(fs, cli.ReadKey, func(ctx context.Context, s server) error {
			if min(cfg.Daily, cfg.RequestCost, cfg.Allowance, cfg.Rate, int64(cfg.MaxClients)) <= 0 {
				return cli.Usagef("a lifeline needs all of its limits: give --max-daily, --request-cost, --allowance, --client-rate and --max-clients values above zero")
			}
			yieldProcessors()
			cfg.Dir, cfg.Seed, cfg.Network, cfg.Host, cfg.Log, cfg.Metrics = s.Dir, s.seed, s.network, s.Host, s.Log, s.Metrics
			collectSeldom()
			return lifeline.Run(ctx, cfg)
		})
	},
}

var councilCommand = cli.Command{
	Name:    "council",
	Summary: "sit on the council that issues identities and grants seats",
	Help: `Runs a council member, which the network must list (see "hopscotchd keygen"). A
new network starts once all its members are up. Never run two with one key.`,
	Setup: func(fs *cli.Flags) cli.Action {
		var cfg council.Config
		fs.Address(&cfg.Listen, "listen", "accept requests on `ADDR`, if not the one on its descriptor")
		fs.Address(&cfg.ConsensusListen, "consensus-listen", "accept other members on `ADDR`, if not the one on its descriptor")
		fs.BoolVar(&cfg.SharesDisk, "shares-disk", false, "the only portal and gateway are on this machine, as under \"standalone\": warn at /healthz until the log has a copy elsewhere")
		return serverAction(fs, cli.ReadKey, func(ctx context.Context, s server) error {
			cfg.Dir, cfg.Seed, cfg.Network, cfg.Host, cfg.Log, cfg.Metrics = s.Dir, s.seed, s.network, s.Host, s.Log, s.Metrics
			return council.Run(ctx, cfg)
		})
	},
}

var portalCommand = cli.Command{
	Name:    "portal",
	Summary: "admit relays, end tunnels and reach the internet",
	Help: `Runs a portal, which the network must list (see "hopscotchd keygen"). Give it three
unrelated IP addresses: volunteers know the enroller, web sites see the egress, and
only admitted relays learn the ingress.

Clients may reach any public address but the portal's own. On SIGHUP it reads deny and
deny-port from --config again, and open connections go on.`,
	Setup: func(fs *cli.Flags) cli.Action {
		var cfg portal.Config
		fs.Required = []string{"operator-key", "enroller", "ingress", "egress"}
		operatorKey := addOperatorKeyFlag(fs)
		fs.Address(&cfg.Enroller, "enroller", "enrol volunteers on `ADDR`, such as 192.0.2.1:443")
		fs.TextVar(&cfg.AdvertiseEnroller, "advertise-enroller", netip.AddrPort{}, "the `IP:PORT` at which other portals reach the enroller, if it is not --enroller")
		fs.Address(&cfg.Ingress, "ingress", "accept admitted relays on this secret `ADDR`")
		fs.Address(&cfg.AdvertiseIngress, "advertise", "the `ADDR` that relays dial, if it is not --ingress")
		fs.Var(egresses{&cfg}, "egress", "reach everything but relays from this `IP`; repeat it for the other family, to reach sites on both IPv4 and IPv6")
		// Brings together portals that have lost their disks while the council is down. Empty, since they otherwise learn one
		// another's addresses. Gain not measured; journal 1081.
		listFlag(fs, &cfg.Siblings, "sibling", "the enroller `ADDR` of another portal of yours, besides those that it learns", anyText)
		// These two let clients reach private or own addresses. Empty, since that is inside the firewall. Use --allow-port for a
		// gateway on this machine, and --allow only for a network that all may use. Gain not measured; journal 420.
		listFlag(fs, &cfg.Exit.Allow, "allow", "let clients reach this private `PREFIX`, such as 10.0.0.0/8", netip.ParsePrefix)
		listFlag(fs, &cfg.Exit.AllowPorts, "allow-port", "let clients reach this one private or own `IP:PORT`", netip.ParseAddrPort)
		listFlag(fs, &cfg.Exit.Controls, "control-site", "while clients' connections mostly fail, test the egress on this `HOST:PORT` (default four large sites); \"none\" tests neither sites nor names", exit.ParseControl)
		denied := addDenyFlags(fs)
		releaseFlags(fs, &cfg.Releases, false)
		// Keeps abuse complaints from naming the egress. Off, since clients then reach only Tor, and have no UDP; set it if you
		// cannot run an exit. Gain not measured; journal 431 has only its effect on UDP.
		fs.Address(&cfg.Exit.Bridge, "tor-bridge", "send all traffic to the Tor bridge at `ADDR`, and nowhere else")
		fs.Func("enroller-puzzle", "the price of enrolling a relay, as `EFFORT,KIB` (default that of a client's puzzle)", func(s string) error {
			if _, err := fmt.Sscanf(s, "%d,%d", &cfg.Price.Effort, &cfg.Price.MemoryKiB); err != nil {
				return errors.New("write it as two numbers, such as 125,4096")
			}
			return cfg.Price.Validate()
		})
		fs.IntVar(&cfg.MaxRelays, "max-relays", 8192, "hold at most `N` relays")
		// Lets volunteers serve only their friends, through relays that no voucher can draw. Zero, since anyone who solves the
		// puzzle can take a place; set it, on every sibling, if volunteers ask. Gain not measured; journal 426.
		fs.IntVar(&cfg.MaxPrivate, "private-relays", 0, "let `N` of them be private, and serve only their volunteers' friends")
		fs.IntVar(&cfg.MaxSessions, "max-sessions", 100_000, "hold at most `N` clients' sessions")
		fs.IntVar(&cfg.MaxSockets, "max-sockets", 0, "hold at most `N` connections to destinations (default 100000, or half the limit on open files)")
		fs.IntVar(&cfg.MaxBufferedMiB, "max-buffered", 1024, "buffer at most `MiB` for all sessions together")
		// Makes the portal share its line fairly. Off, since it cannot know the line's speed; set it wherever the line may fill.
		// The rate's own gain was not measured; journal 130 has the fair shares.
		fs.Size(&cfg.MaxRate, "max-rate", "carry at most `SIZE` a second, shared fairly; set it a little under the line's speed")
		return serverAction(fs, cli.ReadKey, func(ctx context.Context, s server) (err error) {
			if cfg.Operator, err = cli.ReadKey(*operatorKey); err != nil {
				return err
			}
			cfg.Dir, cfg.Seed, cfg.Network, cfg.Host, cfg.Log, cfg.Metrics = s.Dir, s.seed, s.network, s.Host, s.Log, s.Metrics
			if len(cfg.Exit.Controls) == 0 {
				cfg.Exit.Controls = exit.DefaultControls
			}
			cfg.Exit.Denied = reloadDenied(ctx, fs, s.Process, denied)
			collectSeldom()
			if err := portal.Run(ctx, cfg); !errors.Is(err, portal.ErrRemoved) {
				return err
			}
			return cli.Usagef("%w", portal.ErrRemoved) // so that systemd does not restart it
		})
	},
}
