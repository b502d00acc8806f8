package main

import (
	"context"
	"flag"
	"io"
	"os"
	"path/filepath"

	"example.com/hopscotch/client"
	"example.com/hopscotch/internal/progress"
	"example.com/hopscotch/internal/pt"
)

// serveTor is "connect" when Tor has started it.
func (f *connectFlags) serveTor(ctx context.Context, fs *flag.FlagSet) error {
	tor, err := pt.Greet(os.Getenv, os.Stdout)
	if err != nil {
		return err
	}
	f.defaultTo(tor, fs)
	u, err := f.startUser()
	if err == nil {
		defer u.close()
		if f.link != "" || *f.network != "" {
			_, err = u.client("")
		}
	}
	if err != nil {
		tor.Fail(err)
		return err
	}
	tor.Offer(u.ln.Addr(), version())

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if tor.ExitOnStdinClose {
		go func() { // until the process ends, if the input stays open
			io.Copy(io.Discard, os.Stdin)
			cancel()
		}()
	}
	return u.serve(ctx, progress.Lines(tor.Log), func(p client.Phase) { tor.Status(string(p)) })
}

// defaultTo takes from Tor what no flag has set. Tor's proxy always wins, since
// Tor has been told that it will be used.
func (f *connectFlags) defaultTo(tor *pt.Tor, fs *flag.FlagSet) {
	set := map[string]bool{}
	fs.Visit(func(f *flag.Flag) { set[f.Name] = true })
	if !set["dir"] {
		*f.dir = filepath.Join(tor.StateDir, pt.Method)
	}
	if !set["socks"] {
		*f.socks = "127.0.0.1:0"
	}
	if !set["bind"] {
		f.host.Bind = tor.Bind
	}
	if tor.Proxy != nil {
		f.host.Proxy = tor.Proxy
	}
}
