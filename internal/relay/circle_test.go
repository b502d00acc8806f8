package relay

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host"
)

func TestHowManyStrangersASilentCircleShowsARelayTo(t *testing.T) {
	for name, c := range map[string]struct {
		witnessed, resolves, refuse bool
		after                       time.Duration
		want                        int
	}{
		"the name server has failed too":    {witnessed: true, after: 59 * time.Minute},
		"and that has lasted an hour":       {witnessed: true, after: 61 * time.Minute, want: 1},
		"it has never answered":             {after: 170 * time.Second, want: 2},
		"it answers, and the outage is new": {resolves: true, after: 50 * time.Second, want: 1},
		"it answers, and all are silent":    {resolves: true, after: 170 * time.Second, want: 12},
		"it answers, and the others refuse": {resolves: true, refuse: true, after: 170 * time.Second, want: 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			h := new(host.Host)
			r := &relay{Config: Config{Host: h}, clock: h.NewClock(), saved: &store{state: savedState{Witnessed: c.witnessed}}}
			for i := range 15 {
				r.Link.Enrollers = append(r.Link.Enrollers, fmt.Sprintf("11.0.0.%d:443", i))
			}
			var dialled sync.Map
			h.DialFunc = func(ctx context.Context, addr string) (net.Conn, error) {
				if len(without([]string{addr}, r.circle()...)) > 0 {
					if dialled.Store(addr, true); c.refuse {
						return nil, syscall.ECONNREFUSED
					}
				}
				<-ctx.Done()
				return nil, ctx.Err()
			}
			h.LookupFunc = func(context.Context, string, string) ([]netip.Addr, error) {
				return nil, &net.DNSError{IsNotFound: c.resolves}
			}
			r.endSearch()
			for began := time.Now(); time.Since(began) < c.after; time.Sleep(attachTimeout) {
				r.search.round()
				r.search.widen(t.Context())
			}
			got := 0
			for range dialled.Range {
				got++
			}
			if got != c.want {
				t.Errorf("%s: it dialled %d, and not %d", name, got, c.want)
			}
		})
	}
}
