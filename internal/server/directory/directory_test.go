package directory_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/varnia/standin"
)

func TestAMirrorOutlastsALiarAWrongClockAndADamagedCache(t *testing.T) {
	o := standin.NewOverlay(t, 9, time.Hour, time.Minute)
	o.StartCouncil(o.Answer)
	o.StartMember(0, func(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
		reply := o.Answer(ctx, from, req)
		if d := new(placement.Directory); req.Kind == message.KindDirectory && reply.Decode(d) == nil {
			d.Nodes = d.Nodes[1:]
			reply = message.Answer(d)
		}
		reply.Time = time.Now().Add(100 * time.Hour)
		return reply
	})
	h := &host.Host{NowFunc: func() time.Time { return time.Now().Add(50 * time.Hour) }}
	cfg := directory.Config{Dir: t.TempDir(), Network: o.Network, Clock: h.NewClock(), Client: o.Client, Dial: h.Dial, Log: slog.New(slog.DiscardHandler)}
	if err := os.WriteFile(filepath.Join(cfg.Dir, "directory-0"), []byte("junk"), 0o600); err != nil {
		t.Fatal(err)
	}
	a := directory.Open(cfg)
	o.Start("mirror", func(ctx context.Context) error { a.Run(ctx); return nil })
	ahead := o.Network.Params().Ahead
	o.Eventually("every directory", func() bool { return a.Ahead() == int(ahead) })
	o.Stop("mirror")

	if off := time.Since(cfg.Clock.Now()).Abs(); off > time.Minute {
		t.Errorf("the clock is %v off", off)
	}
	cached := directory.Open(cfg)
	for epoch := range ahead + 1 {
		if got := cached.Table(epoch); got == nil || got.Header().Root != o.Table(epoch).Header().Root {
			t.Errorf("epoch %d is missing or wrong", epoch)
		}
	}
}

func TestOnlyAConfirmedClockOutdatesAnEpoch(t *testing.T) {
	o := standin.NewOverlay(t, 1, time.Hour, time.Minute)
	late := time.Now().Add(3 * time.Hour)
	cfg := directory.Config{Network: o.Network, Clock: (&host.Host{NowFunc: func() time.Time { return late }}).NewClock()}
	held := map[uint32]bool{1: true, 2: true, 3: true}
	if got := directory.Outdated(cfg, held); len(got) > 0 {
		t.Errorf("the wall clock outdated %v", got)
	}
	cfg.Clock.Set(late)
	if got := directory.Outdated(cfg, held); len(got) != 1 || got[0] != 1 {
		t.Errorf("outdated %v, want [1]", got)
	}
}

func FuzzAnswer(f *testing.F) {
	o := standin.NewOverlay(f, 9, time.Hour, time.Minute)
	for _, r := range []message.Request{&message.AskUpdate{Epochs: 255}, &message.AskShard{Index: 2}, &control.AskNodeShards{Node: o.Nodes[0].Key}} {
		f.Add(uint8(r.Kind()), message.Encode(r).Body)
	}
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) {
		o.Answer(t.Context(), netip.AddrPort{}, &message.RawRequest{Kind: message.Kind(kind), Body: body})
	})
}

func TestASecondCertifiedDirectoryRaisesTheAlarm(t *testing.T) {
	o := standin.NewOverlay(t, 9, time.Hour, time.Minute)
	second := o.Table(1).Header()
	second.Root[0]++
	var offered atomic.Pointer[keyspace.Header]
	var asked atomic.Int32
	offered.Store(new(second)) // under the first one's signatures
	o.StartCouncil(func(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
		reply := o.Answer(ctx, from, req)
		if b := new(message.Update); req.Kind == message.KindUpdate && reply.Decode(b) == nil {
			asked.Add(1)
			b.Headers = append(b.Headers, *offered.Load())
			reply = message.Answer(b)
		}
		return reply
	})
	h := new(host.Host)
	cfg := directory.Config{Dir: t.TempDir(), Network: o.Network, Clock: h.NewClock(), Client: o.Client, Dial: h.Dial, Log: slog.New(slog.DiscardHandler)}
	a := directory.Open(cfg)
	rerun := func() { // a Mirror asks at once when it starts
		o.Stop("mirror")
		o.Start("mirror", func(ctx context.Context) error { a.Run(ctx); return nil })
	}
	rerun()
	o.Eventually("every directory", func() bool { return a.Ahead() == int(o.Network.Params().Ahead) })
	before := asked.Load()
	rerun()
	o.Eventually("another update", func() bool { return asked.Load() >= before+int32(len(o.Network.Roster().Members)) })
	if err := a.Check(); err != nil {
		t.Fatalf("a forged header: %v", err)
	}

	second.Signatures = nil
	for i, m := range o.Network.Roster().Members {
		signature := standin.Seed("council", i).Signer().Sign(second.Statement(o.Network.ID()))
		second.Signatures = append(second.Signatures, record.Vote{Member: m.ID, Signature: signature})
	}
	offered.Store(&second)
	rerun()
	o.Eventually("the alarm", func() bool { return errors.Is(a.Check(), directory.ErrForked) })
	if !a.Table(1).Header().Same(o.Table(1).Header()) {
		t.Error("the first directory was not kept")
	}
}

