package directory_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/varnia/standin"
)

// keepsDraftsOfAJump has the time jump by some epochs, and then run for some more. A restore that
// then sets it back needs the draft of every epoch that has a directory and has not truly ended.
// On its way the time stops briefly after each of the shorter jumps.
func keepsDraftsOfAJump(t *testing.T, jump, lived uint32, shorter ...uint32) {
	const start = 20 // the epoch in which it jumps
	o := standin.NewOverlay(t, 9, time.Hour, time.Minute)
	o.StartCouncil(o.Answer)
	h, p := new(host.Host), o.Network.Params()
	cfg := directory.Config{Dir: t.TempDir(), Network: o.Network, Clock: h.NewClock(), Client: o.Client, Dial: h.Dial, Log: slog.New(slog.DiscardHandler)}
	var needed []uint32
	for epoch := range start + jump + lived + p.Ahead + 1 {
		drafted := func(by uint32) bool { return epoch >= start+by && epoch <= start+by+p.Ahead }
		if epoch > start+p.Ahead && epoch < start+jump && !slices.ContainsFunc(shorter, drafted) {
			continue
		}
		d := placement.Draft{Directory: o.Table(epoch).Directory()}
		d.Header.Signatures = nil
		for i, m := range o.Network.Roster().Members {
			d.Header.Signatures = append(d.Header.Signatures, record.Vote{Member: m.ID, Signature: standin.Seed("council", i).Signer().Sign(d.Statement(o.Network.ID()))})
		}
		if err := os.WriteFile(filepath.Join(cfg.Dir, fmt.Sprint("draft-", epoch)), wire.Marshal(&d), 0o600); err != nil {
			t.Fatal(err)
		}
		if epoch >= start+lived {
			needed = append(needed, epoch)
		}
	}
	cfg.Clock.Set(p.Start(start))
	keeper := directory.Open(cfg).KeepDrafts()
	has := func(epoch uint32) bool {
		return slices.ContainsFunc(keeper.Drafts(), func(d placement.Draft) bool { return d.Header.Epoch == epoch })
	}
	if !has(0) {
		t.Fatal("the drafts were not read")
	}
	o.Start("keeper", func(ctx context.Context) error { keeper.Run(ctx); return nil })
	o.Eventually("the oldest draft to go", func() bool { return !has(0) })
	o.Stop("keeper")
	now := time.Now()
	pass := func(epochs uint32) {
		for range epochs*20 + 1 {
			now = now.Add(p.Epoch / 20)
			keeper.Prune(now)
		}
	}
	pass(start) // Whatever can go before the jump has gone.
	cfg.Clock.Set(p.Start(start + jump + lived))
	pass(lived)

	keeper = directory.Open(cfg).KeepDrafts()
	if lost := slices.DeleteFunc(needed, has); len(lost) > 0 {
		t.Errorf("it has dropped the drafts of epochs %v", lost)
	}
}

func TestBugAJumpOfTimeDropsTheDraftsOfThePresent(t *testing.T) {
	for _, c := range []struct{ jump, lived uint32 }{{5, 0}, {15, 30}, {40, 0}, {40, 20}, {1460, 7}, {1460, 16}} {
		t.Run(fmt.Sprintf("%d epochs after a jump of %d", c.lived, c.jump), func(t *testing.T) {
			t.Parallel()
			keepsDraftsOfAJump(t, c.jump, c.lived)
		})
	}
}

// The first epochs after the jump have been lived through, and will come again.
func TestBugALongStayAheadDropsDraftsOfTheFuture(t *testing.T) {
	knownbug.Open(t, 355)
	keepsDraftsOfAJump(t, 40, 40)
}

// The drafts of the first jump must not push out those of the present.
func TestBugASecondJumpDropsTheDraftsOfThePresent(t *testing.T) {
	keepsDraftsOfAJump(t, 80, 0, 40)
	keepsDraftsOfAJump(t, 20, 5, 10)
}
