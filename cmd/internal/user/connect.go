// Package user has the commands of users and volunteers, which both programs offer.
// It holds flags and wiring only.
package user

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/term"

	"example.com/hopscotch/client"
	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/browse"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/household"
	"example.com/hopscotch/internal/panel"
	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/progress"
	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proxy"
	"example.com/hopscotch/internal/proxy/pt"
	"example.com/hopscotch/internal/statuspage"
	"example.com/hopscotch/internal/tunnel"
)

// Commands are listed in the order that help shows.
var Commands = []cli.Command{pageCommand, connectCommand, inviteCommand, householdCommand, relayCommand, shareCommand, statusCommand, doctorCommand, updateCommand, lookupCommand, tunOffCommand, tunHoldCommand}

var connectCommand = cli.Command{
	Name:    "connect",
	Arg:     "[LINK]",
	Summary: "get online, through a SOCKS5 and HTTP proxy on this machine",
	Help: `Connects to the network that a hopscotch:// link names, and offers a proxy
that speaks SOCKS5 (with UDP, for calls) and HTTP on one port. Let the proxy
resolve names (socks5h:// or http:// to curl), or your provider will see them.
The first run solves a puzzle for about half a minute; if it is interrupted it
resumes. Later runs need no link. With a friend's hopscotch-invite:// link
there is no puzzle. After a hopscotch-private:// link it uses only that friend's
relay, until you give it a link of another kind. Keep both kinds from others on
this machine: "link LINK" in a --config file never shows in the process list.
"hopscotch status" prints the address of a status page.

--direct bank.example,192.168.0.0/16 keeps those, and all names below that
domain, out of the tunnel. They and your provider then see your own address, even
if it is another site's page that loads them. A network matches only programs
that ask for an address, since no name is resolved to check it.

With --tun, on Linux and as root, every program's TCP, UDP and DNS goes through
the tunnel, with no proxy to set. Unless you end it with Ctrl-C the machine stays offline,
until it is started again or you run "hopscotch tun-off". Your own network is reached
only if --direct lists it. It needs systemd, to stay offline after a restart too.

It is also a pluggable transport. In torrc:

  UseBridges 1
  ClientTransportPlugin hopscotch exec /usr/bin/hopscotch connect LINK
  Bridge hopscotch ADDR FINGERPRINT`,
	Setup: func(fs *cli.Flags) cli.Action {
		c := declareConnection(fs)
		link := fs.String("link", "", "the `LINK`, for a config file or the environment, where other users cannot see it")
		// Carries programs that heed no proxy. Off, since it needs root; set it wherever you have that. Journal 1071.
		fs.BoolVar(&c.tun, "tun", false, "carry every program on this machine, and let nothing out by another way (Linux, as root)")
		// Lets --tun run where nothing can shut the machine again at boot. Off, since its programs then go online
		// without the tunnel after a crash of the machine; set it only if that is acceptable. Journal 1404.
		fs.BoolVar(&c.openAfterRestart, "open-after-restart", false, "let --tun run without systemd, though after a restart the machine is then online WITHOUT the tunnel")
		fs.Misread = func(err error) error {
			c.tun = fs.AsksFor("tun")
			return c.shutUnattended(context.Background(), err)
		}
		run := fs.Process("client", c.run)
		return func(ctx context.Context) (err error) {
			if c.link = cmp.Or(fs.Arg(0), *link); !pt.Managed(os.Getenv) {
				if err := askAboutPrivate(ctx, fs.Arg(0)); err != nil {
					return err
				}
				return c.shutUnattended(ctx, run(ctx))
			}
			if c.tor, err = pt.Greet(os.Getenv, os.Stdout); err != nil {
				return err
			}
			// Tor's settings are used for flags that were not given. Its proxy always wins,
			// since Tor has been told that it will be used.
			settings := map[string]string{"dir": c.tor.StateDir, "socks": "127.0.0.1:0", "bind": c.tor.Bind, "proxy": c.tor.Proxy}
			fs.Visit(func(given *flag.Flag) {
				if given.Name != "proxy" {
					delete(settings, given.Name)
				}
			})
			for name, value := range settings {
				if value != "" {
					err = errors.Join(err, fs.Set(name, value))
				}
			}
			if err == nil {
				err = run(c.tor.UntilGone(ctx, os.Stdin))
			}
			if err != nil {
				c.tor.Fail(err)
			}
			return err
		}
	},
}

