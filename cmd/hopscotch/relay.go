package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	relaysite "example.com/hopscotch/deploy/relay-site"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/trunk"
	"example.com/hopscotch/internal/tunnel/carrier/kinds"
)

// udpMemory is what a relay on udp stays within, by dropping connections.
const udpMemory = 256 << 20

var relayCommand = command{
	name:    "relay",
	args:    "LINK",
	summary: "carry people's encrypted traffic to a portal",
	help: `Runs a relay, given a portal operator's hopscotch-relay:// link. It picks a
TCP port, asks your router to forward it, and checks that the internet can
reach it. It cannot read what it carries, and web sites never see its address.
If you have a web site on this machine, --domain hides it best.

A new relay serves a probation and may then wait in reserve for days: that is
how it helps. "hopscotch status" says where it stands.`,
	setup: func(fs *flag.FlagSet) action {
		var cfg relay.Config
		f := addProcessFlags(fs, "relay")
		link := fs.String("link", "", "the `LINK`, for a config file or the environment")
		listen := addressFlag(fs, "listen", ":0", "accept clients on `ADDR`; with port 0, on one of the relay's own choosing")
		fs.TextVar(&cfg.Advertise, "advertise", netip.AddrPort{}, "the public `IP:PORT`, if the relay cannot find it; connections must leave from that IP too")
		fs.Func("carrier", "use the disguise `KIND`: tcp (the default), or udp, which needs a fast uplink and 256 MiB", func(name string) (err error) {
			cfg.Carrier, err = kinds.Parse(name)
			return err
		})
		fs.StringVar(&cfg.Domain, "domain", "", "hide behind your nginx or Caddy site `NAME`, and print the lines to add to it")
		fs.BoolVar(&cfg.MapPort, "map-port", true, "ask a home router to forward the port, by NAT-PMP or UPnP")
		sizeFlag(fs, &cfg.Caps.Rate, "max-rate", "carry at most `SIZE` a second, such as 2MB")
		sizeFlag(fs, &cfg.Caps.MonthlyBytes, "max-monthly", "carry at most `SIZE` a month, such as 500GB; your line sees it twice")
		fs.IntVar(&cfg.Caps.Clients, "max-clients", 0, "serve at most `N` people at once")
		return func(ctx context.Context, args []string) (err error) {
			if len(args) > 0 {
				*link = args[0]
			}
			if *link == "" {
				return usagef("give the link that you got from a portal's operator")
			}
			if cfg.Link, err = trunk.ParseLink(*link); err != nil {
				return err
			}
			p, err := f.start()
			if err != nil {
				return err
			}
			defer p.close()
			if cfg.Seed, err = ensureSeed(keyFile(p.dir)); err != nil {
				return err
			}
			cfg.Dir, cfg.Host, cfg.Log, cfg.Metrics, cfg.Listen = p.dir, p.host, p.log, p.metrics, *listen
			if err := cfg.Complete(); err != nil {
				return usagef("%w", err)
			}
			if cfg.Carrier == kinds.Web {
				fmt.Print("# Keep these lines to yourself: the path shows that you run a relay.\n\n", relaysite.Lines(cfg.WebPath(), cfg.Listen))
			}
			runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 2)) // More cores only pass the same bytes around.
			debug.SetGCPercent(25)                            // A volunteer's machine is shorter of memory than of time.
			if cfg.Carrier == kinds.UDP && os.Getenv("GOMEMLIMIT") == "" {
				debug.SetMemoryLimit(udpMemory)
			}
			return relay.Run(ctx, cfg)
		}
	},
}

// findRelay reports whether a relay has run in dir. The client's default
// directory stands for the relay's too.
func findRelay(dir string) (string, bool) {
	if dir == defaultDir("client") {
		dir = defaultDir("relay")
	}
	_, err := relay.ReadStatus(dir)
	return dir, err == nil
}

func printRelayStatus(dir string, asJSON bool) error {
	s, err := relay.ReadStatus(dir)
	if err != nil {
		return err
	}
	running := dirInUse(dir)
	if !running { // It may have been killed before it could say so.
		s.Standing, s.Reason, s.Homes = relay.Stopped, "the relay is not running", 0
	}
	if asJSON {
		json.NewEncoder(os.Stdout).Encode(s)
	} else if running {
		fmt.Printf("%s, since %s: %s\n", s.Standing, s.Since.Local().Format(time.DateTime), s.Reason)
		if s.LastHour != nil {
			fmt.Println(s.LastHour)
		}
		fmt.Printf("carried this month: %d MB\n", s.MonthMegabytes)
	}
	if !running {
		return fmt.Errorf("no relay is running in %s: start one with \"hopscotch relay LINK\"", dir)
	}
	return nil
}
