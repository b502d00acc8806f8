package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/metrics"
)

// hostFlags say how to reach the network.
type hostFlags struct{ host host.Host }

func addHostFlags(fs *flag.FlagSet) *hostFlags {
	f := new(hostFlags)
	fs.TextVar(&f.host.Bind, "bind", netip.Addr{}, "make outgoing connections from this `IP`")
	fs.Func("proxy", "make outgoing connections through this SOCKS5 `URL`; a portal needs one that carries UDP too", func(s string) (err error) {
		f.host.Proxy, err = host.ParseProxy(s)
		return err
	})
	if file := os.Getenv("HOPSCOTCH_CLOCK_OFFSET_FILE"); file != "" {
		f.host.NowFunc = host.OffsetClock(file)
	}
	return f
}

// processFlags are the flags of every command that keeps running.
type processFlags struct {
	*hostFlags
	dir           *string
	metrics       *string
	logLevel      slog.Level
	logJSON       bool
	unsafeLogging bool
}

// addProcessFlags declares them. The role names the default directory.
func addProcessFlags(fs *flag.FlagSet, role string) *processFlags {
	f := &processFlags{hostFlags: addHostFlags(fs), dir: addDirFlag(fs, role)}
	f.metrics = addressFlag(fs, "metrics", "", "serve /metrics and /healthz on this private `ADDR`")
	fs.TextVar(&f.logLevel, "log-level", slog.LevelInfo, "log from this `LEVEL` up: debug, info, warn or error")
	fs.BoolVar(&f.logJSON, "log-json", false, "log JSON rather than key=value")
	fs.BoolVar(&f.unsafeLogging, "unsafe-logging", false, "leave addresses and regions in the log, which endangers people")
	return f
}

func addDirFlag(fs *flag.FlagSet, role string) *string {
	return fs.String("dir", defaultDir(role), "keep keys and state in `DIR`")
}

// defaultDir is empty if the user has no home.
func defaultDir(role string) string {
	base, err := os.UserConfigDir()
	if err != nil {
		return ""
	}
	return filepath.Join(base, "hopscotch", role)
}

// A process is what a running role is given. It alone uses its directory.
type process struct {
	dir     string
	host    *host.Host
	log     *slog.Logger
	metrics *metrics.Registry

	lock    *flock.Flock
	monitor *http.Server
}

// start locks the directory and serves the metrics. The caller must call close.
func (f *processFlags) start() (*process, error) {
	lock, err := lockDir(*f.dir)
	if err != nil {
		return nil, err
	}
	p := &process{dir: *f.dir, host: &f.host, log: f.logger(), metrics: metrics.New(), lock: lock}
	slog.SetDefault(p.log) // Libraries that use package log are scrubbed too.
	p.monitor = &http.Server{Handler: p.metrics.Handler(), ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second}
	if *f.metrics != "" {
		ln, err := net.Listen("tcp", *f.metrics)
		if err != nil {
			p.close()
			return nil, fmt.Errorf("cannot serve metrics; choose another address with --metrics: %w", err)
		}
		go p.monitor.Serve(ln)
	}
	return p, nil
}

func (p *process) close() {
	p.monitor.Close()
	p.lock.Close()
}

func (f *processFlags) logger() *slog.Logger {
	options := &slog.HandlerOptions{Level: f.logLevel}
	if !f.unsafeLogging {
		options.ReplaceAttr = metrics.ScrubAttr
	}
	if f.logJSON {
		return slog.New(slog.NewJSONHandler(os.Stderr, options))
	}
	return slog.New(slog.NewTextHandler(os.Stderr, options))
}

const lockFile = "lock"

// lockDir keeps two processes from sharing one key and disk. The operating
// system drops the lock however its holder ends.
func lockDir(dir string) (*flock.Flock, error) {
	if dir == "" {
		return nil, usagef("say where to keep keys and state with --dir DIR")
	}
	if err := host.MakeDir(dir); err != nil {
		return nil, fmt.Errorf("cannot make the directory; choose another with --dir: %w", err)
	}
	// Wait a little, for a process that is just dying or is only looking.
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	lock := flock.New(filepath.Join(dir, lockFile))
	switch _, err := lock.TryLockContext(ctx, 20*time.Millisecond); {
	case errors.Is(err, context.DeadlineExceeded):
		return nil, fmt.Errorf("another hopscotch is using %s; stop it, or choose another directory with --dir", dir)
	case err != nil:
		return nil, fmt.Errorf("cannot use the directory; choose another with --dir: %w", err)
	}
	return lock, nil
}

// dirInUse reports whether a process holds the lock on dir.
func dirInUse(dir string) bool {
	lock := flock.New(filepath.Join(dir, lockFile), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	free, err := lock.TryRLock()
	return err == nil && !free
}
