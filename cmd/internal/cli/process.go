package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/term"
	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/handoff"
	"example.com/hopscotch/internal/host/metrics"
)

// Host declares the flags that say how to reach the network.
func (fs *Flags) Host() *host.Host {
	h := new(host.Host)
	fs.TextVar(&h.Bind, "bind", netip.Addr{}, "make outgoing connections from this `IP`")
	// Gets out of a network that allows only a proxy. Off, since the proxy sees every address that is dialled; set it only if
	// you need and trust one. Gain not measured; no journal entry.
	fs.Func("proxy", "make outgoing connections through this SOCKS5 `URL`; udp relays need one that carries UDP too", func(s string) (err error) {
		h.Proxy, err = host.ParseProxy(s)
		return err
	})
	// Lets a test move one process's clock. Unset, since it makes the clock wrong; never set it in service. Gain not measured;
	// no journal entry.
	if file := os.Getenv("HOPSCOTCH_CLOCK_OFFSET_FILE"); file != "" {
		h.NowFunc = offsetClock(file)
	}
	return h
}

// ClientHost is Host for a person, whose lookups must not show another of their addresses either.
func (fs *Flags) ClientHost() *host.Host {
	h := fs.Host()
	h.BindLookups = true
	return h
}

// offsetClock returns a wall clock that is wrong by the duration, such as "-90s", that
// the file holds at the moment. It lets tests make a running process's clock jump.
func offsetClock(file string) func() time.Time {
	var offset atomic.Int64
	reread := &rate.Sometimes{Interval: 100 * time.Millisecond}
	return func() time.Time {
		reread.Do(func() {
			text, _ := os.ReadFile(file)
			d, _ := time.ParseDuration(strings.TrimSpace(string(text))) // Any error means no offset.
			offset.Store(int64(d))
		})
		return time.Now().Add(time.Duration(offset.Load()))
	}
}

// Dir declares --dir, whose default is the role's DefaultDir.
func (fs *Flags) Dir(role string) *string {
	return fs.String("dir", DefaultDir(role), "keep keys and state in `DIR`")
}

// DefaultDir returns a role's directory under the user's configuration directory, or "" if there is none.
func DefaultDir(role string) string {
	base, err := os.UserConfigDir()
	if err != nil {
		return ""
	}
	return filepath.Join(base, "hopscotch", role)
}

// DemoClientDir returns where the newest demo keeps a symbolic link to its client's directory.
func DemoClientDir() string { return DefaultDir("demo-client") }

// A Process is what a running role is given. It alone uses its directory.
type Process struct {
	Dir     string
	Host    *host.Host
	Log     *slog.Logger
	Metrics *metrics.Registry
}

// Process declares the flags of every command that keeps running. The action that it
// returns locks the directory and serves the metrics while it calls run.
func (fs *Flags) Process(role string, run func(context.Context, Process) error) Action {
	fs.role = role
	dir, h := fs.Dir(role), fs.Host()
	h.BindLookups = role == "client"                    // as in ClientHost
	if shared := os.Getenv(handoff.Env); shared != "" { // by "hopscotchd standalone"
		chute, plain := os.NewFile(3, "chute"), new(host.Host)
		h.ListenUDPFunc, h.ListenFunc = plain.Sockets().ListenUDP, func(addr string) (net.Listener, error) {
			if addr == shared {
				return handoff.Listen(chute, addr)
			}
			return plain.Listen(addr)
		}
	}
	var monitor monitoring
	monitor.declare(fs)
	level := new(slog.LevelVar)
	fs.Func("log-level", "log from this `LEVEL` up: debug, info, warn or error", func(s string) error {
		if level.UnmarshalText([]byte(s)) != nil { // Its error quotes a piece of s, which may be a link.
			return errors.New("write debug, info, warn or error")
		}
		return nil
	})
	fs.Lookup("log-level").DefValue = level.Level().String()
	// Shows addresses and regions, for debugging. Off, since a seized log would expose people; use it only on a test network.
	// Gain not measured; no journal entry.
	unsafe := fs.Bool("unsafe-logging", false, "leave addresses and regions in the log, which endangers people")
	return func(ctx context.Context) error {
		// Someone who closes the window of a client or a relay means to stop it.
		if role != "client" && (role != "relay" || !term.IsTerminal(int(os.Stderr.Fd()))) {
			SurviveHangups()
		} else if role == "relay" { // It must withdraw, and have the router close its port.
			var stop func()
			ctx, stop = untilHangup(ctx)
			defer stop()
		}
		lock, err := LockDir(*dir)
		if err != nil {
			return err
		}
		defer lock.Close()
		options := &slog.HandlerOptions{Level: level, ReplaceAttr: metrics.ScrubAttr}
		if *unsafe {
			options.ReplaceAttr = nil
		}
		p := Process{Dir: *dir, Host: h, Log: slog.New(slog.NewTextHandler(os.Stderr, options)), Metrics: metrics.New()}
		slog.SetDefault(p.Log) // Libraries that use package log are scrubbed too.
		stop, err := monitor.serve(role, p.Metrics)
		if err != nil {
			return err
		}
		defer stop()
		return run(ctx, p)
	}
}

const lockFile = "lock"

// NewLock returns a lock, not yet held, on a file that it makes if need be.
func NewLock(path string) *flock.Flock {
	return flock.New(path, flock.SetFlag(os.O_CREATE|os.O_RDONLY|noFollow))
}

// LockDir keeps two processes from sharing one key and disk. The operating
// system drops the lock however its holder ends. What a crash of the last holder left half written is removed.
func LockDir(dir string) (*flock.Flock, error) {
	if dir == "" {
		return nil, Usagef("say where to keep keys and state with --dir DIR")
	}
	if err := host.MakeDir(dir); err != nil {
		return nil, fmt.Errorf("cannot make the directory; choose another with --dir: %w", err)
	}
	if err := checkOwner(dir); err != nil {
		return nil, err
	}
	// Wait a little, for a process that is just exiting, or is only checking the lock.
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	lock := NewLock(filepath.Join(dir, lockFile))
	_, _ = lock.TryLockContext(ctx, 20*time.Millisecond) // A stalled process may pass that deadline without trying.
	switch locked, err := lock.TryLock(); {
	case err == nil && !locked:
		return nil, fmt.Errorf("another hopscotch is using %s; stop it, or choose another directory with --dir", dir)
	case err != nil:
		return nil, fmt.Errorf("cannot use the directory; choose another with --dir: %w", err)
	}
	host.Sweep(dir)
	return lock, nil
}

// DirInUse reports whether a process holds the lock on dir.
func DirInUse(dir string) bool {
	lock := flock.New(filepath.Join(dir, lockFile), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	free, err := lock.TryRLock()
	return err == nil && !free
}
