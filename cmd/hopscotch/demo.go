package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.com/hopscotch/internal/demo"
)

var demoCommand = command{
	name:    "demo",
	summary: "run a whole small network on this machine",
	help: `Founds a network and runs all its members and a client, each as its own process,
with a cheap puzzle. DIR/members.json lists them, and each has its log in its own
directory. Run it again with the same --dir to resume the same network.`,
	setup: func(fs *flag.FlagSet) action {
		cfg := demo.Config{Out: os.Stdout, Socks: "127.0.0.1:1080"}
		fs.StringVar(&cfg.Dir, "dir", "", "keep the network in `DIR` (default: a temporary one)")
		fs.Var((*address)(&cfg.Socks), "socks", "offer the client's SOCKS5 proxy on `ADDR`; port 0 picks an address")
		fs.DurationVar(&cfg.Epoch, "epoch", 0, fmt.Sprintf("move each region after this `TIME` (default %v)", demo.DefaultEpoch))
		return func(ctx context.Context, _ []string) (err error) {
			if cfg.Binary, err = os.Executable(); err != nil {
				return err
			}
			if strings.Contains(cfg.Binary, "go-build") {
				var stop context.CancelFunc
				ctx, stop = withParent(ctx)
				defer stop()
			}
			if cfg.Dir != "" {
				return runDemo(ctx, cfg)
			}
			if cfg.Dir, err = os.MkdirTemp("", "hopscotch-demo-"); err != nil {
				return err
			}
			if err := runDemo(ctx, cfg); err != nil {
				return err // The logs stay, to explain it.
			}
			return os.RemoveAll(cfg.Dir)
		}
	},
}

func runDemo(ctx context.Context, cfg demo.Config) (err error) {
	if cfg.Dir, err = filepath.Abs(cfg.Dir); err != nil {
		return err
	}
	lock, err := lockDir(cfg.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	return demo.Run(ctx, cfg)
}

// withParent returns a context that also ends when this process's parent does.
// "go run" dies of SIGTERM without passing it on.
func withParent(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func(parent int) {
		defer cancel()
		for os.Getppid() == parent && ctx.Err() == nil {
			time.Sleep(100 * time.Millisecond)
		}
	}(os.Getppid())
	return ctx, cancel
}
