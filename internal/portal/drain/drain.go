// Package drain carries an operator's wish to empty a portal, and the portal's account of what
// is left, through files in its directory. It trusts whoever can write there.
//
// A wish counts for one run of the portal, so nothing here need be durable.
package drain

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"example.com/hopscotch/internal/host"
)

// Every is how often the portal reads the wish, and writes its account.
const Every = time.Second

// Left is what a portal that drains still has.
type Left struct {
	Relays      int    // that are attached, or that the council takes to be
	Connections int    // to clients' destinations, or through this portal to another
	Obstacle    string // why no relay can leave, if none can
}

// An account answers one wish, so that an old one is never taken for the present state.
type account struct {
	Wish string
	Left
}

func wishFile(dir string) string    { return filepath.Join(dir, "drain") }
func accountFile(dir string) string { return filepath.Join(dir, "drain-left") }
func holdFile(dir string) string    { return filepath.Join(dir, "drain-hold") }

// Hold makes any drain end with this process, however that ends, unless keep is called first.
func Hold(dir string) (keep func() error, _ error) {
	lock := flock.New(holdFile(dir))
	return func() error {
		os.Remove(holdFile(dir)) // while it is locked, except on Windows
		return errors.Join(lock.Close(), os.RemoveAll(holdFile(dir)))
	}, lock.RLock()
}

// abandoned reports whether all who called Hold have gone, and none has kept the drain.
func abandoned(dir string) bool {
	lock := flock.New(holdFile(dir), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	free, _ := lock.TryLock()
	_, gone := os.Stat(holdFile(dir))
	return free && gone == nil
}

// Begin has the portal that runs in dir drain, until End or its next start.
func Begin(dir string) error { return host.WriteFile(wishFile(dir), []byte(rand.Text()), 0o600) }

// End has it take relays again. It may be repeated.
func End(dir string) error {
	return errors.Join(os.RemoveAll(wishFile(dir)), os.RemoveAll(accountFile(dir)), os.RemoveAll(holdFile(dir)))
}

// Read returns the portal's latest account, or nil if it has yet to give one.
func Read(dir string) (*Left, error) {
	wish, err := os.ReadFile(wishFile(dir))
	if errors.Is(err, os.ErrNotExist) {
		return nil, errors.New("the drain was cancelled, or the portal has restarted")
	}
	var a account
	if text, _ := os.ReadFile(accountFile(dir)); err != nil || json.Unmarshal(text, &a) != nil || a.Wish != string(wish) {
		return nil, err
	}
	return &a.Left, nil
}

// Watch is the portal's side. Until ctx ends it tells follow whether to drain, and meanwhile reports what is left.
func Watch(ctx context.Context, dir string, follow func(draining bool), left func() Left) {
	earlier, _ := os.ReadFile(wishFile(dir)) // It is void even if it cannot be removed.
	_ = End(dir)
	for host.Sleep(ctx, Every) {
		wish, err := os.ReadFile(wishFile(dir))
		draining := err == nil && string(wish) != string(earlier) && !abandoned(dir)
		if follow(draining); draining {
			_ = host.WriteJSON(accountFile(dir), account{string(wish), left()}, 0o600) // The operator then sees no progress.
		}
	}
}
