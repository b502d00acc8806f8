package punch

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/punch/punchtest"
	"example.com/hopscotch/internal/testbed/memnet"
)

func TestTwoLyingSTUNServersLearnNoRelay(t *testing.T) {
	knownbug.Open(t, 1414, "the relay sent to the liars")
	synctest.Test(t, func(t *testing.T) {
		network, listed := memnet.New(time.Millisecond), []string{"10.1.0.1:3478", "10.2.0.1:3478"}
		for _, addr := range listed {
			socket, _ := network.Machine(netip.MustParseAddrPort(addr).Addr()).Host().ListenUDPFunc(addr)
			defer socket.Close()
			go punchtest.ServeSTUN(socket, func(netip.AddrPort) netip.AddrPort { return caller })
		}
		socket, _ := network.Host("10.9.0.1").OpenUDP()
		m, _ := Locate(t.Context(), socket, listed, nil, caller.Addr())
		d := newTestDoor()
		if d.Open(t.Context(), &d.callFrom(m.Addr).Sealed, netip.Addr{}, 1); slices.Contains(d.to, caller.String()) {
			t.Error("the relay sent to the liars")
		}
	})
}

func TestCallsCannotFloodAThirdParty(t *testing.T) {
	knownbug.Open(t, 1441, "an address that never answered")
	synctest.Test(t, func(t *testing.T) {
		d := newTestDoor()
		for range 500 {
			d.Open(t.Context(), &d.callFrom(caller).Sealed, netip.Addr{}, 1)
		}
		if len(d.to) > 100 {
			t.Errorf("an address that never answered got %d datagrams at once", len(d.to))
		}
	})
}
