package releases

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/update"
)

// keysFile lists the keys whose releases the server in dir offers, as of its last start. One that offers none has no such file.
func keysFile(dir string) string { return filepath.Join(dir, "data", "release-keys") }

func (s *Store) declare(keys update.Keys) {
	os.Remove(keysFile(s.dir))
	if len(keys) == 0 {
		return
	}
	err := host.WriteFile(keysFile(s.dir), []byte(strings.Join(keys, "\n")+"\n"), 0o600)
	if err != nil {
		s.log.Warn(`"hopscotchd publish" will not work here until the next start`, "err", err)
	}
}

// Publish gives the server in dir the release that f has, if the server's own keys verify it. They take the place of f's.
// When it returns nil, that server offers the release whenever it runs.
func Publish(ctx context.Context, f *update.Fetcher, dir string) error {
	text, err := host.ReadIfWritten(keysFile(dir))
	if err != nil {
		return err
	}
	f.Keys = strings.Fields(string(text))
	if len(f.Keys) == 0 {
		return fmt.Errorf("the server in %s offers no releases: give the --dir of a gateway, lifeline or portal that was last started with this program, "+
			"with --release-key if that was built from source, and without --release-daily none", dir)
	}
	r, err := f.Newest(ctx, "", false)
	if r == nil {
		return fmt.Errorf("the server in %s would not offer it, so restart that with another --release-key: %w", dir, err)
	}
	err = f.Stock(ctx, r, ShelfIn(dir))
	if err == nil && !host.Sleep(ctx, rereadEvery) {
		return ctx.Err()
	}
	return err
}