func TestAMirrorSaysWhyItHasNoDirectory(t *testing.T) {
	o := standin.NewOverlay(t, 9, time.Hour, time.Minute)
	h := new(host.Host)
	m := directory.Open(directory.Config{Dir: t.TempDir(), Network: o.Network, Clock: h.NewClock(), Client: o.Client, Dial: h.Dial, Log: slog.New(slog.DiscardHandler)})
	o.Start("mirror", func(ctx context.Context) error { m.Run(ctx); return nil })
	says := func(words string) {
		t.Helper()
		o.Eventually(words, func() bool { return strings.Contains(fmt.Sprint(m.Check()), words) })
	}
	says("most of the council has not answered")
	o.StartCouncil(func(_ context.Context, _ netip.AddrPort, req *message.RawRequest) message.Reply {
		return directory.Answer(o.Network, func(uint32) *placement.Table { return nil }, req)
	})
	says("nodes have joined")
	o.StartCouncil(o.Answer)
	o.Eventually("health", func() bool { return m.Check() == nil })
}

// No signature covers what follows a directory, and any gateway or member can send megabytes of it.
func TestAMirrorSavesOnlyWhatItHasVerified(t *testing.T) {
	o := standin.NewOverlay(t, 9, time.Hour, time.Minute)
	o.StartCouncil(func(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
		reply := o.Answer(ctx, from, req)
		if req.Kind == message.KindDirectory {
			reply.Body = append(reply.Body, "unsigned"...)
		}
		return reply
	})
	h := new(host.Host)
	cfg := directory.Config{Dir: t.TempDir(), Network: o.Network, Clock: h.NewClock(), Client: o.Client, Dial: h.Dial, Log: slog.New(slog.DiscardHandler)}
	a := directory.Open(cfg)
	o.Start("mirror", func(ctx context.Context) error { a.Run(ctx); return nil })
	o.Eventually("a directory", func() bool { return a.Table(0) != nil })
	o.Stop("mirror")
	if saved, err := os.ReadFile(filepath.Join(cfg.Dir, "directory-0")); err != nil || bytes.Contains(saved, []byte("unsigned")) {
		t.Errorf("the file is missing (%v), or has the unsigned bytes", err)
	}
	if directory.Open(cfg).Table(0) == nil {
		t.Error("the file cannot be read back")
	}
}

func TestWhatTheTimeHasReachedOutlastsACouncilThatLosesIt(t *testing.T) {
	o := standin.NewOverlay(t, 1, time.Hour, time.Minute)
	var lost atomic.Int64
	o.StartCouncil(func(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
		reply := o.Answer(ctx, from, req)
		reply.Time = time.Now().Add(-time.Duration(lost.Load()))
		return reply
	})
	h := new(host.Host)
	s := directory.NewSource(directory.Config{Dir: t.TempDir(), Network: o.Network, Clock: h.NewClock(), Client: o.Client, Dial: h.Dial, Log: slog.New(slog.DiscardHandler)})
	if !s.Reached().IsZero() {
		t.Error("it vouches for its wall clock")
	}
	for _, by := range []time.Duration{0, time.Hour} {
		lost.Store(int64(by))
		o.Eventually("the council's time", func() bool {
			s.Refresh(t.Context(), func(uint32) bool { return true })
			return s.Clock.IsSet() && (s.Clock.Skew()-by).Abs() < time.Minute
		})
		if behind := time.Since(s.Reached()); behind < 0 || behind > time.Minute {
			t.Errorf("after the council lost %v, it is %v behind", by, behind)
		}
	}

	// It also outlasts the process, though the saved clock is now the council's, an hour behind.
	cfg := s.Config
	cfg.Clock = h.NewClock()
	if s = directory.NewSource(cfg); !s.Clock.IsSet() {
		t.Skip("this system does not tell one boot from another")
	}
	s.Refresh(t.Context(), func(uint32) bool { return true })
	if behind := time.Since(s.Reached()); behind < 0 || behind > time.Minute {
		t.Errorf("after a restart it is %v behind", behind)
	}
}
