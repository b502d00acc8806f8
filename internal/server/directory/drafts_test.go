package directory_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/varnia/standin"
)

// saveDraft puts an epoch's draft on the gateway's disk.
func saveDraft(t *testing.T, o *standin.Overlay, epoch uint32) {
	d := placement.Draft{Directory: o.Table(epoch).Directory()}
	d.Header.Signatures = nil
	for i, m := range o.Network.Roster().Members {
		d.Header.Signatures = append(d.Header.Signatures, record.Vote{Member: m.ID, Signature: standin.Seed("council", i).Signer().Sign(d.Statement(o.Network.ID()))})
	}
	dir := filepath.Join(o.GatewayConfig().Dir, "data")
	if err := errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, fmt.Sprint("draft-", epoch)), wire.Marshal(&d), 0o600)); err != nil {
		t.Fatal(err)
	}
}

func sourceConfig(o *standin.Overlay, dir string, epoch uint32) directory.Config {
	h := new(host.Host)
	cfg := directory.Config{Dir: dir, Network: o.Network, Clock: h.NewClock(), Client: o.Client, Dial: h.Dial, Log: slog.New(slog.DiscardHandler)}
	cfg.Clock.Set(o.Network.Params().Start(epoch))
	return cfg
}

// goBack has the time jump by some epochs, and then run for some more. A restore that then sets it back needs the
// draft of every epoch that has a directory and has not truly ended. It returns those that the restore lacks.
// On its way the time stops briefly after each of the shorter jumps, and the gateway restarts.
func goBack(t *testing.T, jump, lived uint32, shorter ...uint32) (lost []uint32, err error) {
	const start = 120 // the epoch in which it jumps
	o := standin.NewOverlay(t, 9, time.Hour, time.Minute)
	o.StartCouncil(o.Answer)
	p, dir := o.Network.Params(), filepath.Join(o.GatewayConfig().Dir, "data")
	var needed []uint32
	for epoch := range start + jump + lived + p.Ahead + 1 {
		drafted := func(by uint32) bool { return epoch >= start+by && epoch <= start+by+p.Ahead }
		if epoch > start+p.Ahead && epoch < start+jump && !slices.ContainsFunc(shorter, drafted) {
			continue
		}
		if saveDraft(t, o, epoch); epoch >= start+lived {
			needed = append(needed, epoch)
		}
	}
	keeper := directory.Open(sourceConfig(o, dir, start)).KeepDrafts()
	hasOldest := func() bool {
		return slices.ContainsFunc(keeper.Drafts(), func(d placement.Draft) bool { return d.Header.Epoch == 0 })
	}
	if !hasOldest() {
		t.Fatal("the drafts were not read")
	}
	o.Start("keeper", func(ctx context.Context) error { keeper.Run(ctx); return nil })
	o.Eventually("the oldest draft to go", func() bool { return !hasOldest() })
	o.Stop("keeper")
	for _, by := range append(shorter, jump+lived) {
		directory.Open(sourceConfig(o, dir, start+by)).KeepDrafts().Prune()
	}

	o.StartGateway(o.GatewayConfig())
	restore := directory.NewSource(sourceConfig(o, t.TempDir(), start+lived))
	drafts, err := restore.Drafted(t.Context(), nil, nil, true)
	if errors.Is(err, directory.ErrTooLateToGoBack) {
		if _, err := restore.Drafted(t.Context(), nil, nil, false); err != nil {
			t.Errorf("a restore that keeps the time: %v", err)
		}
	}
	return slices.DeleteFunc(needed, func(epoch uint32) bool {
		return slices.ContainsFunc(drafts, func(d placement.Draft) bool { return d.Header.Epoch == epoch })
	}), err
}

func keepsDraftsOfAJump(t *testing.T, jump, lived uint32, shorter ...uint32) {
	if lost, err := goBack(t, jump, lived, shorter...); len(lost) > 0 || err != nil {
		t.Errorf("a restore lacks the drafts of epochs %v: %v", lost, err)
	}
}

func TestAJumpOfTimeKeepsTheDraftsOfThePresent(t *testing.T) {
	for _, c := range []struct{ jump, lived uint32 }{{5, 0}, {15, 30}, {40, 0}, {40, 20}, {1460, 7}, {1460, 16}} {
		t.Run(fmt.Sprintf("%d epochs after a jump of %d", c.lived, c.jump), func(t *testing.T) {
			t.Parallel()
			keepsDraftsOfAJump(t, c.jump, c.lived)
		})
	}
}

// The first epochs after the jump have been lived through, and will come again.
func TestALongStayAheadKeepsDraftsOfTheFuture(t *testing.T) {
	t.Parallel()
	keepsDraftsOfAJump(t, 40, 40)
	keepsDraftsOfAJump(t, 1460, 100)
	keepsDraftsOfAJump(t, 100, 300)
}

func TestTheTimeIsNotSetBackOnceDraftsAreGone(t *testing.T) {
	for name, c := range map[string]struct {
		jump, lived uint32
		shorter     []uint32
	}{"a long stay": {200, 120, nil}, "many jumps": {200, 0, []uint32{20, 40, 60, 80, 100, 120, 140, 160, 180}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if lost, err := goBack(t, c.jump, c.lived, c.shorter...); !errors.Is(err, directory.ErrTooLateToGoBack) {
				t.Errorf("the restore goes on without the drafts of epochs %v: %v", lost, err)
			}
		})
	}
}

// Drafts that are left from jumps must not hide those of the present, for which members wait.
func TestAFullListOfDraftsShowsThePresent(t *testing.T) {
	t.Parallel()
	const held = 2*placement.MaxDrafts + 5
	o := standin.NewOverlay(t, 9, time.Hour, time.Minute)
	for epoch := range uint32(held) {
		saveDraft(t, o, epoch)
	}
	o.StartGateway(o.GatewayConfig())
	drafts, err := directory.NewSource(sourceConfig(o, t.TempDir(), 0)).DraftsAt(t.Context(), o.Network.Roster().Gateways[0], 2)
	if err != nil || len(drafts) != held-2 || drafts[0].Header.Epoch != 2 {
		t.Errorf("it lists %d drafts: %v", len(drafts), err)
	}
}

func TestAnOlderVersionIsShownTheLatestDrafts(t *testing.T) {
	t.Parallel()
	o := standin.NewOverlay(t, 9, time.Hour, time.Minute)
	for epoch := range uint32(200) {
		saveDraft(t, o, epoch)
	}
	for now, first := range map[uint32]uint32{0: 200 - placement.MaxDrafts, 190: 187 - o.Network.Params().Ahead} {
		keeper := directory.Open(sourceConfig(o, filepath.Join(o.GatewayConfig().Dir, "data"), now)).KeepDrafts()
		var drafts placement.Drafts
		reply := keeper.Answer(&message.RawRequest{Kind: message.KindDrafts})
		if err := reply.Decode(&drafts); err != nil || len(drafts) != int(200-first) || drafts[0].Header.Epoch != first {
			t.Errorf("in epoch %d it lists %d drafts: %v", now, len(drafts), err)
		}
	}
}

// The drafts of the first jump must not push out those of the present.
func TestASecondJumpKeepsTheDraftsOfThePresent(t *testing.T) {
	t.Parallel()
	keepsDraftsOfAJump(t, 80, 0, 40)
	keepsDraftsOfAJump(t, 120, 0, 20, 40, 60, 80, 100)
	keepsDraftsOfAJump(t, 20, 5, 10)
}
