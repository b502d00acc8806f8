package lifeline

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// saveEvery is how often the whole tally is saved. Steps that are begun in between are added to a small file of their own.
const saveEvery = 30 * time.Second

// books keep the accounts on disk, so that no restart or crash renews an allowance or a budget. The files have
// serials and totals, and no address or time of day. To lose them costs only bytes, so the lifeline goes on without.
type books struct {
	path     string
	accounts *accounts
	disk     host.Faults
	addTo    func(path string, data []byte) error

	recent  sharedWrite
	covered atomic.Uint64 // the number of the last step that is in either file
	writing sync.Mutex    // held while the small one is written
	saved   uint64        // the number of the last step in the whole tally's
	torn    bool          // the last write of the small one failed
}

// recentPath is that of the small file. It is there until the books are closed, so it also shows a crash.
func (b *books) recentPath() string { return b.path + "-recent" }

// openBooks loads the accounts, which must not be in use yet.
func openBooks(path string, a *accounts, log *slog.Logger) *books {
	if t, err := readTallies(path); err == nil {
		a.tally = t[0]
	} else if !errors.Is(err, os.ErrNotExist) {
		log.Warn("cannot read the accounts, so allowances and today's budget begin again", "err", err)
	}
	b := &books{path: path, accounts: a, addTo: addToFile}
	if recent, err := readTallies(b.recentPath()); !errors.Is(err, os.ErrNotExist) {
		a.afterCrash(recent)
	}
	b.writeRecent()
	return b
}

// summed returns a tally as a file has it.
func summed(t *tally) []byte {
	data := wire.Marshal(t)
	sum := record.Sum("accounts", data)
	return append(data, sum[:]...)
}

// readTallies returns those in a file, up to any that a crash has torn. Without an error there is at least one.
func readTallies(path string) (list []tally, _ error) {
	rest, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	const sumSize = len(record.Hash{})
	for len(rest) > sumSize {
		var t tally
		body := rest[:len(rest)-sumSize]
		if wire.UnmarshalPrefix(body, &t) != nil {
			break
		}
		end := min(len(wire.Marshal(&t)), len(body)) // Revision 3 wrote less.
		if record.Sum("accounts", body[:end]) != record.Hash(rest[end:]) {
			break
		}
		list, rest = append(list, t), rest[end+sumSize:]
	}
	if len(list) == 0 {
		return nil, errors.New("the file is damaged")
	}
	return list, nil
}

func (b *books) keep(ctx context.Context) {
	for host.Sleep(ctx, saveEvery) {
		b.save()
	}
}

// cover returns once a crash would forget nothing that a pass has been charged, or the disk has failed or is late. Those who wait share a write.
func (b *books) cover(of account) {
	if b.accounts.lastStep(of) <= b.covered.Load() {
		return
	}
	b.recent.await(func() {
		b.writing.Lock()
		defer b.writing.Unlock()
		b.addRecent()
	})
}

// addRecent writes only the steps since the last write. To write all of a wave's each time would grow with its square.
func (b *books) addRecent() {
	t, step := b.accounts.fresh()
	if b.torn || b.disk.Try(func() error { return b.addTo(b.recentPath(), summed(t)) }) != nil {
		b.writeRecent()
		return
	}
	b.covered.Store(step)
}

func addToFile(path string, data []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Sync(), f.Close())
}

func (b *books) writeRecent() {
	t, step := b.accounts.since(b.saved)
	b.torn = !b.write(b.recentPath(), t)
	b.covered.Store(step)
}

// save makes the whole tally durable, unless the disk fails.
func (b *books) save() {
	if t, step := b.accounts.unsaved(b.disk.Check() != nil); t != nil {
		b.write(b.path, t)
		b.writing.Lock()
		defer b.writing.Unlock()
		b.saved = step // even after a failure, or the recent part would grow for as long as that lasts
		b.writeRecent()
	}
}

// close saves the exact counts. Nothing may be charged after it.
func (b *books) close() {
	b.recent.close()
	if b.save(); b.disk.Check() == nil {
		_ = b.disk.Try(func() error { return os.Remove(b.recentPath()) }) // If it stays, each count is only rounded up.
	}
}

// write makes a file durable, or else leaves a fault for the health check.
func (b *books) write(path string, t *tally) (ok bool) {
	err := b.disk.Try(func() error { return host.WriteFile(path, summed(t), 0o600) })
	b.disk.Note(path, err)
	return err == nil
}
