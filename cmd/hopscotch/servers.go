package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/netip"
	"runtime"

	"example.com/hopscotch/internal/council"
	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/node"
	"example.com/hopscotch/internal/portal"
	"example.com/hopscotch/internal/record"
)

// A server is a process with a key and a network.
type server struct {
	*process
	seed    record.Seed
	network *record.Network
}

// serverAction declares the flags that all servers share, and returns the
// action that calls run once those and the required flags are in order.
func serverAction(fs *flag.FlagSet, loadSeed func(string) (record.Seed, error), run func(context.Context, server) error, required ...string) action {
	f := addProcessFlags(fs, fs.Name())
	file := addNetworkFlag(fs)
	return func(ctx context.Context, _ []string) (err error) {
		if err := require(fs, append(required, "network")...); err != nil {
			return err
		}
		record.VerifyEd25519 = verifyFast
		if fs.Name() != "node" {
			ballast = make([]byte, ballastSize)
		}
		var s server
		if s.network, err = readNetwork(*file); err != nil {
			return err
		}
		if s.process, err = f.start(); err != nil {
			return err
		}
		defer s.close()
		if s.seed, err = loadSeed(keyFile(s.dir)); err != nil {
			return err
		}
		s.log.Info("starting", "role", fs.Name(), "version", version(), "network", s.network.ID().String()[:16])
		return run(ctx, s)
	}
}

func addNetworkFlag(fs *flag.FlagSet) *string {
	return fs.String("network", "", "the network `FILE`, from \"hopscotch found\" or \"hopscotch fetch\"")
}

var nodeCommand = command{
	name:    "node",
	summary: "store sealed registrations for the network",
	help: `Runs a node of the overlay. Anyone may: a node holds only ciphertext, and never
learns who asks. At its first start it solves a puzzle, and then serves a
probation before it is given regions.`,
	setup: func(fs *flag.FlagSet) action {
		listen := addressFlag(fs, "listen", "", "accept requests on `ADDR`, such as 192.0.2.1:7000")
		advertise := addressFlag(fs, "advertise", "", "the public `IP:PORT`, if it is not --listen")
		return serverAction(fs, ensureSeed, func(ctx context.Context, s server) error {
			// A node is a guest on a volunteer's machine. The runtime's caches
			// grow with its cores, and two serve more than a node's budget.
			runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 2))
			return node.Run(ctx, node.Config{
				Dir: s.dir, Seed: s.seed, Network: s.network, Host: s.host, Log: s.log, Metrics: s.metrics,
				Listen: *listen, Advertise: *advertise,
			})
		}, "listen")
	},
}

var gatewayCommand = command{
	name:    "gateway",
	summary: "pass clients' sealed requests on, from behind a CDN",
	help: `Runs a gateway, which the network must list (see "hopscotch keygen"). It serves
HTTPS with a key of its own, or with --cert and --key; or plain HTTP for a front
on the same machine.`,
	setup: func(fs *flag.FlagSet) action {
		var cfg gateway.Config
		listen := addressFlag(fs, "listen", "", "accept posts on `ADDR`, such as :443")
		fs.StringVar(&cfg.CertFile, "cert", "", "serve the certificate chain in this PEM `FILE`")
		fs.StringVar(&cfg.KeyFile, "key", "", "the PEM `FILE` with the key of --cert")
		fs.BoolVar(&cfg.Plain, "plain", false, "serve HTTP without TLS")
		fs.IntVar(&cfg.MaxConns, "max-conns", 8192, "hold at most `N` connections")
		return serverAction(fs, ensureSeed, func(ctx context.Context, s server) error {
			if cfg.MaxConns < 1 {
				return usagef("--max-conns must be at least 1")
			}
			cfg.Dir, cfg.Seed, cfg.Network, cfg.Host, cfg.Log, cfg.Metrics = s.dir, s.seed, s.network, s.host, s.log, s.metrics
			cfg.Listen = *listen
			return gateway.Run(ctx, cfg)
		}, "listen")
	},
}

