package live

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/varnia/plan"
)

// A routine is a body that runs in this process. Its links carry its faults.
type routine struct {
	run    func(context.Context) error
	dir    string
	full   bool
	cancel context.CancelCauseFunc
	done   chan error // nil while it is down
}

func (r *routine) start() error {
	ctx, cancel := context.WithCancelCause(context.Background())
	done := make(chan error, 1)
	r.cancel, r.done = cancel, done
	go func() {
		defer close(done)
		done <- r.run(ctx)
	}()
	return nil
}

func (r *routine) stop(orderly bool) {
	if r.done == nil {
		return
	}
	if !orderly {
		r.cancel(relay.ErrVanish)
	}
	r.cancel(nil)
	<-r.done
	r.done = nil
}

// adjust imitates a full disk by putting a file in place of the directory, since
// a limit on the process would hit all its members.
func (r *routine) adjust(state plan.State) error {
	if state.DiskFull == r.full {
		return nil
	}
	disk, aside := filepath.Join(r.dir, "data"), filepath.Join(r.dir, "aside")
	if r.full = state.DiskFull; r.full {
		return errors.Join(os.MkdirAll(disk, 0o700), os.Rename(disk, aside), os.WriteFile(disk, nil, 0o600))
	}
	return errors.Join(os.RemoveAll(disk), os.Rename(aside, disk))
}

func (r *routine) exited() <-chan error { return r.done }

// packedLog is the log of a member that runs in this process.
func packedLog(m *plan.Member) *slog.Logger {
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn, ReplaceAttr: metrics.ScrubAttr})).With("member", m.Name())
}
