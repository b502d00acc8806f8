package cli

import (
	"context"
	"flag"
	"os"
	"os/signal"
	"syscall"
)

// hangups keeps one that comes while a role is still starting.
var hangups = make(chan os.Signal, 1)

// SurviveHangups keeps SIGHUP from ending the process.
func SurviveHangups() { signal.Notify(hangups, syscall.SIGHUP) }

// untilHangup returns a context that SIGHUP ends, unless the process runs under nohup.
func untilHangup(ctx context.Context) (context.Context, context.CancelFunc) {
	if signal.Ignored(syscall.SIGHUP) {
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}

// OnHangup calls reload after each SIGHUP, until ctx ends. A process may have only one such function.
func OnHangup(ctx context.Context, reload func()) {
	SurviveHangups()
	go func() {
		for {
			select {
			case <-hangups:
				reload()
			case <-ctx.Done():
				return
			}
		}
	}()
}

// Reread parses the command line, the environment and the config file again, for the flags that declare makes.
// It checks the others' names, and that the required ones are there, but sets none of them.
func (fs *Flags) Reread(declare func(*Flags)) error {
	again := &Flags{FlagSet: flag.NewFlagSet(fs.Name(), flag.ContinueOnError), Required: fs.Required}
	declare(again)
	fs.VisitAll(func(f *flag.Flag) {
		switch {
		case again.Lookup(f.Name) != nil || f.Name == "config":
		case isSwitch(f):
			again.Bool(f.Name, false, f.Usage)
		default:
			again.String(f.Name, "", f.Usage)
		}
	})
	return again.parse(fs.args, fs.wanted)
}

func isSwitch(f *flag.Flag) bool {
	b, ok := f.Value.(interface{ IsBoolFlag() bool })
	return ok && b.IsBoolFlag()
}
