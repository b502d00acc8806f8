package main

import (
	"context"
	"fmt"
	"sync/atomic"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/portal/exit"
)

// addDenyFlags declares those that keep abuse off the egress. They are empty, since the policy is
// the operator's; "join" denies port 25, as most should. Gain not measured; journal 1082.
func addDenyFlags(fs *cli.Flags) *exit.Denied {
	d := new(exit.Denied)
	eachFlag(fs, "deny", "keep clients from this `SITE`: an address, a prefix, or a name and all under it", d.AddSite)
	eachFlag(fs, "deny-port", "keep clients from this `PORT`, such as 25, or range, such as 6881-6889", d.AddPorts)
	return d
}

// reloadDenied returns a function that gives the newest lists. Until ctx ends, each SIGHUP replaces them whole or not at all.
func reloadDenied(ctx context.Context, fs *cli.Flags, p cli.Process, first *exit.Denied) func() *exit.Denied {
	var denied atomic.Pointer[exit.Denied]
	var failure atomic.Pointer[error]
	denied.Store(first)
	failure.Store(new(error))
	p.Metrics.Check("flags", func() error { return *failure.Load() })
	cli.OnHangup(ctx, func() {
		var next *exit.Denied
		err := fs.Reread(func(again *cli.Flags) { next = addDenyFlags(again) })
		if err == nil {
			denied.Store(next)
			p.Log.Info("reloaded deny and deny-port; other flags need a restart")
		} else {
			err = fmt.Errorf("not reloaded, so the old lists stand: %w", err)
			p.Log.Error("mend the file of flags, and reload again", "err", err)
		}
		failure.Store(&err)
	})
	return denied.Load
}
