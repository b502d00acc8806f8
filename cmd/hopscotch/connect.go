package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/term"

	"example.com/hopscotch/client"
	"example.com/hopscotch/internal/progress"
	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/pt"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/socks"
	"example.com/hopscotch/internal/tunnel"
)

var connectCommand = command{
	name:    "connect",
	args:    "[LINK]",
	summary: "get online, through a SOCKS5 proxy on this machine",
	help: `Connects to the network that a hopscotch:// link names, and offers a SOCKS5
proxy. Let the proxy resolve names (socks5h:// to curl), or your provider will
see them. The first run solves a puzzle for about half a minute; if it is
interrupted it resumes. Later runs need no link.

It is also a pluggable transport. In torrc:

  UseBridges 1
  ClientTransportPlugin hopscotch exec /usr/bin/hopscotch connect LINK
  Bridge hopscotch ADDR FINGERPRINT

A short link may go at the end of the Bridge line instead, as link=LINK.`,
	setup: func(fs *flag.FlagSet) action {
		f := &connectFlags{processFlags: addProcessFlags(fs, "client")}
		f.socks = addressFlag(fs, "socks", "127.0.0.1:1080", "offer the proxy on `ADDR`")
		f.network = fs.String("network", "", "take the network from this `FILE`, not from a link")
		f.puzzleCap = fs.Duration("puzzle-cap", ladder.DailyCap, "spend at most this `TIME` on puzzles in a day")
		return func(ctx context.Context, args []string) error {
			if len(args) > 0 {
				f.link = args[0]
			}
			if f.link != "" && *f.network != "" {
				return usagef("give a link or --network, not both")
			}
			if pt.Managed(os.Getenv) {
				return f.serveTor(ctx, fs)
			}
			return f.servePerson(ctx)
		}
	},
}

type connectFlags struct {
	*processFlags
	socks, network *string
	puzzleCap      *time.Duration
	link           string
}

func clientStore(dir string) client.Store { return client.Dir(filepath.Join(dir, "data")) }

func (f *connectFlags) servePerson(ctx context.Context) error {
	u, err := f.startUser()
	if err != nil {
		return err
	}
	defer u.close()
	if _, err := u.client(""); err != nil {
		return err
	}
	fmt.Printf("SOCKS5 proxy on %s\n", u.ln.Addr())
	if link, err := record.ParseLink(f.link); err == nil {
		// A link to a whole network of the censor's own is in order in every other way.
		u.log.Info("Check that this is the network that you meant to join.", "network", link.Network.String()[:32])
	}
	if !u.ln.Addr().(*net.TCPAddr).IP.IsLoopback() {
		fmt.Println("Anyone who can reach that address can use it. For this machine alone, use --socks 127.0.0.1:1080.")
	}
	var screen progress.Screen = progress.Lines(func(line string) { u.log.Info(line) })
	if term.IsTerminal(int(os.Stderr.Fd())) && !f.logJSON {
		screen = &progress.Terminal{Out: os.Stderr}
		defer fmt.Fprintln(os.Stderr)
	}
	return u.serve(ctx, screen, func(client.Phase) {})
}

// A user is a running "connect".
type user struct {
	*process
	flags  *connectFlags
	ln     net.Listener
	teller *progress.Teller

	mu      sync.Mutex
	running *client.Client
}

func (f *connectFlags) startUser() (*user, error) {
	p, err := f.start()
	if err != nil {
		return nil, err
	}
	u := &user{process: p, flags: f, teller: progress.NewTeller()}
	if u.ln, err = net.Listen("tcp", *f.socks); err != nil {
		p.close()
		return nil, fmt.Errorf("cannot offer the proxy; choose another address with --socks: %w", err)
	}
	u.report(client.Status{Phase: client.Idle})
	p.metrics.Check("tunnel", u.healthy)
	return u, nil
}

// client returns the one client, and at the first call sets it connecting. That
// can wait until a request brings a link, which is used if the flags gave none.
func (u *user) client(link string) (c *client.Client, err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.running != nil {
		return u.running, nil
	}
	sockets := u.host.Sockets()
	cfg := client.Config{Store: clientStore(u.dir), PuzzleCap: *u.flags.puzzleCap, OnStatus: u.teller.Status, Dial: sockets.DialTCP, DialUDP: sockets.DialUDP, Now: u.host.Now}
	switch {
	case *u.flags.network != "":
		if cfg.Network, err = os.ReadFile(*u.flags.network); err != nil {
			return nil, fmt.Errorf("cannot read the network file: %w", err)
		}
	case u.flags.link != "":
		cfg.Link = u.flags.link
	default:
		cfg.Link = link
	}
	if u.running, err = client.New(cfg); err != nil {
		return nil, err
	}
	go u.running.Connect(context.Background()) // until it is connected or closed
	return u.running, nil
}

// report tells "hopscotch status".
func (u *user) report(s client.Status) {
	progress.Report{Running: true, SOCKS: u.ln.Addr().String(), Status: s}.Write(u.dir)
}

func (u *user) healthy() error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.running == nil || u.running.Status().Phase != client.Connected {
		return errors.New("not connected")
	}
	return nil
}

func (u *user) serve(ctx context.Context, screen progress.Screen, entered func(client.Phase)) error {
	var telling sync.WaitGroup
	defer telling.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	telling.Go(func() {
		var phase client.Phase
		u.teller.Run(ctx, screen, u.host.Now, func(s client.Status) {
			u.report(s)
			if s.Phase != phase {
				phase = s.Phase
				entered(phase)
			}
		})
	})
	return socks.Proxy{Dial: u.dial, Refused: func(r tunnel.Refusal) { u.teller.Note(r) }}.Serve(ctx, u.ln)
}

func (u *user) dial(ctx context.Context, req socks.Request) (net.Conn, error) {
	c, err := u.client(pt.Link(req.User, req.Password))
	if err != nil {
		u.teller.Note(err)
		return nil, err
	}
	return c.DialContext(ctx, "tcp", req.Target)
}

func (u *user) close() {
	if u.running != nil {
		u.running.Close()
	}
	u.ln.Close()
	u.process.close()
}