// A connection is a run of "connect".
type connection struct {
	link, socks           string
	puzzleCap             time.Duration
	overDNS               dnsConsent
	withoutTLS            bool
	tun, openAfterRestart bool
	direct                proxy.Direct
	tor                   *pt.Tor // nil unless Tor started it
	// These are nil unless a page with buttons started it.
	house   *household.House
	started func(user panel.Client, proxy string, parts ...panel.Part)
}

func declareConnection(fs *cli.Flags) *connection {
	c := &connection{socks: usualProxy}
	fs.Address(&c.socks, "socks", "offer the proxy on `ADDR`; beyond loopback it asks for the password in DIR/proxy-password")
	// Lets sites that refuse foreign addresses, such as banks, work. Empty, since each listed site sees the user's own
	// address; list only those that need it. Gain not measured; journal 430.
	fs.Func("direct", "reach this `LIST` of domains and networks without the tunnel; may be repeated", c.direct.Add)
	fs.DurationVar(&c.puzzleCap, "puzzle-cap", ladder.DailyCap, "spend at most this `TIME` on puzzles in a day")
	c.overDNS.declare(fs)
	// Saves a move on a line that stops TLS to relays. Off, since a border that watches then learns the relay. Journal 4252.
	fs.BoolVar(&c.withoutTLS, "without-tls", false, "if TLS to your relay fails, dial it without; your provider can then tell that you use Hopscotch, and find the relay")
	return c
}

func clientStore(dir string) client.Store { return client.Dir(filepath.Join(dir, "data")) }

