package testbed_test

import (
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
)

// Bug 4202. No portal takes a new connection, and the old uplink is only slow.
func TestARelayWhoseUplinkAnswersAfterAllSaysThatItServes(t *testing.T) {
	t.Parallel()
	testbed.Run(t, testbed.Plan{Nodes: 1, Portals: 1}, func(w *testbed.World) {
		relay, portal := w.People[0].Relay(), w.Portals[0]
		var searching, silent atomic.Bool
		old := map[netip.AddrPort]bool{}
		w.Net.Impair(func(from, to netip.AddrPort) memnet.Fault {
			dialled := from.Addr() == relay.Addr.Addr() && from != relay.Addr && to.Addr() == portal.Addr.Addr()
			old[from] = old[from] || !searching.Load()
			return memnet.Fault{Drop: dialled && (silent.Load() || !old[from])}
		})
		time.Sleep(15 * time.Second)
		searching.Store(true)
		silent.Store(true)
		for began := time.Now(); !strings.Contains(relay.Health(), "connecting"); time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > 20*time.Second {
				w.T.Fatal("it has not missed its portal, and says", relay.Health())
			}
		}
		silent.Store(false)
		if time.Sleep(15 * time.Second); strings.Contains(relay.Health(), "connecting") {
			w.T.Error("its uplink works, and it says", relay.Health())
		}
	})
}
