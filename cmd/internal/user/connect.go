// Package user has the commands of users and volunteers, which both programs offer.
// It holds flags and wiring only.
package user

import (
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
	"example.com/hopscotch/client/progress"
	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proxy/pt"
	"example.com/hopscotch/internal/proxy/socks"
	"example.com/hopscotch/internal/tunnel"
)

// Commands are listed in the order that help shows.
var Commands = []cli.Command{connectCommand, relayCommand, statusCommand, lookupCommand}

var connectCommand = cli.Command{
	Name:    "connect",
	Arg:     "[LINK]",
	Summary: "get online, through a SOCKS5 proxy on this machine",
	Help: `Connects to the network that a hopscotch:// link names, and offers a SOCKS5
proxy. Let the proxy resolve names (socks5h:// to curl), or your provider will
see them. The first run solves a puzzle for about half a minute; if it is
interrupted it resumes. Later runs need no link.

It is also a pluggable transport. In torrc:

  UseBridges 1
  ClientTransportPlugin hopscotch exec /usr/bin/hopscotch connect LINK
  Bridge hopscotch ADDR FINGERPRINT`,
	Setup: func(fs *cli.Flags) cli.Action {
		c := &connection{socks: "127.0.0.1:1080"}
		fs.Address(&c.socks, "socks", "offer the proxy on `ADDR`")
		fs.DurationVar(&c.puzzleCap, "puzzle-cap", ladder.DailyCap, "spend at most this `TIME` on puzzles in a day")
		run := fs.Process("client", c.run)
		return func(ctx context.Context) (err error) {
			if c.link = fs.Arg(0); !pt.Managed(os.Getenv) {
				return run(ctx)
			}
			if c.tor, err = pt.Greet(os.Getenv, os.Stdout); err != nil {
				return err
			}
			// Tor's wishes stand in for flags that were not given. Its proxy always wins,
			// since Tor has been told that it will be used.
			wishes := map[string]string{"dir": c.tor.StateDir, "socks": "127.0.0.1:0", "bind": c.tor.Bind, "proxy": c.tor.Proxy}
			fs.Visit(func(given *flag.Flag) {
				if given.Name != "proxy" {
					delete(wishes, given.Name)
				}
			})
			for name, value := range wishes {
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
	link, socks string
	puzzleCap   time.Duration
	tor         *pt.Tor // nil unless Tor started it
}

func clientStore(dir string) client.Store { return client.Dir(filepath.Join(dir, "data")) }

func (c *connection) run(ctx context.Context, p cli.Process) error {
	ln, err := net.Listen("tcp", c.socks)
	if err != nil {
		return fmt.Errorf("cannot offer the proxy; choose another address with --socks: %w", err)
	}
	defer ln.Close()
	teller, sockets := progress.NewTeller(p.Dir, ln.Addr().String()), p.Host.Sockets()
	user, err := client.New(client.Config{
		Link: c.link, Store: clientStore(p.Dir), PuzzleCap: c.puzzleCap, OnStatus: teller.Status,
		Dial: sockets.DialTCP, DialUDP: sockets.DialUDP, Now: p.Host.Now,
	})
	if err != nil {
		return err
	}
	defer user.Close()
	p.Metrics.Check("tunnel", func() error {
		if user.Status().Phase != client.Connected {
			return errors.New("not connected")
		}
		return nil
	})
	screen := c.announce(p, ln.Addr().(*net.TCPAddr))
	proxy := socks.Proxy{Dial: user.DialContext, Refused: func(r tunnel.Refusal) { teller.Note(r) }}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return proxy.Serve(ctx, ln) })
	go user.Connect(ctx) // It returns once the client is connected or closed.
	teller.Run(ctx, screen, p.Host.Now)
	return tasks.Wait()
}

// announce says where the proxy is, and returns the screen for further news.
func (c *connection) announce(p cli.Process, proxy *net.TCPAddr) *progress.Screen {
	if c.tor != nil {
		c.tor.Offer(proxy, cli.Version())
		return &progress.Screen{Log: c.tor.Log}
	}
	fmt.Printf("SOCKS5 proxy on %s\n", proxy)
	if !proxy.IP.IsLoopback() {
		fmt.Println("Anyone who can reach that address can use it. For this machine alone, use --socks 127.0.0.1:1080.")
	}
	if link, err := record.ParseLink(c.link); err == nil {
		// A link to a whole network of the censor's own is in order in every other way.
		p.Log.Info("Check that this is the network that you meant to join.", "network", link.Network.String()[:32])
	}
	if term.IsTerminal(int(os.Stderr.Fd())) {
		return &progress.Screen{Terminal: os.Stderr}
	}
	return &progress.Screen{Log: func(line string) { p.Log.Info(line) }}
}