var councilCommand = command{
	name:    "council",
	summary: "sit on the council that issues identities and grants seats",
	help: `Runs a council member, which the network must list (see "hopscotch keygen"). A
new network starts once all its members are up. Never run two with one key.`,
	setup: func(fs *flag.FlagSet) action {
		listen := addressFlag(fs, "listen", "", "accept requests on `ADDR`, if not the one on its card")
		consensus := addressFlag(fs, "consensus-listen", "", "accept other members on `ADDR`, if not the one on its card")
		return serverAction(fs, listedSeed, func(ctx context.Context, s server) error {
			return council.Run(ctx, council.Config{
				Dir: s.dir, Seed: s.seed, Network: s.network, Host: s.host, Log: s.log, Metrics: s.metrics,
				Listen: *listen, ConsensusListen: *consensus,
			})
		})
	},
}

var portalCommand = command{
	name:    "portal",
	summary: "admit relays, end tunnels and reach the internet",
	help: `Runs a portal, which the network must list (see "hopscotch keygen"). Give it three
unrelated IP addresses: volunteers know the desk, web sites see the egress, and
only admitted relays learn the ingress.

Clients may reach any public address but the portal's own.`,
	setup: func(fs *flag.FlagSet) action {
		var cfg portal.Config
		operatorKey := addOperatorKeyFlag(fs)
		fs.Var((*address)(&cfg.Desk), "desk", "enrol volunteers on `ADDR`, such as 192.0.2.1:443")
		fs.TextVar(&cfg.AdvertiseDesk, "advertise-desk", netip.AddrPort{}, "the `IP:PORT` at which other portals reach the desk, if it is not --desk")
		fs.Var((*address)(&cfg.Ingress), "ingress", "accept admitted relays on this secret `ADDR`")
		fs.Var((*address)(&cfg.AdvertiseIngress), "advertise", "the `ADDR` that relays dial, if it is not --ingress")
		fs.TextVar(&cfg.Egress, "egress", netip.Addr{}, "reach everything but relays from this `IP`")
		listFlag(fs, &cfg.Siblings, "sibling", "the desk `ADDR` of another portal of yours, for relays to move to", parseAddress)
		listFlag(fs, &cfg.Exit.Allow, "allow", "let clients reach this private `PREFIX`, such as 10.0.0.0/8", netip.ParsePrefix)
		listFlag(fs, &cfg.Exit.DenyPorts, "deny-port", "keep clients from this `PORT`, such as 25", parsePort)
		fs.Var((*address)(&cfg.Exit.Bridge), "tor-bridge", "send all traffic to the Tor bridge at `ADDR`, and nowhere else")
		fs.Func("desk-puzzle", "the price of enrolling a relay, as `EFFORT,KIB` (default that of a client's puzzle)", func(s string) error {
			if _, err := fmt.Sscanf(s, "%d,%d", &cfg.Price.Effort, &cfg.Price.MemoryKiB); err != nil {
				return errors.New("write it as two numbers, such as 125,4096")
			}
			return cfg.Price.Validate()
		})
		fs.IntVar(&cfg.MaxRelays, "max-relays", 8192, "hold at most `N` relays")
		fs.IntVar(&cfg.MaxSessions, "max-sessions", 100_000, "hold at most `N` clients' sessions")
		fs.IntVar(&cfg.MaxSockets, "max-sockets", 0, "hold at most `N` connections to destinations (default 100000, or half the limit on open files)")
		fs.IntVar(&cfg.MaxBufferedMiB, "max-buffered", 1024, "buffer at most `MiB` for all sessions together")
		sizeFlag(fs, &cfg.MaxRate, "max-rate", "carry at most `SIZE` a second, shared fairly; set it a little under the line's speed")
		return serverAction(fs, listedSeed, func(ctx context.Context, s server) (err error) {
			if cfg.Operator, err = listedSeed(*operatorKey); err != nil {
				return err
			}
			cfg.Dir, cfg.Seed, cfg.Network, cfg.Host, cfg.Log, cfg.Metrics = s.dir, s.seed, s.network, s.host, s.log, s.metrics
			return portal.Run(ctx, cfg)
		}, "operator-key", "desk", "ingress", "egress")
	},
}

func addOperatorKeyFlag(fs *flag.FlagSet) *string {
	return fs.String("operator-key", "", "the `FILE` with the secret that all your portals share")
}
