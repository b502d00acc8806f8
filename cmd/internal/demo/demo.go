// Package demo runs a whole small network on one machine. It does what its
// operators, volunteers and one user would do, with the same commands: every
// member is a process of hopscotchd with its own keys, sockets and
// disk.
//
// It trusts everything on the machine, and the network protects nobody.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.com/hopscotch/internal/host"
)

// Config says where and how to run.
type Config struct {
	Binary string        // the path of hopscotchd
	Dir    string        // a network already there is resumed
	Socks  string        // the client's SOCKS5 address; with port 0, one of the demo's own
	Epoch  time.Duration // of a new network
	Out    io.Writer     // for progress
}

// DefaultEpoch is short enough to watch a region move.
const DefaultEpoch = 10 * time.Minute

// patience is how long the network may take to come up on a busy machine.
const patience = 3 * time.Minute

type demo struct {
	Config
	members []*Member
	say     func(format string, args ...any)
}

// Run starts the network, prints a line that begins "ready" once a page has
// been fetched through it and a lookup has worked, and stops all its processes when ctx ends.
func Run(ctx context.Context, cfg Config) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if strings.Contains(cfg.Binary, "go-build") { // "go run" dies of SIGTERM without passing it on.
		go func(parent int) {
			for os.Getppid() == parent && host.Sleep(ctx, 100*time.Millisecond) {
			}
			cancel()
		}(os.Getppid())
	}
	d := &demo{Config: cfg, say: log.New(cfg.Out, "", 0).Printf}
	if d.Dir, err = filepath.Abs(d.Dir); err != nil {
		return err
	}
	if err := d.run(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}

func (d *demo) run(ctx context.Context) error {
	if err := checkFree(d.Socks); err != nil {
		return fmt.Errorf("cannot use the SOCKS address; choose another with --socks: %w", err)
	}
	if err := d.foundOrResume(ctx); err != nil {
		return err
	}
	if err := d.setArgs(ctx); err != nil {
		return err
	}
	page, err := servePage()
	if err != nil {
		return err
	}
	defer page.Close()

	// Relays stop before the servers that they withdraw through.
	defer d.stop("portal", "gateway", "node", "council")
	defer d.stop("client", "relay")
	d.say("starting a council, gateways, nodes, portals, relays and a client")
	for _, m := range d.members {
		if err := d.start(m); err != nil {
			return err
		}
	}
	list := filepath.Join(d.Dir, "members.json")
	if err := host.WriteJSON(list, d.members, 0o644); err != nil {
		return err
	}
	if err := d.await(ctx, d.client(), "http://"+page.Addr); err != nil {
		return err
	}
	d.say("ready: %d processes, listed in %s. Try:\n\n    curl --socks5-hostname %s http://%s/\n\nKill any of them to see what happens. Ctrl-C stops them all.",
		len(d.members), list, d.client().Addrs["socks"], page.Addr)
	<-ctx.Done()
	d.say("stopping")
	return nil
}

// await returns once target can be fetched through the client, and a lookup works too:
// the council alone can serve a client while the nodes are still catching up.
func (d *demo) await(ctx context.Context, client *Member, target string) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return err
	}
	web := &http.Transport{Proxy: http.ProxyURL(&url.URL{Scheme: "socks5", Host: client.Addrs["socks"]}), DisableKeepAlives: true}
	for host.Sleep(ctx, 100*time.Millisecond) {
		select {
		case <-client.exited:
			return errors.New("the client stopped: see " + client.logFile())
		default:
		}
		if resp, err := web.RoundTrip(req); err == nil {
			resp.Body.Close()
			if _, err := d.output(ctx, "lookup", "--dir", client.Dir); err == nil {
				return nil
			}
		}
	}
	return fmt.Errorf("the client did not connect within %v: see %s and the other members' logs", patience, client.logFile())
}

// servePage gives the user something to fetch on a machine with no internet.
func servePage() (*http.Server, error) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	page := &http.Server{Addr: ln.Addr().String(), ReadTimeout: time.Minute}
	page.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, "Hello through Hopscotch. This server sees you as %s, a portal's egress.\n", ipOf(r.RemoteAddr))
	})
	go page.Serve(ln)
	return page, nil
}
