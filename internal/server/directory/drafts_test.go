package directory_test

import (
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

func TestAGatewayDropsOnlyTheDraftsOfPastEpochs(t *testing.T) {
	t.Parallel()
	const now = 20
	o := standin.NewOverlay(t, 9, time.Hour, time.Minute)
	var want, kept []uint32
	for epoch := range now + o.Network.Params().Ahead + 1 {
		if saveDraft(t, o, epoch); epoch+1 >= now {
			want = append(want, epoch)
		}
	}
	cfg := sourceConfig(o, filepath.Join(o.GatewayConfig().Dir, "data"), now)
	directory.Open(cfg).KeepDrafts().Prune()
	for _, d := range directory.Open(cfg).KeepDrafts().Drafts() {
		kept = append(kept, d.Header.Epoch)
	}
	if slices.Sort(kept); !slices.Equal(kept, want) {
		t.Errorf("it keeps the drafts of epochs %v, want %v", kept, want)
	}
}

// Old drafts must not hide those of the present, for which members wait.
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
