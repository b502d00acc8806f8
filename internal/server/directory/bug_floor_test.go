package directory_test

import (
	"bytes"
	"context"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/varnia/standin"
)

// A council steps to the time that its only portal has reached, and cannot step back.
func TestBugADamagedCacheMovesTheTime(t *testing.T) {
	o := standin.NewOverlay(t, 1, time.Hour, time.Minute)
	o.StartCouncil(func(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
		reply := o.Answer(ctx, from, req)
		reply.Time = time.Now()
		return reply
	})
	h := new(host.Host)
	cfg := directory.Config{Dir: t.TempDir(), Network: o.Network, Client: o.Client, Dial: h.Dial, Log: slog.New(slog.DiscardHandler)}
	start := func(cfg directory.Config) *directory.Source {
		cfg.Clock = h.NewClock()
		return directory.NewSource(cfg)
	}
	first := start(cfg)
	o.Eventually("the council's time", func() bool {
		first.Refresh(t.Context(), func(uint32) bool { return true })
		return !first.Reached(0).IsZero()
	})

	other := cfg
	other.Network = standin.NewOverlay(t, 1, 2*time.Hour, time.Minute).Network
	if !start(other).Reached(0).IsZero() {
		t.Error("it vouches for the time of another network")
	}

	ended, cancel := context.WithCancel(t.Context()) // so that the council does not answer
	cancel()
	for _, name := range []string{"reached", "clock"} {
		path := filepath.Join(cfg.Dir, name)
		sound, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for i := range len(sound) + 1 { // and last of all it is mended
			damaged := bytes.Clone(sound)
			if i < len(sound) {
				damaged[i]++
			}
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			s := start(cfg)
			s.Refresh(ended, func(uint32) bool { return true })
			if reached := s.Reached(0); reached.After(time.Now().Add(time.Minute)) {
				t.Errorf("with byte %d of %q damaged, it says that the time has reached %v", i, name, reached)
			}
		}
	}
}
