package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/internal/progress"
)

var statusCommand = command{
	name:    "status",
	summary: "say what the running client or relay is doing",
	help: `Says what "hopscotch connect" or "hopscotch relay" is doing. It exits with 1 if
that is not running.`,
	setup: func(fs *flag.FlagSet) action {
		dir := addDirFlag(fs, "client")
		asJSON := fs.Bool("json", false, "print JSON")
		return func(context.Context, []string) error {
			r, err := progress.ReadReport(*dir)
			running := dirInUse(*dir)
			if dir, found := findRelay(*dir); found && (err != nil || !running) {
				return printRelayStatus(dir, *asJSON)
			}
			if running && err != nil || errors.Is(err, os.ErrPermission) {
				return fmt.Errorf("cannot read the client's status; is this its user, and is there room on the disk? %w", err)
			}
			if !running {
				r = progress.Report{Status: client.Status{Phase: progress.Stopped}}
			}
			if *asJSON {
				json.NewEncoder(os.Stdout).Encode(r)
			} else if r.Running {
				fmt.Printf("%s\nSOCKS5 proxy on %s\nSpare vouchers: %d\n", progress.Words(r.Status, time.Now()), r.SOCKS, r.Spares)
				fmt.Printf("Puzzles today: %.0f minutes, of the %.0f that --puzzle-cap allows\n", r.PuzzleToday.Minutes(), r.PuzzleCap.Minutes())
				for _, warning := range progress.Warnings(r.Status) {
					fmt.Println(warning)
				}
			}
			if !r.Running {
				return fmt.Errorf("no client is running in %s: start one with \"hopscotch connect\"", *dir)
			}
			return nil
		}
	},
}

var lookupCommand = command{
	name:    "lookup",
	summary: "make one verified lookup, and print this client's relays",
	help: `Makes one verified lookup for the client whose state is in --dir, also while that
is running. If too few servers answer it exits with 1, and says when to try again.

Keep the addresses to yourself: a censor who learns one can block it.`,
	setup: func(fs *flag.FlagSet) action {
		dir, h := addDirFlag(fs, "client"), addHostFlags(fs)
		asJSON := fs.Bool("json", false, "print JSON")
		return func(ctx context.Context, _ []string) error {
			store := client.ReadOnly(clientStore(*dir))
			if saved, err := store.Load(); err == nil && len(saved) == 0 {
				return fmt.Errorf("there is no identity in %s: run \"hopscotch connect LINK\" first", *dir)
			}
			c, err := client.New(client.Config{Store: store, Dial: h.host.Dial, DialUDP: h.host.Sockets().DialUDP, Now: h.host.Now})
			if err != nil {
				return err
			}
			defer c.Close()
			region, err := c.Lookup(ctx)
			if _, retry := errors.AsType[*client.RetryError](err); err == nil || retry && len(region.Relays) > 0 {
				printRegion(region, *asJSON)
			}
			return err
		}
	},
}

func printRegion(region client.Region, asJSON bool) {
	if asJSON {
		json.NewEncoder(os.Stdout).Encode(region)
		return
	}
	fmt.Println("epoch", region.Epoch)
	for _, r := range region.Relays {
		fmt.Println(r.Address, "until", r.Expires.Format(time.RFC3339))
	}
}
