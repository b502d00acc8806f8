package user

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/update"
)

// rostersWait bounds the wait for gateways that may be blocked, while lifelines are not.
const rostersWait = 20 * time.Second

var (
	errRelayStopped = errors.New("a relay's updates come from its portal, since no gateway may learn its address: start the relay and give its --dir, or give a release's .update file")
	errNoClient     = errors.New("no client has connected from here. A volunteer should start the relay and give its --dir, since no gateway may learn its address. " +
		"Anyone else can connect first, or give a LINK, whose gateways then see this machine's address, or a release's .update file")
	errOtherRoute = errors.New("this client last ran with --proxy or --bind, so gateways may not know this machine's address: " +
		"give the same flag, or start the client and give no link, or give a release's .update file")
)

func isFile(arg string) bool { return arg != "" && !record.HasLink(arg) }

// openFetcher returns one that works until ctx ends, and whether the council has said that the program is too old.
func openFetcher(ctx context.Context, dir string, h *host.Host, arg string) (_ *update.Fetcher, tooOld bool, err error) {
	if isFile(arg) {
		f, err := update.FromFile(ctx, self.Keys, arg)
		return f, false, err
	}
	borrowed, stopped := borrowWays(ctx, dir)
	if isRelay(dir) {
		if arg != "" {
			return nil, false, cli.Usagef("a relay's updates come from its portal, so give no link: gateways would see this machine's address")
		} else if stopped != nil {
			return nil, false, errRelayStopped
		}
		return borrowed, false, nil
	}
	direct := stopped != nil || arg != ""
	if direct {
		err = cmp.Or(mayAskDirectly(dir, h, arg), useOwnLine(h))
	}
	if err != nil {
		return nil, false, err
	}
	cfg := clientConfig(client.ReadOnly(clientStore(dir)), h)
	cfg.Link = cmp.Or(arg, handedLink(dir))
	user, err := client.New(cfg)
	if err != nil {
		return nil, false, err
	}
	context.AfterFunc(ctx, func() { user.Close() })
	tooOld = user.Status().TooOld
	switch {
	case direct:
		fmt.Fprintln(os.Stderr, "Asking gateways and lifelines directly, and not through a running client.")
		soon, cancel := context.WithTimeout(ctx, rostersWait)
		defer cancel()
		user.FetchRosters(soon)
		return &update.Fetcher{Keys: self.Keys, Ways: user.ReleaseWays()}, tooOld, nil
	case tooOld:
		return borrowed, true, nil
	}
	return borrowed.Discreet(), false, nil
}

func isRelay(dir string) bool {
	_, err := relay.ReadStatus(dir)
	return err == nil
}

// mayAskDirectly fails unless gateways know this machine's address from the client in dir, or the person has chosen to show it.
func mayAskDirectly(dir string, h *host.Host, link string) error {
	saved, err := clientStore(dir).Load()
	if err != nil {
		return err
	}
	for _, usual := range []string{cli.DefaultDir("relay"), "/var/lib/hopscotch/relay"} {
		_, err := os.Stat(usual) // That it is there is enough: only its own user can read it.
		if len(saved) == 0 && err == nil {
			return errRelayStopped
		}
	}
	if len(saved) == 0 && link == "" {
		return errNoClient
	}
	_, err = os.Stat(routeFile(dir))
	if !host.NeverWritten(err) && !hasOwnRoute(h) {
		return errOtherRoute
	}
	return nil
}

func hasOwnRoute(h *host.Host) bool { return h.Proxy != nil || h.Bind.IsValid() }

// routeFile is there if the role in dir last ran with a route of its own. It does not say which, since that may be a secret.
func routeFile(dir string) string { return filepath.Join(dir, "data", "own-route") }

func noteRoute(p cli.Process) {
	if !hasOwnRoute(p.Host) {
		os.Remove(routeFile(p.Dir))
		return
	}
	err := host.WriteFile(routeFile(p.Dir), nil, 0o600)
	if err != nil {
		p.Log.Warn(`cannot note --proxy or --bind, so give it to "hopscotch update" too`, "err", err)
	}
}
