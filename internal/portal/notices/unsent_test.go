package notices

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/grants"
	"example.com/hopscotch/internal/proto/record"
)

// Bug 4553: they are given while it rests from the last write.
func TestACleanStopKeepsTheNewestNotices(t *testing.T) {
	for range 20 {
		synctest.Test(t, func(t *testing.T) {
			cfg := Config{Dir: t.TempDir(), Clock: new(host.Host).NewClock(), Disk: new(host.Faults), Log: slog.New(slog.DiscardHandler)}
			cfg.Clock.Set(time.Now())
			o := Open(cfg)
			ctx, stop := context.WithCancel(t.Context())
			go o.Keep(ctx)
			for epoch := range uint32(2) {
				o.Give(grants.Grant{Grant: record.Grant{Epoch: epoch}}, false)
				synctest.Wait()
			}
			stop()
			synctest.Wait()
			if kept := len(Open(cfg).postings); kept != 2 {
				t.Fatalf("it has kept %d of 2", kept)
			}
		})
	}
}
