package lifeline

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// saveEvery is how much of the accounts a crash can lose.
const saveEvery = 30 * time.Second

// books keep the accounts on disk, so that a restart renews no allowance and no budget. The file has
// serials and totals, and no address or time of day. To lose it costs only bytes, so the lifeline goes on without.
type books struct {
	path     string
	accounts *accounts
	disk     host.Faults
}

// openBooks loads the accounts, which must not be in use yet.
func openBooks(path string, a *accounts, log *slog.Logger) *books {
	if t, err := readTally(path); err == nil {
		a.tally = t
	} else if !errors.Is(err, os.ErrNotExist) {
		log.Warn("cannot read the accounts, so allowances and today's budget begin again", "err", err)
	}
	return &books{path: path, accounts: a}
}

func readTally(path string) (t tally, _ error) {
	saved, err := os.ReadFile(path)
	if err != nil {
		return t, err
	}
	end := len(saved) - len(record.Hash{})
	if end < 0 || record.Sum("accounts", saved[:end]) != record.Hash(saved[end:]) {
		return t, errors.New("the file is damaged")
	}
	err = wire.Unmarshal(saved[:end], &t)
	return t, err
}

func (b *books) keep(ctx context.Context) {
	for host.Sleep(ctx, saveEvery) {
		b.save()
	}
}

// save makes the accounts durable, or else leaves a fault for the health check.
func (b *books) save() {
	if t := b.accounts.unsaved(b.disk.Check() != nil); t != nil {
		data := wire.Marshal(t)
		sum := record.Sum("accounts", data)
		b.disk.Note("accounts", b.disk.Try(func() error { return host.WriteFile(b.path, append(data, sum[:]...), 0o600) }))
	}
}
