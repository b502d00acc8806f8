package user

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/client"
	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/panel"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/update"
)

// self is found as the program starts, since an update moves its file.
var self = update.Running(cli.Version())

var updateCommand = cli.Command{
	Name:    "update",
	Arg:     "[LINK|FILE]",
	Summary: "fetch a newer version through the network, and install it",
	Help: `Replaces this program by the newest release, if that is signed by the key that it was built
with. It needs no download site. A running client or relay fetches the release, through its
relay or portal if it has one. Otherwise it comes from a gateway or a lifeline, which
see your address, however old this version is. Give a LINK if you have never connected, or if
the gateways that you know are blocked. Give a release's .update FILE to use no network at all.

If it fails or is stopped, this version still works, and the next run goes on from there.
A client or relay that is running uses the new version from its next start. This version
watches it then, and takes over again if it fails before it has shown that it works.`,
	Setup: func(fs *cli.Flags) cli.Action {
		dir, h := fs.Dir("client"), fs.ClientHost()
		onlyCheck := fs.Bool("check", false, "only say whether there is a newer version")
		return func(ctx context.Context) error {
			err := self.TakesReleases()
			if err == nil && !*onlyCheck {
				err = self.Replaceable()
			}
			if err != nil {
				return err
			}
			if *dir == cli.DefaultDir("client") {
				*dir = findRunning()
			}
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			f, tooOld, err := openFetcher(ctx, *dir, h, fs.Arg(0))
			if err != nil {
				return err
			}
			var known *update.Release
			if !isFile(fs.Arg(0)) { // That is the person's own choice, and a way past a server that names a release and withholds it.
				known = self.Known(*dir)
			}
			r, err := self.Find(ctx, f, known, tooOld)
			switch {
			case r == nil && err != nil:
				return err
			case r == nil && tooOld:
				return errors.New("this version is too old for the network, but no server offers a newer one: tell the network's operators, or get a release's .update file from someone")
			case r == nil:
				fmt.Printf("You have %s, and no newer version is offered.\n", self.Version)
				return nil
			}
			fmt.Printf("You have %s, and %s is available.\n", self.Version, r.Version())
			if *onlyCheck {
				return nil
			}
			sometimes := &rate.Sometimes{Interval: 2 * time.Second}
			r, err = self.Update(ctx, f, r, func(done, of int) {
				sometimes.Do(func() { fmt.Fprintf(os.Stderr, "Downloading: %d%%\n", 100*done/of) })
			})
			if f.HeldBack(err) {
				return fmt.Errorf("this version was kept, since your relay's portal did not give all of the release: try again later, or stop the client first, so that gateways are asked directly and see your address: %w", err)
			} else if err != nil {
				return fmt.Errorf("this version was kept: %w", err)
			}
			fmt.Printf("Installed %s. It is used from the next time that you start Hopscotch.\n", r.Version())
			return nil
		}
	},
}

// watch looks for releases, and lends its ways to "hopscotch update", until stop is called.
func watch(ctx context.Context, p cli.Process, w *update.Watcher, alive func() bool) (stop func()) {
	w.Program, w.Dir, w.Log = self, p.Dir, p.Log
	noteRoute(p)
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { w.Run(ctx) })
	tasks.Go(func() { update.Beat(ctx, alive) })
	tasks.Go(func() { lendWays(ctx, p, w.Ways) })
	return func() {
		cancel()
		tasks.Wait()
	}
}

// watchReleases returns the page's part about updates, if the program takes them.
func (c *connection) watchReleases(ctx context.Context, p cli.Process, user *client.Client) (parts []panel.Part, stop func()) {
	if self.TakesReleases() != nil {
		return nil, func() {}
	}
	w := &update.Watcher{Ways: user.ReleaseWays(), TooOld: func() bool { return user.Status().TooOld }}
	if !c.tun && c.tor == nil { // A stop would put the machine online without the tunnel, or end Tor's transport.
		w.Restart = func() { cli.Restart(self.Path, nil) }
	}
	return []panel.Part{w}, watch(ctx, p, w, func() bool {
		user.Status() // It returns unless the client has hung.
		return true
	})
}

// relayUpdates are a relay's flags about updates.
type relayUpdates struct {
	unattended bool
	spread     time.Duration
}

func (u *relayUpdates) declare(fs *cli.Flags) {
	// Keeps a relay that nobody looks after in service across revisions. Off, since whoever holds the release key can then run
	// code on the machine; set it if you would install each release anyway. Journal 3050.
	fs.BoolVar(&u.unattended, "auto-update", false, "install each signed release, and restart without leaving the network")
	fs.DurationVar(&u.spread, "auto-update-within", update.DefaultSpread, "do that at a random moment in the last three quarters of this `TIME` after learning of it")
}

// run is relay.Run, with updates.
func (u *relayUpdates) run(ctx context.Context, p cli.Process, cfg relay.Config) error {
	err := self.TakesReleases()
	if u.unattended && u.spread <= 0 {
		return cli.Usagef("--auto-update-within must be above zero, such as 96h")
	}
	if err == nil {
		cfg.Releases = new(relay.Releases)
		w := &update.Watcher{Ways: cfg.Releases.Ways, TooOld: func() bool { return false }}
		if u.unattended {
			// It does not withdraw. It is back before its portal gives it up, so its people are shown no other relay.
			w.Spread, w.Restart = u.spread, func() { cli.Restart(self.Path, relay.ErrVanish) }
			err = self.Replaceable()
		}
		defer watch(ctx, p, w, func() bool { return len(w.Ways()) > 0 })()
		p.Metrics.Warn("new version", self.Setback)
	}
	if err != nil && u.unattended {
		p.Log.Warn("--auto-update cannot work", "err", err)
		p.Metrics.Warn("update", func() error { return fmt.Errorf("--auto-update cannot work: %w", err) })
	}
	return relay.Run(ctx, cfg)
}

// printNewer tells of a release that the role in dir has learnt of.
func printNewer(dir string) {
	setback := self.Setback()
	if setback != nil {
		fmt.Println("Note:", setback)
	}
	r := self.Known(dir)
	if r != nil {
		fmt.Printf("Version %s is available: leave this running, and run: hopscotch update --dir %s\n", r.Version(), update.Quote(dir))
	}
}
