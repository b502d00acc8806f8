package connect_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// Bug 4734.
func TestTheDoctorDoesNotBlameTheLineForAFastClock(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d := w.restarted()
		fast := &host.Host{
			NowFunc: func() time.Time { return time.Now().Add(210 * time.Minute) },
			DialFunc: func(ctx context.Context, addr string) (net.Conn, error) {
				if slices.ContainsFunc(w.council.Roster().Gateways, func(g record.Gateway) bool { return g.DialAddr() == addr }) {
					return nil, net.ErrClosed
				}
				return w.host.Dial(ctx, addr)
			},
		}
		var faults []string
		connect.Examine(t.Context(), connect.Config{Link: new(w.linkTo(w.council.Roster().Gateways...)), Store: d, Host: fast}, func(f discover.Finding) {
			if strings.HasPrefix(f.Step, "relay 1") {
				faults = append(faults, f.Fault)
			}
		})
		if len(faults) != 1 || faults[0] != "" {
			t.Errorf("of its working relay it says %q", faults)
		}
	})
}