func (c *connection) run(ctx context.Context, p cli.Process) (err error) {
	tunnel.LimitMemory()
	c.link = linkFor(p.Dir, c.link)
	noteRunningLink(p.Dir)
	if c.tor != nil && !p.Host.Bind.Is6() {
		p.Host.Bind6 = c.tor.Bind6
	}
	if err := c.escapeTUN(p.Host); err != nil {
		return err
	}
	ln, notices, err := c.listen()
	if err != nil {
		return err
	}
	defer ln.Close()
	password, err := proxyPassword(p.Dir, ln.Addr().(*net.TCPAddr))
	if err != nil {
		return err
	}
	reporter := progress.NewReporter(p.Dir, ln.Addr().String(), c.printer(p))
	if c.isWatched() {
		reporter.Language = phrase.OfTerminal()
	}
	cfg := clientConfig(clientStore(p.Dir), p.Host)
	cfg.Link, cfg.OnStatus, cfg.WithoutTLS = c.link, reporter.Status, c.withoutTLS
	cfg.PuzzleCap = max(c.puzzleCap, time.Nanosecond) // Zero would mean the default.
	if cfg.OverDNS, err = c.overDNS.resolver(p.Host); err != nil {
		return err
	}
	user, err := client.New(cfg)
	if err != nil {
		return explainOtherNetwork(err, p.Dir, c.link)
	}
	defer func() { err = cmp.Or(user.Close(), err) }()
	p.Metrics.Check("tunnel", func() error {
		if user.Status().Phase != client.Connected {
			return errors.New("not connected")
		}
		return nil
	})
	c.announce(p, ln.Addr().(*net.TCPAddr))
	house := c.house
	if house == nil {
		var closeHouse func()
		house, closeHouse = keepHousehold(ctx, p)
		defer closeHouse()
	}
	dial := house.Share(user.DialContext)
	server := proxy.Proxy{Dial: c.direct.Route(p.Host, dial), Refused: func(r tunnel.Refusal) { reporter.PrintError(r) }}
	server.Mistaken, server.Password, server.SparesLoopback = reporter.PrintError, password, true
	server.Obstacle = func() string { return user.Status().Obstacle }
	var parts []panel.Part // of the page, in order
	if !c.tun && c.tor == nil {
		forSites := server
		forSites.Dial = c.direct.RouteAway(p.Host, dial)
		browsers := browse.New(p.Dir, forSites)
		defer browsers.Close()
		parts = append(parts, browsers)
	}
	parts = append(parts, notices...)
	updates, stopWatching := c.watchReleases(ctx, p, user)
	defer stopWatching()
	parts = append(parts, updates...)
	if c.house == nil {
		parts = append(parts, household.NewPart(house))
	}
	defer carryHousehold(ctx, p, house, user)()
	if c.started != nil {
		c.started(user, ln.Addr().String(), parts...)
	} else {
		page := panel.Watch(p.Host.Now, user, ln.Addr().String(), parts...)
		defer statuspage.Serve(p.Dir, page.Page, page.Press)()
	}
	tasks, ctx := errgroup.WithContext(ctx)
	if c.tun {
		tasks.Go(func() error { return c.serveTUN(ctx, p, dial, server.Refused) })
	} else {
		tasks.Go(func() error { return yieldToTUN(ctx) })
	}
	go p.Host.WatchNetwork(ctx, func(changed host.Families) { user.RoutesChanged(changed&host.IPv4 != 0, changed&host.IPv6 != 0) })
	tasks.Go(func() error { return server.Serve(ctx, ln) })
	tasks.Go(func() error {
		serveInvitations(ctx, p, user)
		return nil
	})
	tasks.Go(func() error { return c.noteHandedLink(ctx, p.Dir, user) })
	go user.Connect(ctx) // It returns once the client is connected or closed.
	reporter.Run(ctx, p.Host.Now)
	return tasks.Wait()
}

// explainOtherNetwork adds to a client's error how to keep a second network, if the link is for one.
func explainOtherNetwork(err error, dir, text string) error {
	link, unparsed := record.ParseUserLink(text)
	if joined, _, _ := client.Joined(clientStore(dir)); unparsed != nil || joined == "" || joined == link.Network.String() {
		return err
	}
	return fmt.Errorf("%w\n%s: %s", err, "Give another with --dir or, to forget the first network and its vouchers, quit and delete this folder", dir)
}

// announce tells Tor or the person where the proxy listens.
func (c *connection) announce(p cli.Process, proxy *net.TCPAddr) {
	if c.tor != nil {
		c.tor.Offer(proxy, cli.Version())
		return
	}
	fmt.Printf("SOCKS5 and HTTP proxy on %s\n", proxy)
	if !proxy.IP.IsLoopback() {
		fmt.Printf("Other machines must give the password in %s, with any user name. They send it unencrypted, with all that they ask for.\n", passwordFile(p.Dir))
	}
	if link, err := record.ParseUserLink(c.link); err == nil {
		// A link to a network that the censor runs passes every other check.
		p.Log.Info("Check that this is the network that you meant to join.", "network", link.Network.String()[:32])
	}
}

// isWatched reports whether progress goes to a terminal. A log stays in English.
func (c *connection) isWatched() bool { return c.tor == nil && term.IsTerminal(int(os.Stderr.Fd())) }

// printer returns where progress goes: to Tor's log, to the terminal, or else to the log.
func (c *connection) printer(p cli.Process) func(line string) {
	switch {
	case c.tor != nil:
		return c.tor.Log
	case c.isWatched():
		return func(line string) { fmt.Fprintln(os.Stderr, line) }
	}
	return func(line string) { p.Log.Info(line) }
}
