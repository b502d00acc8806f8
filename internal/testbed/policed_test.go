package testbed_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
)

// The line passes eight datagrams a second, and only the first of each burst.
func TestALineThatDropsBurstsCostsNoVoucherOnUDP(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	knownbug.Racy(t, 1912, "it cost")
	testbed.Run(t, testbed.Plan{Carrier: kinds.UDP, Nodes: 1}, func(w *testbed.World) {
		p := w.People[0]
		relay, passed := p.Relay().Addr, time.Time{}
		w.Net.Impair(func(from, to netip.AddrPort) (f memnet.Fault) {
			fromPortal := slices.ContainsFunc(w.Portals, func(s *testbed.Server) bool { return s.Addr.Addr() == from.Addr() })
			if to == relay && !fromPortal {
				if f.Drop = time.Since(passed) < time.Second/8; !f.Drop {
					passed = time.Now()
				}
			}
			return f
		})
		p.Open()
		time.Sleep(time.Minute)
		w.Expect(testbed.Cost{})
	})
}
