package testbed_test

import (
	"net/netip"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
)

// Bug 5440. It takes 30 s to give the relay up, since it might be failing over.
func TestNobodyIsSentToARelayThatItsPortalHasFoundFailing(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Relays: 24}, func(w *testbed.World) {
		first := w.Newcomer()
		first.Open()
		first.AwaitRelay(time.Minute)
		open := first.Relay()
		first.Close()
		w.Net.Impair(func(from, to netip.AddrPort) memnet.Fault { // It answers at its port, and has no uplink.
			own := func(a netip.AddrPort) bool { return a.Addr() == open.Addr.Addr() && a != open.Addr }
			return memnet.Fault{Reset: own(from) || own(to)}
		})
		time.Sleep(15 * time.Second)
		second := w.Newcomer()
		second.Open()
		second.AwaitRelay(time.Minute)
		if known := second.Knows(); len(known) != 1 {
			w.T.Error("it was given", known)
		}
	})
}
