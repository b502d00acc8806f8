package cli

import (
	"context"
	"errors"
	"flag"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
)

func TestARelayStopsCleanlyWhenItsWindowIsClosed(t *testing.T) {
	terminal, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer terminal.Close()
	defer func(stderr *os.File) { os.Stderr = stderr }(os.Stderr)
	defer slog.SetDefault(slog.Default())
	os.Stderr = terminal
	survive := make(chan os.Signal, 1)
	signal.Notify(survive, syscall.SIGHUP)
	defer signal.Stop(survive)

	fs := &Flags{FlagSet: flag.NewFlagSet("relay", flag.ContinueOnError)}
	run := fs.Process("relay", func(ctx context.Context, _ Process) error {
		if syscall.Kill(os.Getpid(), syscall.SIGHUP); host.Sleep(ctx, 20*time.Second) {
			return errors.New("it was not told to stop")
		}
		return nil
	})
	if err := errors.Join(fs.Set("dir", t.TempDir()), run(t.Context())); err != nil {
		t.Error(err)
	}
}
