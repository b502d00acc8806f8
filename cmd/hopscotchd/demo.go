package main

import (
	"context"
	"os"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/cmd/internal/demo"
)

var demoCommand = cli.Command{
	Name:    "demo",
	Summary: "run a whole small network on this machine",
	Help: `Founds a network and runs all its members and a client, each as its own process,
with a cheap puzzle. DIR/members.json lists them, and each has its log in its own
directory. Run it again with the same --dir to resume the same network.`,
	Setup: func(fs *cli.Flags) cli.Action {
		cfg := demo.Config{Out: os.Stdout, Socks: "127.0.0.1:1080"}
		dir := fs.String("dir", "", "keep the network in `DIR` (default: a temporary one)")
		fs.Address(&cfg.Socks, "socks", "offer the client's SOCKS5 proxy on `ADDR`; port 0 picks an address")
		fs.DurationVar(&cfg.Epoch, "epoch", demo.DefaultEpoch, "in a new network, move each region after this `TIME`")
		return func(ctx context.Context) (err error) {
			if cfg.Binary, err = os.Executable(); err != nil {
				return err
			}
			if cfg.Dir = *dir; *dir == "" {
				if cfg.Dir, err = os.MkdirTemp("", "hopscotch-demo-"); err != nil {
					return err
				}
			}
			lock, err := cli.LockDir(cfg.Dir)
			if err != nil {
				return err
			}
			err = demo.Run(ctx, cfg)
			lock.Close()
			if err != nil || *dir != "" {
				return err // After a failure the logs stay, to explain it.
			}
			return os.RemoveAll(cfg.Dir)
		}
	},
}
