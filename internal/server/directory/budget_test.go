package directory_test

import (
	"context"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/server/directory"
)

func TestAFloodUsesUpOnlyItsOwnShareOfDirectories(t *testing.T) {
	const shards = 1429                                          // of 10,000 nodes
	for _, flooder := range []string{"9.0.0.1:1", "8.0.0.1:2"} { // a stranger, and a gateway's clients
		synctest.Test(t, func(t *testing.T) {
			b := directory.NewBudget(50_000)
			ctx, cancel := context.WithCancel(t.Context())
			var flood sync.WaitGroup
			for range 400 {
				flood.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
						b.Take(ctx, netip.MustParseAddrPort(flooder), shards)
					}
				})
			}
			time.Sleep(time.Second)
			for range 15 {
				if !b.Take(ctx, netip.MustParseAddrPort("8.0.0.1:1"), shards) {
					t.Errorf("a mirror was refused for a flood from %s", flooder)
				}
			}
			cancel()
			flood.Wait()
		})
	}
}
