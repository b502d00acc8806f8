package user

import (
	"context"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/cmd/internal/cli"
)

func TestAClientInADeepFolderCanBeAsked(t *testing.T) {
	p := cli.Process{Dir: filepath.Join(t.TempDir(), strings.Repeat("deep", 40)), Log: slog.New(slog.DiscardHandler)}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var serving sync.WaitGroup
	defer serving.Wait()
	defer cancel()
	serving.Go(func() {
		defer cancel()
		serveRequests(ctx, p, "double", func(_ context.Context, n int) int { return 2 * n })
	})
	for {
		got, err := askClient[int](ctx, p.Dir, "double", 21)
		if got == 42 {
			return
		} else if ctx.Err() != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Millisecond)
	}
}
