package user

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/socksudp"
	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/progress"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/statuspage"
)

var statusCommand = cli.Command{
	Name:    "status",
	Summary: "say what the running client or relay is doing",
	Help: `Says what "hopscotch connect" or "hopscotch relay" is doing, and where its status
page is. Without --dir it looks for a client, a relay, the relay that systemd runs,
and the demo's client, in that order. One that Tor has started is in the folder
pt_state of Tor's DataDirectory, so give that. It exits with 1 if none is running.`,
	Setup: func(fs *cli.Flags) cli.Action {
		dir := fs.Dir("client")
		asJSON := fs.Bool("json", false, "print JSON")
		return func(context.Context) error {
			given := false
			fs.Visit(func(f *flag.Flag) { given = given || f.Name == "dir" })
			if !given {
				*dir = findRunning()
			}
			status, running, err := readStatus(*dir)
			if err != nil {
				return err
			}
			if *asJSON {
				json.NewEncoder(os.Stdout).Encode(status)
			} else if running {
				fmt.Println(status.In(phrase.OfTerminal()))
				printNewer(*dir)
				if url := statuspage.URL(*dir); url != "" {
					fmt.Println(phrase.OfTerminal().Say("Status page: %s", url))
				}
			}
			if err := tunFault(); err != nil {
				return err
			}
			if !running {
				return cmp.Or(pressConnect(*dir), fmt.Errorf("no client or relay is running in %s: start one with \"hopscotch connect\" or \"hopscotch relay\", or give its --dir", *dir))
			}
			return nil
		}
	},
}

// findRunning returns the first of the usual directories that is in use, or else the client's.
func findRunning() string {
	usual := []string{cli.DefaultDir("client"), cli.DefaultDir("relay"), "/var/lib/hopscotch/relay", cli.DemoClientDir()}
	return usual[max(0, slices.IndexFunc(usual, cli.DirInUse))]
}

// pressConnect is for a directory in which no client runs. It fails if a page has that open.
func pressConnect(dir string) error {
	if url := statuspage.URL(dir); url != "" && cli.DirInUse(dir) {
		return fmt.Errorf("not connected: press Connect on the page at %s", url)
	}
	return nil
}

// readStatus returns the status of the client or relay in dir.
func readStatus(dir string) (status interface{ In(phrase.Language) string }, running bool, err error) {
	running = cli.DirInUse(dir)
	if s, err := relay.ReadStatus(dir); err == nil {
		if !running { // It may have been killed before it could say so.
			s.State, s.Reason, s.Homes = relay.Stopped, "the relay is not running", 0
		} else if err := relay.CheckStatus(dir); err != nil {
			return nil, false, err
		}
		return s, running, nil
	}
	r, err := progress.ReadReport(dir)
	if (running && err != nil) || errors.Is(err, os.ErrPermission) {
		return nil, false, fmt.Errorf("cannot read the status; is this its user, and is there room on the disk? %w", err)
	}
	if running = running && r.Running; !running {
		r = progress.Report{Status: client.Status{Phase: progress.Stopped}}
	} else if err := r.CheckFresh(dir); err != nil {
		return nil, false, err
	}
	return r, running, nil
}

var lookupCommand = cli.Command{
	Name:    "lookup",
	Summary: "make one verified lookup, and print this client's relays",
	Help: `Makes one verified lookup for the client whose state is in --dir, also while that
is running. If too few servers answer it exits with 1, and says when to try again.

Keep the addresses to yourself: a censor who learns one can block it.`,
	Setup: func(fs *cli.Flags) cli.Action {
		dir, h := fs.Dir("client"), fs.ClientHost()
		asJSON := fs.Bool("json", false, "print JSON")
		return func(ctx context.Context) error {
			if err := useOwnLine(h); err != nil {
				return err
			}
			c, err := openClient(*dir, clientConfig(client.ReadOnly(clientStore(*dir)), h))
			if err != nil {
				return err
			}
			defer c.Close()
			region, err := c.Lookup(ctx)
			if err != nil {
				return err
			}
			return printRegion(region, *asJSON)
		}
	},
}

// openClient opens the client that has run in dir.
func openClient(dir string, cfg client.Config) (*client.Client, error) {
	cfg.Link = linkFor(dir, cfg.Link)
	if saved, err := cfg.Store.Load(); err == nil && len(saved) == 0 {
		return nil, noIdentity(dir)
	}
	return client.New(cfg)
}

// clientConfig is the same for every command, or a relay that one reaches would seem blocked to another.
func clientConfig(store client.Store, h *host.Host) client.Config {
	sockets := socksudp.Sockets(h)
	open := func(string) (net.PacketConn, error) { return h.OpenUDP() }
	cfg := client.Config{Store: store, Dial: sockets.DialTCP, DialUDP: sockets.DialUDP, ListenUDP: open, LookupIP: h.LookupNetIP, DialsDirectly: h.Proxy == nil, DialsByProxy: h.Proxy != nil, Now: h.Now}
	if h.KnowsItsRoutes() {
		cfg.OnlyIPv4 = h.HasOnlyIPv4
	}
	return cfg
}

func noIdentity(dir string) error {
	return fmt.Errorf("there is no identity in %s: run \"hopscotch connect LINK\" first", dir)
}

func printRegion(region client.Region, asJSON bool) error {
	if asJSON {
		return json.NewEncoder(os.Stdout).Encode(region)
	}
	text := fmt.Sprintln("epoch", region.Epoch)
	for _, r := range region.Relays {
		text += fmt.Sprintln(r.Address, "until", r.Expires.Format(time.RFC3339))
	}
	_, err := fmt.Print(text)
	return err
}
