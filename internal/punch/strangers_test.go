package punch

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/punch/punchtest"
	"example.com/hopscotch/internal/testbed/memnet"
)

func TestTwoLyingSTUNServersLearnNoRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, listed := memnet.New(time.Millisecond), []string{"10.1.0.1:3478", "10.2.0.1:3478", "10.3.0.1:3478"}
		for _, addr := range listed[:2] { // The third is down.
			socket, _ := network.Machine(netip.MustParseAddrPort(addr).Addr()).Host().ListenUDPFunc(addr)
			defer socket.Close()
			go punchtest.ServeSTUN(socket, func(netip.AddrPort) netip.AddrPort { return caller })
		}
		socket, _ := network.Host("10.9.0.1").OpenUDP()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		m, _ := Locate(ctx, socket, listed, nil, caller.Addr(), netip.Addr{})
		d := newTestDoor()
		if d.Open(t.Context(), &d.callFrom(m.Addr).Sealed, Tag{}, netip.Addr{}, 1); slices.Contains(d.to, caller.String()) {
			t.Error("the relay sent to the liars")
		}
	})
}

func TestCallsCannotFloodAThirdParty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newTestDoor()
		for range 500 {
			d.Open(t.Context(), &d.callFrom(caller).Sealed, Tag{}, netip.Addr{}, 1)
		}
		if len(d.to) > 100 {
			t.Errorf("an address that never answered got %d datagrams at once", len(d.to))
		}
	})
}

func TestAnAddressThatAnswersGetsEveryHole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newTestDoor()
		for range 500 {
			if _, err := d.Open(t.Context(), &d.callFrom(caller).Sealed, Tag{}, netip.Addr{}, 1); err != nil {
				t.Fatal(err)
			}
			d.Heard(net.UDPAddrFromAddrPort(caller))
		}
	})
}

func TestCallsCannotFloodAThirdPartysNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newTestDoor()
		for i := range 500 {
			d.Open(t.Context(), &d.callFrom(netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, 0, 0, byte(i)}), 4000)).Sealed, Tag{}, netip.Addr{}, 1)
		}
		if len(d.to) > 100 {
			t.Errorf("a network that never answered got %d datagrams at once", len(d.to))
		}
	})
}
