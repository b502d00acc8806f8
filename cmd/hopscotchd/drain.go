package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/drain"
)

var drainCommand = cli.Command{
	Name:    "drain",
	Summary: "empty your portal, so that it can be restarted",
	Help: `Has the portal that runs in --dir send its relays to your other portals, and waits for
its users' open connections to end. It succeeds once both have happened, or if at the end
of --wait only connections are left. Otherwise, or if it is interrupted, it calls the drain off.

A drained portal stays empty until it is restarted, or this is run with --cancel.

  hopscotchd drain --dir /var/lib/hopscotch/portal && systemctl restart hopscotch@portal`,
	Setup: func(fs *cli.Flags) cli.Action {
		dir := fs.Dir("portal")
		wait := fs.Duration("wait", 10*time.Minute, "wait this `TIME` at most")
		cancel := fs.Bool("cancel", false, "have the portal take relays again")
		return func(ctx context.Context) error {
			if err := cli.BecomeOwner(*dir); err != nil {
				return fmt.Errorf("give --dir, which for the service is /var/lib/hopscotch/portal: %w", err)
			}
			if *cancel {
				return drain.End(*dir)
			}
			keep, err := drain.Hold(*dir)
			if err != nil {
				return fmt.Errorf("not drained: %w", err)
			}
			if err := drainPortal(ctx, *dir, time.Now().Add(*wait)); err != nil {
				return errors.Join(fmt.Errorf("not drained: %w", err), drain.End(*dir), keep())
			}
			return keep()
		}
	},
}

func drainPortal(ctx context.Context, dir string, deadline time.Time) error {
	if err := drain.Begin(dir); err != nil {
		return err
	}
	for said := ""; host.Sleep(ctx, drain.Every); {
		left, err := drain.Read(dir)
		state, late := "no portal has answered", time.Now().After(deadline)
		switch {
		case err != nil:
			return err
		case !cli.DirInUse(dir):
			return fmt.Errorf("no portal runs in %s", dir)
		case left == nil:
		case left.Obstacle != "":
			state = left.Obstacle
		case left.Relays == 0 && (left.Connections == 0 || late):
			fmt.Printf("Drained. A restart will end %d connections.\n", left.Connections)
			return nil
		default:
			state = fmt.Sprintf("%d relays and %d connections are left", left.Relays, left.Connections)
		}
		if late {
			return errors.New(state)
		}
		if state != said {
			fmt.Println("Waiting:", state)
		}
		said = state
	}
	return errors.New("interrupted")
}
