package user

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/netip"
	"os"
	"runtime"
	"runtime/debug"

	"golang.org/x/term"

	"example.com/hopscotch/cmd/internal/cli"
	relaysite "example.com/hopscotch/deploy/relay-site"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/uplink"
)

// udpMemory is what a relay on udp stays within, by dropping connections.
const udpMemory = 256 << 20

func limitMemory(kind kinds.Kind) {
	switch {
	case os.Getenv("GOMEMLIMIT") != "":
	case kind.OverUDP():
		debug.SetMemoryLimit(udpMemory)
	default:
		debug.SetMemoryLimit(math.MaxInt64)
	}
}

var relayCommand = cli.Command{
	Name:    "relay",
	Arg:     "[LINK]",
	Summary: "carry people's encrypted traffic to a portal",
	Help: `Runs a relay, given a portal operator's hopscotch-relay:// link. It picks a
TCP port, usually 443 if it is free, asks your router to forward it, and checks
that the internet can reach it. If not, it punches holes through the router.
It cannot read what it carries, and web sites never see its address.
If you have a web site on this machine, --domain hides it best.

A new relay serves a probation and may then wait in reserve for days: that is
how it helps. "hopscotch status" says what it is doing, and where its status page
is. Before you start, read docs/volunteering.md for what you carry and risk.`,
	Setup: func(fs *cli.Flags) cli.Action {
		cfg := relay.Config{Listen: ":0", Caps: relay.DefaultCaps, Page: true}
		link := fs.String("link", "", "the `LINK`, for a config file or the environment")
		fs.Address(&cfg.Listen, "listen", "accept clients on `ADDR`; with port 0, on one of the relay's own choosing")
		fs.TextVar(&cfg.Advertise, "advertise", netip.AddrPort{}, "the public `IP:PORT`, if the relay cannot find it; connections must leave from that IP too")
		// At 150 ms and 1% loss, udp carried about 40 Mbit/s, where a kernel's CUBIC gave 1.2 and tcp on BBR 42.6. It is the default
		// only without BBR, since it costs more memory and processor time, and more lines block it (journals 152 and 1042).
		fs.Func("carrier", "use the disguise `KIND`: tls, tcp, udp or punch; the last two need 256 MiB (default tls or tcp, or udp without BBR, and punch if no port opens)", func(name string) (err error) {
			cfg.Carrier, err = kinds.Parse(name)
			return err
		})
		// A scanner then sees only the volunteer's site: to nmap, the same as with no relay (journal 154). Off, since it needs a
		// site with a certificate; set it if you have one.
		fs.StringVar(&cfg.Domain, "domain", "", "hide behind your nginx or Caddy site `NAME`, and print the lines to add to it")
		fs.BoolVar(&cfg.MapPort, "map-port", true, "ask a home router to forward the port, by PCP, NAT-PMP or UPnP")
		// A relay that is up three hours a day is then used on its first (journal 1060). A service is taken to stay up, and leaves
		// those places to relays that will not; turn it on for one on a laptop.
		fs.BoolVar(&cfg.PartTime, "part-time", term.IsTerminal(int(os.Stdin.Fd())), "say that this machine is on for only a few hours at a time (the default in a terminal)")
		fs.Size(&cfg.Caps.Rate, "max-rate", "carry at most `SIZE` a second; \"none\" for no cap (default 5MB)")
		fs.Size(&cfg.Caps.MonthlyBytes, "max-monthly", "carry at most `SIZE` a month, which your line sees twice; \"none\" for no cap (default 500GB)")
		// Bounds the load on a small machine. Off, since the other caps already do, and low caps cost service: in a model of a
		// siege with every relay capped at 100, 83.9% of asks held, against 99.75% at 230 (journal 307). Set it only if the
		// machine cannot bear more.
		fs.IntVar(&cfg.Caps.Clients, "max-clients", 0, "hold at most `N` of people's connections at once")
		// No voucher can then draw the relay, so the censor cannot buy its address. Off, since it then helps no stranger; use it
		// to serve only friends. Gain not measured; journal 426.
		private := fs.Bool("private", false, "from now on serve only those who have the link that \"hopscotch share\" prints, if the operator allows it")
		var updates relayUpdates
		updates.declare(fs)
		return fs.Process("relay", func(ctx context.Context, p cli.Process) (err error) {
			if cfg.Link, err = uplink.ParseLink(cmp.Or(fs.Arg(0), *link)); err != nil {
				return cli.Usagef("%w", err)
			}
			if cfg.Seed, err = cli.EnsureKey(cli.KeyFile(p.Dir)); err != nil {
				return err
			}
			if _, err := os.Stat(privateKeyFile(p.Dir)); *private || !os.IsNotExist(err) {
				cfg.Private = keyReader(p.Dir)
			}
			cfg.Dir, cfg.Host, cfg.Log, cfg.Metrics = p.Dir, p.Host, p.Log, p.Metrics
			if err := cfg.Complete(); err != nil {
				return cli.Usagef("%w", err)
			}
			if cfg.Private != nil { // This lasts, so it comes after every check.
				unlock, err := lockLink(ctx, p.Dir)
				if err != nil {
					return err
				}
				isKept, err := preparePrivate(p.Dir)
				if unlock(); err != nil {
					return err
				} else if !isKept {
					p.Log.Warn(notTheKeptLink)
				}
				cfg.Revoked = func() []record.Hash { return readRevoked(p.Dir) }
				cfg.Revoke = func(ctx context.Context, secret record.Seed) error { return revokeAgain(ctx, p.Dir, secret) }
			}
			if cfg.Carrier == kinds.Web {
				fmt.Print("# Keep these lines to yourself: the path shows that you run a relay.\n\n", relaysite.Lines(cfg.WebPath(), cfg.Listen))
			}
			runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 2)) // More cores add overhead, and no throughput.
			host.LimitGarbage(4<<20, 25)                      // A volunteer's machine has less memory than processor time to spare.
			cfg.OnCarrier = limitMemory
			return updates.run(ctx, p, cfg)
		})
	},
}
